package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// topic writes each page in a transaction, which also puts its cursor in a compacted topic of the sink's own.
//
// A part belongs to whichever member of a consumer group is given that topic's one partition. This only keeps
// connectors from taking it from each other. Safety comes from the transactional id, which fences the last owner.
type topic struct {
	settings           *config.Kafka
	name, cursorsTopic string
	id                 string // of the topic; a cursor is for that one only
	part, owner        string
	types              []string
	lost               func(error)

	ctx      context.Context // of all the clients
	stop     context.CancelFunc
	admin    *kadm.Client
	member   *kgo.Client
	producer *kgo.Client
	hanging  []kadm.DescribedProducer
	cursors  map[string]string
}

func connectTopic(ctx context.Context, settings *config.Kafka, s *config.Sink, part string, lost func(error)) (writer, error) {
	t := &topic{
		settings: settings, name: string(s.Topic), cursorsTopic: s.Name.Group() + ".cursors",
		part: part, owner: s.Name.Group() + "." + strings.Replace(part, "/", "-of-", 1), types: s.Types, lost: lost,
	}
	t.ctx, t.stop = context.WithCancel(context.Background())
	kafka, err := t.client()
	if err != nil {
		return nil, err
	}
	t.admin = kadm.NewClient(kafka)
	found, err := t.admin.ListTopics(ctx, t.name)
	if err := cmp.Or(err, found.Error()); err != nil {
		t.close()
		return nil, fmt.Errorf("asking Kafka for the topic %s: %w", t.name, err)
	}
	t.id = found[t.name].ID.String()
	return t, nil
}

func (t *topic) client(options ...kgo.Opt) (*kgo.Client, error) {
	return t.settings.Client(append(options, kgo.WithContext(t.ctx))...)
}

func (t *topic) close() {
	defer time.AfterFunc(3*time.Second, t.stop).Reset(0) // a broker that is down cannot be said goodbye to
	if t.producer != nil {
		_ = t.producer.EndTransaction(t.ctx, kgo.TryAbort) // or consumers wait for its time-out
		t.producer.Close()
	}
	if t.member != nil {
		t.member.Close()
	}
	t.admin.Close()
}

func (t *topic) claim(ctx context.Context) (_ map[string]string, err error) {
	// Small segments, since the newest is never compacted and every claim reads it.
	_, err = t.admin.CreateTopic(ctx, 1, -1, map[string]*string{"cleanup.policy": new("compact"), "segment.bytes": new("4194304")}, t.cursorsTopic)
	if found, _ := t.admin.ListTopics(ctx, t.cursorsTopic); err != nil && !errors.Is(err, kerr.TopicAlreadyExists) && !found.Has(t.cursorsTopic) {
		return nil, fmt.Errorf("making the topic %s: %w", t.cursorsTopic, err)
	} else if err := t.awaitTurn(ctx); err != nil {
		return nil, err
	} else if err := t.succeed(ctx); err != nil {
		return nil, err
	}
	t.cursors = map[string]string{}
	return t.cursors, t.readCursors(ctx)
}

func (t *topic) readCursors(ctx context.Context) error {
	return t.readAll(ctx, t.cursorsTopic, func(r *kgo.Record) {
		if cursor, ok := strings.CutPrefix(string(r.Value), t.id+" "); ok {
			t.cursors[string(r.Key)] = cursor
		} else {
			delete(t.cursors, string(r.Key))
		}
	})
}

func (t *topic) awaitTurn(ctx context.Context) (err error) {
	waiting, assigned := context.WithCancel(ctx)
	defer assigned()
	taken := func(_ context.Context, _ *kgo.Client, partitions map[string][]int32) {
		if len(partitions[t.cursorsTopic]) > 0 {
			t.lost(errors.New("another connector may have taken this part over"))
		}
	}
	t.member, err = t.client(kgo.ConsumerGroup(t.owner), kgo.ConsumeTopics(t.cursorsTopic), kgo.DisableAutoCommit(),
		kgo.OnPartitionsLost(taken), kgo.OnPartitionsRevoked(taken),
		kgo.OnPartitionsAssigned(func(_ context.Context, _ *kgo.Client, partitions map[string][]int32) {
			if len(partitions[t.cursorsTopic]) > 0 {
				assigned()
			}
		}))
	if err != nil {
		return err
	}
	t.member.PauseFetchTopics(t.cursorsTopic)
	for {
		if err := t.member.PollFetches(waiting).Err(); waiting.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return fmt.Errorf("joining the group %s: %w", t.owner, err)
		}
	}
}

