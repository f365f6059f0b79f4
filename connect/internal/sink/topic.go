package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/connect/internal/topics"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// partitionsHeader says beside a cursor among how many partitions the keys were divided. A cursor of 79a1140c has none.
const partitionsHeader = "partitions"

// typesHeader lists beside a cursor the sink's types, for a refill after one has been taken away. A cursor of 79a1140c has none.
const typesHeader = "types"

// sinkHeader names the sink that has written an actor's record. One of 79a1140c has none.
const sinkHeader = "keelhaul-sink"

// topic writes each page in a transaction, which also puts its cursor in a compacted topic of the sink's own.
//
// A part belongs to whichever member of a consumer group is given that topic's one partition. This only keeps
// connectors from taking it from each other. Safety comes from the transactional id, which fences the last owner.
type topic struct {
	settings           *config.Kafka
	name, cursorsTopic string
	shape              topics.Shape // a cursor is for one id and one number of partitions
	sink, part, owner  string
	types              []string
	lost               func(error)

	ctx      context.Context // of all the clients
	stop     context.CancelFunc
	kafka    *kgo.Client
	admin    *kadm.Client
	member   *kgo.Client
	producer *kgo.Client
	hanging  []kadm.DescribedProducer
	spoilt   bool // some of a committed page has been aborted
	cursors  map[string]string
	divided  map[string]string // each cursor's [partitionsHeader]
	had      map[string]string // each part's [typesHeader]
}

func connectTopic(ctx context.Context, settings *config.Kafka, s *config.Sink, part string, lost func(error)) (writer, error) {
	t := &topic{
		settings: settings, name: string(s.Topic), cursorsTopic: s.Name.Group() + ".cursors",
		sink: string(s.Name), part: part, owner: s.Name.Group() + "." + strings.Replace(part, "/", "-of-", 1), types: s.Types, lost: lost,
	}
	t.ctx, t.stop = context.WithCancel(context.Background())
	kafka, err := t.client()
	if err != nil {
		return nil, err
	}
	t.kafka, t.admin = kafka, kadm.NewClient(kafka)
	if t.shape, err = topics.Describe(ctx, kafka, t.name); err != nil {
		t.close()
		return nil, err
	}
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
	if err := topics.Provide(ctx, t.kafka, t.cursorsTopic, t.name); err != nil {
		return nil, err
	} else if err := t.awaitTurn(ctx); err != nil {
		return nil, err
	} else if err := t.succeed(ctx); err != nil {
		return nil, err
	}
	t.cursors, t.divided, t.had = map[string]string{}, map[string]string{}, map[string]string{}
	return t.cursors, t.readCursors(ctx)
}

