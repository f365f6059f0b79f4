package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/connect/internal/cluster"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/connect/internal/job"
)

// ends is a source's connections to the cluster and to the brokers, outside its consumer group.
type ends struct {
	mapping
	basis    basis
	keelhaul *cluster.Session
	kafka    *kgo.Client
}

// open returns a context as [cluster.Open] does.
func open(ctx context.Context, f *config.File, s *config.Source, status *job.Status) (_ context.Context, _ *ends, err error) {
	e := &ends{mapping: mapping{Source: s}}
	if e.kafka, err = f.Kafka.Client(); err != nil {
		return nil, nil, err
	} else if ctx, e.keelhaul, err = cluster.Open(ctx, &f.Keelhaul, status); err != nil {
		e.kafka.Close()
		return nil, nil, err
	}
	context.AfterFunc(ctx, e.kafka.Close) // nothing else ends the wait for a dead letter that has left
	if e.declared, err = declarations(ctx, e.keelhaul, s); err == nil {
		e.topicID, err = e.topics(ctx)
	}
	if err != nil {
		e.close()
		return nil, nil, err
	}
	e.basis = basis{TopicID: e.topicID, History: e.keelhaul.History, Rule: e.rule()}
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
	return e.checkBookmarks(ctx)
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

// saved is where the group stands in a partition, which has the offsets from first to end.
type saved struct {
	bookmark
	committed, first, end int64
}

// partitions returns those of the present topic for which an offset is committed.
func (e *ends) partitions(ctx context.Context) (map[int32]saved, error) {
	admin, topic := kadm.NewClient(e.kafka), string(e.Topic)
	// In this order, an offset that another member moves meanwhile stays within the bounds.
	firsts, err1 := admin.ListStartOffsets(ctx, topic)
	committed, err2 := admin.FetchOffsets(ctx, e.Name.Group())
	lasts, err3 := admin.ListEndOffsets(ctx, topic)
	if errors.Is(err2, kerr.GroupIDNotFound) {
		return nil, nil
	} else if err := cmp.Or(err1, err2, err3, firsts.Error(), committed.Error(), lasts.Error()); err != nil {
		return nil, fmt.Errorf("fetching the offsets of the group %s: %w", e.Name.Group(), err)
	}
	all := map[int32]saved{}
	for number, offset := range committed[topic] {
		if b := readBookmark(offset.Metadata, e.basis); b.TopicID == e.topicID && offset.At >= 0 {
			all[number] = saved{b, offset.At, firsts[topic][number].Offset, lasts[topic][number].Offset}
		}
	}
	return all, nil
}

func (e *ends) checkBookmarks(ctx context.Context) error {
	partitions, err := e.partitions(ctx)
	for _, number := range slices.Sorted(maps.Keys(partitions)) {
		p := partitions[number]
		if err := p.check(e.basis, e.Name); err != nil {
			return err
		} else if p.committed < p.first || p.committed > p.end {
			return e.errGone(number)
		}
	}
	return err
}

func (e *ends) errGone(partition int32) error {
	return fmt.Errorf("partition %d of %s no longer has the next record, so some may have been dropped unread; "+
		"to go on with those that it has, run: keelhaul-connect resume FILE %s committed", partition, e.Topic, e.Name)
}
