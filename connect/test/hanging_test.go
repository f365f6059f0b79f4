package test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/topics"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// hungPage is a page that the test has written as a part's last owner, and has committed while the second broker was dead.
// So the marker for that one is always lost.
type hungPage struct {
	*world
	second              *broker // is dead at first
	sink                *connector
	owner, out, cursors string
	far                 string // whichever of those topics is on the second broker
	last                kadm.DescribedTransaction
	turn, cursor        *kgo.Record // the page
}

// hanging says how a page comes to hang.
type hanging struct {
	cursor      bool // hangs, in place of the records
	thirdBroker bool // is known and dead, for [hungPage.blockWrites]
	parts       int
}

func hangAPage(t *testing.T, how hanging) *hungPage {
	t.Parallel()
	kafka, ctx, parts := ownBroker(t), t.Context(), max(how.parts, 1)
	w := worldOf(t, kafka, cluster.Config{Nodes: 1, Shards: 2})
	w.configure(servers + "sinks:\n" + strings.Replace(toTopic, "$NAME-topic", "$NAME-first", 1))
	first := w.run() // has Kafka make its own topics on the first broker
	first.says("ready\n")
	first.stop()
	group := "keelhaul-connect." + w.name + "-topic"
	h := &hungPage{world: w, second: kafka.addBroker(t), owner: fmt.Sprint(group, ".1-of-", parts), out: w.topic("far"), cursors: group + ".cursors"}
	if how.thirdBroker {
		_ = kafka.addBroker(t).end(syscall.SIGKILL)
		eventually(t, 2, func() any { return len(must.Get(kafka.admin.ListBrokers(ctx))) })
	}
	near := h.cursors
	if h.far = h.out; how.cursor {
		near, h.far = h.out, h.cursors
	}
	kafka.makeTopicOn(t, 1, near)
	kafka.makeTopicOn(t, 2, h.far)
	h.configureParts(parts)
	h.sink = w.run()
	h.sink.says("ready\n")
	h.sink.stop()

	var cursor *kgo.Record
	saved := w.followTopic(h.cursors)
	eventually(t, true, func() any {
		for _, r := range saved() {
			if string(r.Key) == fmt.Sprint("1/", parts) {
				cursor = &kgo.Record{Topic: h.cursors, Key: r.Key, Value: r.Value, Headers: record("", "", "by", "test").Headers}
			}
		}
		return cursor != nil
	})
	turn := record("shipment/a", "{}", "by", "test")
	turn.Topic = h.out
	h.turn, h.cursor = turn, cursor
	h.commitWithoutALeader(turn, cursor)
	return h
}

func (h *hungPage) configureParts(parts int) {
	h.configure(servers + "sinks:\n" + strings.Replace(toTopic, ".out", ".far", 1) + fmt.Sprint("  parts: ", parts))
}

// fence gives a producer that has the part's transactional id.
func (h *hungPage) fence() *kgo.Client {
	producer := must.Get(kgo.NewClient(kgo.SeedBrokers(h.kafka.address), kgo.TransactionalID(h.owner), kgo.TransactionTimeout(10*time.Minute)))
	h.Cleanup(producer.Close)
	_, _, err := producer.ProducerID(h.Context())
	must.Do(h, err)
	return producer
}

func (h *hungPage) commitWithoutALeader(records ...*kgo.Record) {
	producer, ctx := h.fence(), h.Context()
	must.Do(h, producer.BeginTransaction())
	must.Do(h, producer.ProduceSync(ctx, records...).FirstErr())
	_ = h.second.end(syscall.SIGKILL)
	eventually(h, -1, h.leader)
	must.Do(h, producer.EndTransaction(ctx, kgo.TryCommit))
	eventually(h, "CompleteCommit", h.state)
}

func (h *hungPage) state() any {
	described, _ := h.kafka.admin.DescribeTransactions(h.Context(), h.owner)
	h.last = described[h.owner]
	return h.last.State
}

func (h *hungPage) leader() any {
	asked := kmsg.NewPtrMetadataRequest()
	asked.Topics = []kmsg.MetadataRequestTopic{{Topic: &h.far}}
	answer, err := asked.RequestWith(h.Context(), h.kafka.client.SeedBrokers()[0])
	if err != nil {
		return err
	}
	return answer.Topics[0].Partitions[0].Leader
}

func (h *hungPage) startBroker() {
	h.second.start()
	eventually(h, 2, h.leader)
	h.hangsAt()
}

// hangsAt waits until the second broker tells where the transaction is open.
func (h *hungPage) hangsAt() (offset int64) {
	must.Do(h, poll(func() error {
		described, err := h.kafka.admin.DescribeProducers(h.Context(), kadm.TopicsSet{h.far: {0: {}}})
		p := described[h.far].Partitions[0]
		offset = p.ActiveProducers[h.last.ProducerID].CurrentTxnStartOffset
		return cmp.Or(err, p.Err)
	}))
	return offset
}

