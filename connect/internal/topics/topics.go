// Package topics has what sources and sinks both do with Kafka's topics, above all with those in which they keep their places.
package topics

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/keelhaul/keelhaul/connect/internal/job"
)

// Shape is what a broker says of a topic.
type Shape struct {
	ID         kadm.TopicID
	Partitions int
	Replicas   []int32 // of the partition that has fewest, since one that is being moved has more for a while
}

// Describe asks a broker, where [kadm.Client] might answer from its cache.
func Describe(ctx context.Context, kafka *kgo.Client, name string) (Shape, error) {
	topic, err := metadata(ctx, kafka, name)
	if err != nil {
		return Shape{}, fmt.Errorf("asking Kafka for the topic %s: %w", name, err)
	}
	shape := Shape{ID: topic.TopicID, Partitions: len(topic.Partitions)}
	for i, p := range topic.Partitions {
		if i == 0 || len(p.Replicas) < len(shape.Replicas) {
			shape.Replicas = p.Replicas
		}
	}
	return shape, nil
}

func metadata(ctx context.Context, from kmsg.Requestor, name string) (topic kmsg.MetadataResponseTopic, _ error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &name}}
	response, err := request.RequestWith(ctx, from)
	if err != nil {
		return topic, err
	} else if len(response.Topics) != 1 {
		return topic, errors.New("the answer does not have it")
	}
	return response.Topics[0], kerr.ErrorForCode(response.Topics[0].ErrorCode)
}

// Setting returns one of a topic's, or nil if the brokers do not tell it.
func Setting(ctx context.Context, kafka *kgo.Client, name, setting string) *string {
	described, _ := kadm.NewClient(kafka).DescribeTopicConfigs(ctx, name)
	for _, topic := range described {
		for _, c := range topic.Configs {
			if c.Key == setting {
				return c.Value
			}
		}
	}
	return nil
}

// Provide sees to it that the connector has a compacted topic of one partition, with as many replicas as the topic that it is about.
// With fewer, a fault that the other outlasts could set it back.
func Provide(ctx context.Context, kafka *kgo.Client, name, about string) error {
	model, err := Describe(ctx, kafka, about)
	if err != nil {
		return err
	}
	admin := kadm.NewClient(kafka)
	own, err := Describe(ctx, kafka, name)
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		// The newest segment is never compacted, and every start reads it. 50 MiB is the least that Confluent Cloud allows.
		settings := map[string]*string{"cleanup.policy": new("compact"), "segment.bytes": new("52428800")}
		if least := Setting(ctx, kafka, about, "min.insync.replicas"); least != nil {
			settings["min.insync.replicas"] = least
		}
		if _, err := admin.CreateTopic(ctx, 1, int16(len(model.Replicas)), settings, name); err != nil && !errors.Is(err, kerr.TopicAlreadyExists) {
			return fmt.Errorf("making the topic %s: %w", name, err)
		}
		for tries := 0; err != nil && tries < 50 && job.Sleep(ctx, 100*time.Millisecond); tries++ { // brokers hear of it a little later
			own, err = Describe(ctx, kafka, name)
		}
	}
	if err != nil || len(own.Replicas) >= len(model.Replicas) {
		return err
	}
	replicas := slices.Clone(own.Replicas)
	for _, broker := range model.Replicas {
		if len(replicas) < len(model.Replicas) && !slices.Contains(replicas, broker) {
			replicas = append(replicas, broker)
		}
	}
	answers, err := admin.AlterPartitionAssignments(ctx, kadm.AlterPartitionAssignmentsReq{name: {0: replicas}})
	if err := cmp.Or(err, answers.Error()); err != nil {
		return fmt.Errorf("the topic %s has %d replicas, and needs %d like %s; add them with kafka-reassign-partitions, since the connector could not: %w",
			name, len(own.Replicas), len(replicas), about, err)
	}
	return nil
}

// Header returns a record's last of that name, as Kafka's own clients do.
func Header(r *kgo.Record, name string) (text string) {
	for _, h := range r.Headers {
		if h.Key == name {
			text = string(h.Value)
		}
	}
	return text
}