func (t *topic) readCursors(ctx context.Context) error {
	return topics.ReadOwn(ctx, t.settings, t.cursorsTopic, func(r *kgo.Record) {
		if cursor, ok := strings.CutPrefix(string(r.Value), t.shape.ID.String()+" "); ok {
			t.cursors[string(r.Key)], t.divided[string(r.Key)] = cursor, topics.Header(r, partitionsHeader)
		} else {
			delete(t.cursors, string(r.Key))
		}
		if delete(t.had, string(r.Key)); strings.HasPrefix(string(r.Value), t.shape.ID.String()) {
			t.had[string(r.Key)] = topics.Header(r, typesHeader)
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

// placedKey is a key in one partition. Compaction knows nothing of the others.
type placedKey struct {
	partition int32
	key       string
}

func (p placedKey) actorType() string {
	name, _, _ := strings.Cut(p.key, "/")
	return name
}

// liveKeys are those that compaction would keep, of the sink's types and of any that it was the last to write.
func (t *topic) liveKeys(ctx context.Context) (map[placedKey]struct{}, error) {
	live, writers := map[placedKey]struct{}{}, map[placedKey]string{}
	err := topics.ReadAll(ctx, t.settings, t.name, func(r *kgo.Record) {
		at := placedKey{r.Partition, string(r.Key)}
		delete(live, at)
		if delete(writers, at); r.Value == nil {
			return
		} else if slices.Contains(t.types, at.actorType()) {
			live[at] = struct{}{}
		} else if writer := topics.Header(r, sinkHeader); writer == t.sink || writer == "" {
			writers[at] = writer
		}
	})
	// Records that name no sink go with the others of their type: any sink that had taken that over would have begun by emptying it.
	removed := map[string]bool{}
	for _, types := range t.had {
		for name := range strings.FieldsSeq(types) {
			removed[name] = true
		}
	}
	for at, writer := range writers {
		if writer == t.sink {
			removed[at.actorType()] = true
		}
	}
	for at := range writers {
		if removed[at.actorType()] {
			live[at] = struct{}{}
		}
	}
	return live, err
}

func (t *topic) prepare(ctx context.Context) (string, error) {
	if err := t.forgetSpoilt(ctx); err != nil {
		return "", err
	} else if len(t.hanging) > 0 || t.spoilt {
		return "", outOfStep{fmt.Errorf("a broker has lost the end of a transaction in %s", t.name)}
	}
	if len(t.cursors) == 0 {
		if live, err := t.liveKeys(ctx); err != nil || len(live) == 0 {
			return "", err
		} else if err := t.readCursors(ctx); err != nil { // another part may have just begun
			return "", err
		} else if len(t.cursors) == 0 {
			return "", outOfStep{fmt.Errorf("the topic %s has actors that this sink did not write", t.name)}
		}
	}
	for part := range t.cursors {
		if had := t.divided[part]; had != "" && had != strconv.Itoa(t.shape.Partitions) {
			return "", outOfStep{fmt.Errorf("the topic %s has gone from %s partitions to %d, so a tombstone would miss its actor's earlier records", t.name, had, t.shape.Partitions)}
		}
	}
	return t.cursors[t.part], nil
}

func (t *topic) watch(ctx context.Context) error {
	now, err := topics.Describe(ctx, t.kafka, t.name)
	if err == nil && (now.ID != t.shape.ID || now.Partitions != t.shape.Partitions) {
		return fmt.Errorf("the topic %s has been made again, or given more partitions", t.name)
	}
	return err
}

func (t *topic) write(ctx context.Context, page client.FeedPage) (failure error) {
	records, byKey := make([]*kgo.Record, 0, len(page.Actors)+len(page.Turns)+1), kgo.StickyKeyPartitioner(nil).ForTopic(t.name)
	headers := []kgo.RecordHeader{{Key: sinkHeader, Value: []byte(t.sink)}}
	add := func(a *api.FeedActor, value []byte, err error) {
		r := &kgo.Record{Topic: t.name, Key: []byte(a.Type + "/" + a.Key), Value: value, Headers: headers}
		r.Partition = int32(byKey.Partition(r, t.shape.Partitions))
		records, failure = append(records, r), cmp.Or(failure, err)
	}
	for i := range page.Actors {
		value, err := page.Actors[i].AppendJSON(nil)
		add(&page.Actors[i], value, err)
	}
	for i := range page.Turns {
		turn := &page.Turns[i]
		value, err := turn.AppendJSON(nil)
		if add(&turn.FeedActor, value, err); turn.Erases {
			add(&turn.FeedActor, nil, nil) // a tombstone, by which compaction drops all of the actor's records
		}
	}
	if failure != nil {
		return failure
	}
	return t.commit(ctx, append(records, &kgo.Record{
		Topic: t.cursorsTopic, Key: []byte(t.part), Value: []byte(t.shape.ID.String() + " " + page.Cursor),
		Headers: []kgo.RecordHeader{{Key: partitionsHeader, Value: []byte(strconv.Itoa(t.shape.Partitions))}, {Key: typesHeader, Value: []byte(strings.Join(t.types, " "))}},
	}))
}

func (t *topic) commit(ctx context.Context, records []*kgo.Record) error {
	return t.transact(ctx, records, kgo.TryCommit)
}

func (t *topic) transact(ctx context.Context, records []*kgo.Record, end kgo.TransactionEndTry) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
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
	} else if err := t.watch(ctx); err != nil { // the records went to whichever topic has the name
		return err
	} else if err := t.producer.EndTransaction(t.ctx, end); err != nil {
		return err
	}
	return t.awaitMarkers(ctx, records)
}

// empty writes a tombstone for each actor in the topic, since a new copy says nothing of those that are gone.
func (t *topic) empty(ctx context.Context) error {
	// The cursors go first, so that no part goes on after a refill that was cut short. Their types stay until the actors are gone.
	var cursors, types, actors []*kgo.Record
	for part, had := range t.had {
		cursors = append(cursors, &kgo.Record{
			Topic: t.cursorsTopic, Key: []byte(part), Value: []byte(t.shape.ID.String()), Headers: []kgo.RecordHeader{{Key: typesHeader, Value: []byte(had)}},
		})
		types = append(types, &kgo.Record{Topic: t.cursorsTopic, Key: []byte(part)})
	}
	if err := t.commitAll(ctx, cursors); err != nil {
		return err
	} else if err := t.abortHanging(ctx); err != nil {
		return err
	}
	live, err := t.liveKeys(ctx)
	if err != nil {
		return err
	}
	for at := range live {
		actors = append(actors, &kgo.Record{Topic: t.name, Partition: at.partition, Key: []byte(at.key)})
	}
	if err := t.commitAll(ctx, actors); err != nil {
		return err
	}
	return t.commitAll(ctx, types)
}

func (t *topic) commitAll(ctx context.Context, records []*kgo.Record) error {
	for some := range slices.Chunk(records, api.MaxFeedLimit) {
		if err := t.commit(ctx, some); err != nil {
			return err
		}
	}
	return nil
}