// note is what a connector leaves that has died just after its fence.
func (h *hungPage) note(more string) {
	text := fmt.Sprintf(`{"producer":%d,"epoch":%d,"state":"CompleteCommit"%s}`, h.last.ProducerID, h.last.ProducerEpoch, more)
	noted := kadm.Offsets{h.cursors: {0: {Topic: h.cursors, LeaderEpoch: -1, Metadata: text}}}
	must.Do(h, poll(func() error { return h.kafka.admin.CommitAllOffsets(h.Context(), h.owner, noted) }))
	h.fence()
}

// noteMending is what release 5002eb52 leaves if it dies as it begins to commit the page.
func (h *hungPage) noteMending() {
	digest := sha256.Sum256(fmt.Appendln(nil, h.far, 0, h.hangsAt()))
	h.note(fmt.Sprintf(`,"mending":"%.8x"`, digest))
}

// abort ends what hangs, as a connector does before it writes that again.
func (h *hungPage) abort() {
	producer := h.fence()
	must.Do(h, producer.BeginTransaction())
	must.Do(h, producer.ProduceSync(h.Context(), &kgo.Record{Topic: h.far, Key: []byte("/")}).FirstErr())
	must.Do(h, producer.EndTransaction(h.Context(), kgo.TryAbort))
	eventually(h, -1, func() any { return h.hangsAt() })
}

// blockWrites leaves the far topic with too few replicas in sync.
func (h *hungPage) blockWrites() (unblock func()) {
	needsReplicas := func(n string) {
		must.Get(h.kafka.admin.AlterTopicConfigs(h.Context(), []kadm.AlterConfig{{Name: "min.insync.replicas", Value: &n}}, h.far))
	}
	needsReplicas("2")
	must.Do(h, must.Get(h.kafka.admin.AlterPartitionAssignments(h.Context(), kadm.AlterPartitionAssignmentsReq{h.far: {0: {2, 3}}})).Error())
	for _, id := range []int{1, 2} {
		eventually(h, 2, func() any { return len(h.kafka.partitionsAt(h, id, h.far)[0].Replicas) })
	}
	return func() { needsReplicas("1") }
}

// stopWhileMending ends the sink in the middle of its abort.
func (h *hungPage) stopWhileMending(signal syscall.Signal) {
	unblock := h.blockWrites()
	h.sink.start()
	eventually(h, 1, func() any { return h.hungTransactions() })
	_ = h.sink.end(signal)
	unblock()
}

// copyWithoutALeader does all of a connector's mending of the cursor, and loses the marker of that too. The same
// transaction marks the turn as done, so a connector that missed the marks would write both twice.
func (h *hungPage) copyWithoutALeader() {
	id := must.Get(topics.Describe(h.Context(), h.kafka.client, h.out)).ID.String()
	copied := []*kgo.Record{with(h.cursor)}
	for _, r := range []*kgo.Record{h.turn, h.cursor} {
		key := fmt.Sprintf("1/1 hung %s 0 %d", r.Topic, r.Offset)
		entry := record(key, fmt.Sprintf(`%s {"topic":%q,"partition":0,"offset":%d,"part":"1/1","producer":%d,"epoch":%d,"records":1}`,
			id, r.Topic, r.Offset, h.last.ProducerID, h.last.ProducerEpoch))
		entry.Topic = h.cursors
		must.Do(h, h.kafka.client.ProduceSync(h.Context(), entry).FirstErr())
		copied = append(copied, &kgo.Record{Key: []byte(key)}, record(key+" done", "in "+id))
	}
	for _, r := range copied {
		r.Topic = h.cursors
	}
	h.abort()
	h.commitWithoutALeader(copied...)
}

// wantOnce has the sink write another turn, behind which each topic must have the page's record once.
func (h *hungPage) wantOnce() {
	h.Helper()
	for range 2 { // the second time, nothing is left to write again
		h.sink.says("ready\n")
		h.sink.stop()
		h.sink.start()
	}
	h.pay("b", 1)
	out := h.followTopic(h.out)
	eventually(h, "[shipment/a shipment/b]", func() any {
		var keys []string
		for _, r := range out() {
			keys = append(keys, string(r.Key))
		}
		return keys
	})
	cursors := h.followTopic(h.cursors)
	eventually(h, 1, func() any {
		return len(slices.DeleteFunc(slices.Clone(cursors()), func(r *kgo.Record) bool { return header(r, "by") != "test" }))
	})
}