// readAll gives each committed record that a topic now has.
func (t *topic) readAll(ctx context.Context, name string, each func(*kgo.Record)) error {
	firsts, err1 := t.admin.ListStartOffsets(ctx, name)
	ends, err2 := t.admin.ListEndOffsets(ctx, name)
	if err := cmp.Or(err1, err2, firsts.Error(), ends.Error()); err != nil {
		return fmt.Errorf("reading %s: %w", name, err)
	}
	left := map[int32]int64{}
	for number, end := range ends[name] {
		if end.Offset > firsts[name][number].Offset {
			left[number] = end.Offset
		}
	}
	reader, err := t.client(kgo.ConsumeTopics(name), kgo.KeepControlRecords()) // a transaction ends with one
	if err != nil {
		return err
	}
	defer reader.Close()
	for len(left) > 0 {
		polling, cancel := context.WithTimeout(ctx, writeTimeout)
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

// liveKeys are those of the sink's types that compaction would keep.
func (t *topic) liveKeys(ctx context.Context) (map[string]struct{}, error) {
	live := map[string]struct{}{}
	return live, t.readAll(ctx, t.name, func(r *kgo.Record) {
		actorType, _, _ := strings.Cut(string(r.Key), "/")
		if delete(live, string(r.Key)); r.Value != nil && slices.Contains(t.types, actorType) {
			live[string(r.Key)] = struct{}{}
		}
	})
}

func (t *topic) prepare(ctx context.Context) error {
	if len(t.hanging) > 0 {
		return outOfStep{fmt.Errorf("a broker has lost the end of a transaction in %s", t.name)}
	} else if len(t.cursors) > 0 {
		return nil
	}
	live, err := t.liveKeys(ctx)
	if err != nil || len(live) == 0 {
		return err
	} else if err := t.readCursors(ctx); err != nil || len(t.cursors) > 0 { // another part may have just begun
		return err
	}
	return outOfStep{fmt.Errorf("the topic %s has actors that this sink did not write", t.name)}
}

func (t *topic) write(ctx context.Context, page client.FeedPage) (err error) {
	records := make([]*kgo.Record, 0, len(page.Actors)+len(page.Turns)+1)
	add := func(a *api.FeedActor, value any) {
		r := &kgo.Record{Topic: t.name, Key: []byte(a.Type + "/" + a.Key)}
		if records = append(records, r); value != nil && err == nil {
			r.Value, err = json.Marshal(value, asGiven)
		}
	}
	for i := range page.Actors {
		add(&page.Actors[i], &page.Actors[i])
	}
	for i := range page.Turns {
		turn := &page.Turns[i]
		if add(&turn.FeedActor, turn); turn.Erases {
			add(&turn.FeedActor, nil) // a tombstone, by which compaction drops all of the actor's records
		}
	}
	if err != nil {
		return err
	}
	return t.commit(ctx, append(records, &kgo.Record{Topic: t.cursorsTopic, Key: []byte(t.part), Value: []byte(t.id + " " + page.Cursor)}))
}

func (t *topic) commit(ctx context.Context, records []*kgo.Record) error {
	return t.transact(ctx, records, kgo.TryCommit)
}

func (t *topic) transact(ctx context.Context, records []*kgo.Record, end kgo.TransactionEndTry) error {
	// Only the client's end stops the wait for a record that has left.
	defer context.AfterFunc(ctx, func() { time.AfterFunc(3*time.Second, t.stop) })()
	if err := t.producer.BeginTransaction(); err != nil {
		return err
	}
	var first sync.Once
	var failure error
	for _, r := range records {
		t.producer.Produce(ctx, r, func(r *kgo.Record, err error) {
			if errors.Is(err, kerr.MessageTooLarge) {
				err = fmt.Errorf("%w; set max_message_bytes to the topic's max.message.bytes, and raise both if need be", err)
			}
			if err != nil {
				first.Do(func() { failure = fmt.Errorf("writing %q to the topic %s: %w", r.Key, r.Topic, err) })
			}
		})
	}
	if err := t.producer.Flush(t.ctx); err != nil {
		return fmt.Errorf("writing to the topic %s: %w", t.name, cmp.Or(ctx.Err(), err))
	} else if failure != nil {
		return failure
	}
	return t.producer.EndTransaction(t.ctx, end)
}

// empty writes a tombstone for each actor in the topic, since a new copy says nothing of those that are gone.
func (t *topic) empty(ctx context.Context) error {
	// The cursors go first, so that no part goes on after a refill that was cut short.
	if err := t.tombstones(ctx, t.cursorsTopic, maps.Keys(t.cursors)); err != nil {
		return err
	} else if err := t.endHanging(ctx, kgo.TryAbort); err != nil {
		return err
	}
	live, err := t.liveKeys(ctx)
	if err != nil {
		return err
	}
	return t.tombstones(ctx, t.name, maps.Keys(live))
}

func (t *topic) tombstones(ctx context.Context, name string, keys iter.Seq[string]) error {
	for some := range slices.Chunk(slices.Collect(keys), api.MaxFeedLimit) {
		records := make([]*kgo.Record, len(some))
		for i, key := range some {
			records[i] = &kgo.Record{Topic: name, Key: []byte(key)}
		}
		if err := t.commit(ctx, records); err != nil {
			return err
		}
	}
	return nil
}
