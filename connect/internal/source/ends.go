package source

import (
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/connect/internal/cluster"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/connect/internal/job"
)

// ends is a source's connections to the cluster and to the brokers, outside its consumer group.
type ends struct {
	mapping
	basis     basis
	descent   descent
	present   rules
	began     map[int32]int64 // the first offset that the source has read, or will
	hasLedger bool
	brokers   *config.Kafka
	keelhaul  *cluster.Session
	kafka     *kgo.Client
}

// open returns a context as [cluster.Open] does.
func open(ctx context.Context, f *config.File, s *config.Source, status *job.Status) (_ context.Context, _ *ends, err error) {
	e := &ends{mapping: mapping{Source: s}, brokers: f.Kafka}
	if e.kafka, err = f.Kafka.Client(); err != nil {
		return nil, nil, err
	} else if ctx, e.keelhaul, err = cluster.Open(ctx, &f.Keelhaul, status); err != nil {
		e.kafka.Close()
		return nil, nil, err
	}
	context.AfterFunc(ctx, e.kafka.Close) // nothing else ends the wait for a dead letter that has left
	if e.declared, err = declarations(ctx, e.keelhaul, s); err == nil {
		err = e.checkOwnIDs()
	}
	if err == nil {
		e.topicID, err = e.topics(ctx)
	}
	if err != nil {
		e.close()
		return nil, nil, err
	}
	e.basis = basis{TopicID: e.topicID, History: e.keelhaul.History, Rule: e.rule()}
	e.present = e.rules()
	e.descent = descent{Lineage: e.keelhaul.Lineage, BreaksMs: e.keelhaul.BreaksMs, AllDated: e.keelhaul.AllBreaksDated}
	return ctx, e, nil
}

func (e *ends) close() { e.keelhaul.Close() }

// Check fails unless a source could run. It changes nothing.
func Check(ctx context.Context, f *config.File, s *config.Source, status *job.Status) error {
	ctx, e, err := open(ctx, f, s, status)
	if err != nil {
		return err
	}
	defer e.close()
	partitions, err := e.partitions(ctx)
	if err != nil {
		return err
	}
	return e.check(partitions)
}

// topics fails unless both topics exist, and returns the id of the one that is read.
func (e *ends) topics(ctx context.Context) (id string, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	found, err := kadm.NewClient(e.kafka).ListTopics(ctx, string(e.Topic), string(e.DeadLetters))
	if err != nil {
		return "", fmt.Errorf("asking Kafka: %w", err)
	}
	for _, topic := range found.Sorted() {
		if topic.Err != nil {
			return "", fmt.Errorf("the topic %s: %w", topic.Topic, topic.Err)
		} else if topic.ID == (kadm.TopicID{}) {
			return "", errors.New("the brokers give topics no ids, which takes Kafka 3.1 or later")
		}
	}
	return topicIDText(found[string(e.Topic)].ID), nil
}