// wantRefill expects a sink that has stopped, and that goes on after a refill.
func (h *hungPage) wantRefill() {
	h.Helper()
	h.sink.says("has lost the end of a transaction", "refill FILE $NAME-topic")
	h.sink.stop()
	h.command(0, "is empty", "refill", h.name+"-topic")
	for range 2 { // the second time with a cursor
		h.sink.start()
		h.sink.says("ready\n")
		h.sink.stop()
	}
}

func TestPageThatWasCommittedWithoutALeaderCountsOnce(t *testing.T) {
	t.Parallel()
	waitsForTheBroker := func(h *hungPage) {
		h.sink.start()
		h.sink.says("looking for open transactions")
		h.startBroker()
	}
	stopped := func(signal syscall.Signal, then ...func(*hungPage)) func(*hungPage) {
		return func(h *hungPage) {
			h.startBroker()
			h.stopWhileMending(signal)
			for _, step := range then {
				step(h)
			}
			h.sink.start()
		}
	}
	for name, c := range map[string]struct {
		hanging
		mend func(*hungPage)
	}{
		"its records hang": {hanging{}, waitsForTheBroker},
		"its cursor hangs": {hanging{cursor: true}, waitsForTheBroker},
		"the coordinator has forgotten": {hanging{}, func(h *hungPage) {
			h.note("")
			waitsForTheBroker(h)
		}},
		"the last release began to mend it": {hanging{}, func(h *hungPage) {
			h.startBroker()
			h.noteMending()
			h.sink.start()
		}},
		"its copy hangs too": {hanging{cursor: true}, func(h *hungPage) {
			h.startBroker()
			h.copyWithoutALeader()
			waitsForTheBroker(h)
		}},
		"it has too few replicas": {hanging{thirdBroker: true}, func(h *hungPage) {
			h.startBroker()
			unblock := h.blockWrites()
			h.sink.start()
			eventually(h, 1, func() any { return h.hungTransactions() })
			unblock()
		}},
		"the sink is stopped as it aborts": {hanging{thirdBroker: true}, stopped(syscall.SIGTERM)},
		"the sink is killed as it aborts":  {hanging{thirdBroker: true}, stopped(syscall.SIGKILL)},
		"it is killed after the abort":     {hanging{thirdBroker: true}, stopped(syscall.SIGKILL, (*hungPage).abort)},
	} {
		t.Run(name, func(t *testing.T) {
			h := hangAPage(t, c.hanging)
			c.mend(h)
			h.wantOnce()
		})
	}
}

// The sink notices that its topic has grown, and so asks for a refill, but only once it has written the page again.
func TestPageOutlastsAMendingThatFails(t *testing.T) {
	h := hangAPage(t, hanging{})
	h.startBroker()
	h.abortNextTransaction(h.sink, h.owner, h.out, h.cursors)
	out := h.followTopic(h.out)
	eventually(t, 1, func() any {
		return len(slices.DeleteFunc(slices.Clone(out()), func(r *kgo.Record) bool { return header(r, "by") != "test" }))
	})
}

func TestSinkStopsIfAnAbortedPageCannotBeWrittenAgain(t *testing.T) {
	t.Parallel()
	t.Run("the topic has dropped it", func(t *testing.T) {
		h := hangAPage(t, hanging{thirdBroker: true})
		h.startBroker()
		h.stopWhileMending(syscall.SIGKILL)
		h.abort()
		must.Do(t, must.Get(h.kafka.admin.DeleteRecords(t.Context(), must.Get(h.kafka.admin.ListEndOffsets(t.Context(), h.out)).Offsets())).Error())
		h.sink.start()
		h.wantRefill()
	})
	t.Run("the last release has aborted it", func(t *testing.T) {
		h := hangAPage(t, hanging{})
		h.startBroker()
		h.noteMending()
		h.abort()
		h.sink.start()
		h.wantRefill()
	})
}

