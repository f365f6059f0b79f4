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
	return read(ctx, reader, name, nil, func(end kadm.ListedOffset) bool { return end.Offset <= fence.Offset }, each)
}

// ReadAll gives each committed record that a topic now has, and writes nothing. It fails if any broker knows of a later leader than the one that answers.
func ReadAll(ctx context.Context, settings *config.Kafka, name string, each func(*kgo.Record)) error {
	reader, err := newReader(ctx, settings)
	if err != nil {
		return err
	}
	defer reader.Close()
	return readFromLeaders(ctx, reader, name, nil, each)
}

// ReadUncommitted is like [ReadAll] for some partitions, each from an offset on.
// It also gives the records of transactions that are open or aborted.
func ReadUncommitted(ctx context.Context, settings *config.Kafka, name string, from map[int32]int64, each func(*kgo.Record)) error {
	reader, err := newReader(ctx, settings, kgo.FetchIsolationLevel(kgo.ReadUncommitted()))
	if err != nil {
		return err
	}
	defer reader.Close()
	return readFromLeaders(ctx, reader, name, from, each)
}

func readFromLeaders(ctx context.Context, reader *kgo.Client, name string, from map[int32]int64, each func(*kgo.Record)) error {
	if _, err := Describe(ctx, reader, name); err != nil { // which also finds the brokers
		return err
	}
	epochs := latestEpochs(ctx, reader, name)
	return read(ctx, reader, name, from, func(end kadm.ListedOffset) bool {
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

func newReader(ctx context.Context, settings *config.Kafka, options ...kgo.Opt) (*kgo.Client, error) {
	return settings.Client(append(options, kgo.WithContext(ctx), kgo.KeepControlRecords())...) // a transaction ends with one
}

// read takes all of the topic if from is nil.
func read(ctx context.Context, reader *kgo.Client, name string, from map[int32]int64, stale func(end kadm.ListedOffset) bool, each func(*kgo.Record)) error {
	admin := kadm.NewClient(reader)
	firsts, err1 := admin.ListStartOffsets(ctx, name)
	ends, err2 := admin.ListEndOffsets(ctx, name)
	if err := cmp.Or(err1, err2, firsts.Error(), ends.Error()); err != nil {
		return fmt.Errorf("reading %s: %w", name, err)
	}
	left, starts := map[int32]int64{}, map[int32]kgo.Offset{}
	for number, end := range ends[name] {
		if stale(end) {
			return fmt.Errorf("reading %s: a broker answers from an old log, and may be cut off from the others", name)
		}
		asked, wanted := from[number]
		start := max(asked, firsts[name][number].Offset)
		if (wanted || from == nil) && start < end.Offset {
			left[number], starts[number] = end.Offset, kgo.NewOffset().At(start)
		}
	}
	if len(left) > 0 {
		reader.AddConsumePartitions(map[string]map[int32]kgo.Offset{name: starts})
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
