package topics

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/keelhaul/keelhaul/connect/internal/config"
)

// A broker that is cut off from the others still calls itself the leader, and answers reads from its old log. So every read here
// first learns something by which to tell an old end from the true one.

// patience is how long a read may make no progress.
const patience = time.Minute

// ReadOwn gives each committed record of a topic from [Provide]. It first writes a tombstone
// with the key "/" there, which only the true leader can acknowledge, and reads up to that.
func ReadOwn(ctx context.Context, settings *config.Kafka, name string, each func(*kgo.Record)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, err := newReader(ctx, settings)
	if err != nil {
		return err
	}
	defer reader.Close()
	fence, written := &kgo.Record{Topic: name, Key: []byte("/")}, make(chan error, 1)
	reader.Produce(ctx, fence, func(_ *kgo.Record, err error) { written <- err })
	select {
	case err = <-written:
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(patience):
		err = context.DeadlineExceeded
	}
	if err != nil {
		return fmt.Errorf("writing to the topic %s: %w", name, err)
	}
	return read(ctx, reader, name, func(end kadm.ListedOffset) bool { return end.Offset <= fence.Offset }, each)
}

// ReadAll gives each committed record that a topic now has, and writes nothing. It fails if any broker knows of a later leader than the one that answers.
func ReadAll(ctx context.Context, settings *config.Kafka, name string, each func(*kgo.Record)) error {
	reader, err := newReader(ctx, settings)
	if err != nil {
		return err
	}
	defer reader.Close()
	if _, err := Describe(ctx, reader, name); err != nil { // which also finds the brokers
		return err
	}
	epochs := latestEpochs(ctx, reader, name)
	return read(ctx, reader, name, func(end kadm.ListedOffset) bool {
		return 0 <= end.LeaderEpoch && end.LeaderEpoch < epochs[end.Partition]
	}, each)
}

// latestEpochs has the highest leader epoch that any broker gives for each partition.
func latestEpochs(ctx context.Context, kafka *kgo.Client, name string) map[int32]int32 {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	brokers := kafka.DiscoveredBrokers()
	answers := make([]kmsg.MetadataResponseTopic, len(brokers))
	var asking sync.WaitGroup
	for i, broker := range brokers {
		asking.Go(func() { answers[i], _ = metadata(ctx, broker, name) }) // some may be down
	}
	asking.Wait()
	epochs := map[int32]int32{}
	for _, answer := range answers {
		for _, p := range answer.Partitions {
			epochs[p.Partition] = max(epochs[p.Partition], p.LeaderEpoch)
		}
	}
	return epochs
}

func newReader(ctx context.Context, settings *config.Kafka) (*kgo.Client, error) {
	return settings.Client(kgo.WithContext(ctx), kgo.KeepControlRecords()) // a transaction ends with one
}

func read(ctx context.Context, reader *kgo.Client, name string, stale func(end kadm.ListedOffset) bool, each func(*kgo.Record)) error {
	admin := kadm.NewClient(reader)
	firsts, err1 := admin.ListStartOffsets(ctx, name)
	ends, err2 := admin.ListEndOffsets(ctx, name)
	if err := cmp.Or(err1, err2, firsts.Error(), ends.Error()); err != nil {
		return fmt.Errorf("reading %s: %w", name, err)
	}
	left := map[int32]int64{}
	for number, end := range ends[name] {
		if stale(end) {
			return fmt.Errorf("reading %s: a broker answers from an old log, and may be cut off from the others", name)
		} else if end.Offset > firsts[name][number].Offset {
			left[number] = end.Offset
		}
	}
	if len(left) > 0 {
		reader.AddConsumeTopics(name)
	}
	for len(left) > 0 {
		polling, cancel := context.WithTimeout(ctx, patience)
		fetches := reader.PollFetches(polling)
		if cancel(); fetches.Err() != nil {
			return fmt.Errorf("reading %s: %w", name, fetches.Err())
		}
		for r := range fetches.RecordsAll() {
			if !r.Attrs.IsControl() {
				each(r)
			}
			if r.Offset+1 >= left[r.Partition] {
				delete(left, r.Partition)
			}
		}
	}
	return nil
}