// The feed would bring the page again, so a sink that cannot tell whether it was committed must not go on.
func TestPageWhoseCursorHangsIsWrittenOnce(t *testing.T) {
	t.Parallel()
	for name, noted := range map[string]bool{"with the decision noted": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			h := hangAPage(t, hanging{cursor: true})
			h.startBroker()
			h.abort() // the page that follows has a true turn, and the cursor behind that
			h.pay("b", 1)
			topicID, saved, _ := strings.Cut(string(h.cursor.Value), " ")
			turn, cursor, reader := record("shipment/b", "{}"), with(h.cursor), h.client()
			defer reader.Close()
			for page, err := range reader.Feed(t.Context(), []string{"shipment"}, client.FeedOptions{Cursor: saved, Part: "1/1", States: true}) {
				must.Do(t, err)
				if len(page.Turns) > 0 {
					cursor.Value = []byte(topicID + " " + page.Cursor)
					break
				}
			}
			turn.Topic, cursor.Topic = h.out, h.cursors
			h.commitWithoutALeader(turn, cursor)
			if noted {
				h.note("")
			} else {
				h.fence()
			}
			h.startBroker()
			h.sink.start()
			if !noted {
				h.sink.says("has lost the end of a transaction")
				h.sink.stop()
				h.sink.start() // nothing hangs any more, and only the note is left
				h.wantRefill()
				h.sink.start()
			}
			h.sink.says("ready\n")
			h.pay("c", 1)
			out := h.followTopic(h.out)
			count := func(key string) int {
				return len(slices.DeleteFunc(slices.Clone(out()), func(r *kgo.Record) bool {
					isCopy := r.Value == nil || header(r, "keelhaul-sink") != "" && !strings.Contains(string(r.Value), `"message"`)
					return string(r.Key) != key || isCopy
				}))
			}
			eventually(t, 1, func() any { return count("shipment/c") })
			if n := count("shipment/b"); n != 1 {
				t.Errorf("the topic has the turn %d times", n)
			}
		})
	}
}

func TestRefillAbortsWhatHangsOfAnyPart(t *testing.T) {
	t.Parallel()
	for name, parts := range map[string]int{"the first of two": 2, "one that the sink no longer has": 3} {
		t.Run(name, func(t *testing.T) {
			h := hangAPage(t, hanging{parts: 2})
			h.fence() // so nothing says how it has ended
			h.startBroker()
			h.configureParts(parts)
			h.command(0, "is empty", "refill", h.name+"-topic")
			h.run().says("ready\n")
			h.pay("b", 1)
			out := h.followTopic(h.out)
			eventually(t, "[shipment/b]", func() any {
				var keys []string
				for _, r := range out() {
					if r.Value != nil {
						keys = append(keys, string(r.Key))
					}
				}
				return keys
			})
		})
	}
}

// abortNextTransaction starts a sink, and has it stand by while its topic gets another partition. It notices that just before its first commit.
func (w *world) abortNextTransaction(sink *connector, group, out, cursors string) {
	ctx := w.Context()
	members := func() any {
		groups, _ := w.kafka.admin.DescribeGroups(ctx, group)
		return fmt.Sprint(groups[group].State, len(groups[group].Members))
	}
	member := must.Get(kgo.NewClient(kgo.SeedBrokers(w.kafka.address), kgo.ConsumerGroup(group), kgo.ConsumeTopics(cursors), kgo.DisableAutoCommit()))
	defer member.Close()
	eventually(w, "Stable1", members)
	sink.start()
	eventually(w, "Stable2", members)
	must.Get(w.kafka.admin.CreatePartitions(ctx, 1, out))
	for _, id := range []int{1, 2} {
		eventually(w, 2, func() any { return len(w.kafka.partitionsAt(w, id, out)) })
	}
	must.Do(w, poll(func() error {
		described, err := w.kafka.admin.DescribeProducers(ctx, kadm.TopicsSet{out: {0: {}, 1: {}}})
		described.EachPartition(func(p kadm.DescribedProducersPartition) { err = cmp.Or(err, p.Err) })
		return err
	}))
}

// partitionsAt are those of a topic, as one broker knows them.
func (b *broker) partitionsAt(t testing.TB, broker int, topic string) (partitions []kmsg.MetadataResponseTopicPartition) {
	asked := kmsg.NewPtrMetadataRequest()
	asked.Topics = []kmsg.MetadataRequestTopic{{Topic: &topic}}
	must.Do(t, poll(func() error {
		answer, err := asked.RequestWith(t.Context(), b.client.Broker(broker))
		if err != nil {
			return err
		}
		partitions = answer.Topics[0].Partitions
		return kerr.ErrorForCode(answer.Topics[0].ErrorCode)
	}))
	return partitions
}

// makeTopicOn makes one of a single partition, and waits until it can be described.
func (b *broker) makeTopicOn(t *testing.T, broker int32, name string) {
	topic := kmsg.NewCreateTopicsRequestTopic()
	topic.Topic, topic.NumPartitions, topic.ReplicationFactor = name, -1, -1
	topic.ReplicaAssignment = []kmsg.CreateTopicsRequestTopicReplicaAssignment{{Replicas: []int32{broker}}}
	request := kmsg.NewPtrCreateTopicsRequest()
	request.Topics = append(request.Topics, topic)
	must.Do(t, kerr.ErrorForCode(must.Get(request.RequestWith(t.Context(), b.client)).Topics[0].ErrorCode))
	must.Do(t, poll(func() error { _, err := topics.Describe(t.Context(), b.client, name); return err }))
}
