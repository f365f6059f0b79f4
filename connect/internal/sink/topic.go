package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	types, parts       []string
	lost               func(error)

	ctx      context.Context // of all the clients
	stop     context.CancelFunc
	kafka    *kgo.Client
	admin    *kadm.Client
	member   *kgo.Client
	producer *kgo.Client
	hanging  []kadm.DescribedProducer
	listed   hungList
	spoilt   bool // see [decision.Mending]
	cursors  map[string]string
	divided  map[string]string // each cursor's [partitionsHeader]
	had      map[string]string // each part's [typesHeader]
}

func connectTopic(ctx context.Context, settings *config.Kafka, s *config.Sink, part string, lost func(error)) (writer, error) {
	t := &topic{
		settings: settings, name: string(s.Topic), cursorsTopic: s.Name.Group() + ".cursors",
		sink: string(s.Name), part: part, owner: ownerOf(s.Name, part), types: s.Types, parts: Parts(s), lost: lost,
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

// ownerOf is a part's transactional id, and the name of its group.
func ownerOf(sink config.Name, part string) string {
	return sink.Group() + "." + strings.Replace(part, "/", "-of-", 1)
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
	return t.cursors, nil
}

func (t *topic) readCursors(ctx context.Context) error {
	t.cursors, t.divided, t.had = map[string]string{}, map[string]string{}, map[string]string{}
	t.listed = newHungList(t.shape.ID.String())
	var malformed error
	err := topics.ReadOwn(ctx, t.settings, t.cursorsTopic, func(r *kgo.Record) {
		if taken, err := t.listed.take(r); taken {
			malformed = cmp.Or(malformed, err)
			return
		}
		if cursor, ok := strings.CutPrefix(string(r.Value), t.shape.ID.String()+" "); ok {
			t.cursors[string(r.Key)], t.divided[string(r.Key)] = cursor, topics.Header(r, partitionsHeader)
		} else {
			delete(t.cursors, string(r.Key))
		}
		if delete(t.had, string(r.Key)); strings.HasPrefix(string(r.Value), t.shape.ID.String()) {
			t.had[string(r.Key)] = topics.Header(r, typesHeader)
		}
	})
	return cmp.Or(err, malformed)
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

func (t *topic) prepare(ctx context.Context) (string, error) {
	if err := t.forgetSpoilt(ctx); err != nil {
		return "", err
	} else if len(t.hanging) > 0 || t.spoilt || len(t.listed.next(t.part, t.cursorsTopic)) > 0 {
		return "", outOfStep{fmt.Errorf("a broker has lost the end of a transaction in %s", t.name)}
	}
	if len(t.cursors) == 0 {
		if live, _, err := t.liveKeys(ctx); err != nil || len(live) == 0 {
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

// writing bounds a write. Only the client's end stops the wait for a record that has left.
func (t *topic) writing(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	spare := context.AfterFunc(ctx, func() { time.AfterFunc(3*time.Second, t.stop) })
	return ctx, func() {
		spare()
		cancel()
	}
}

func (t *topic) transact(ctx context.Context, records []*kgo.Record, end kgo.TransactionEndTry) error {
	ctx, done := t.writing(ctx)
	defer done()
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
