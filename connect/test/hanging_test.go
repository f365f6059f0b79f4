package test

import (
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

	"github.com/keelhaul/keelhaul/connect/internal/topics"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// The test writes a page as the sink's last owner, and commits it while the second broker is dead. So the marker for that one is always lost.
func TestPageThatWasCommittedWithoutALeaderCountsOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		records, cursors int32 // their brokers
		fenced           bool  // by a connector that died before it had mended the page
	}{
		"its records hang":              {2, 1, false},
		"its cursor hangs":              {1, 2, false},
		"the coordinator has forgotten": {2, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			kafka, ctx := ownBroker(t), t.Context()
			w := worldOf(t, kafka, cluster.Config{Nodes: 1, Shards: 2})
			w.configure(servers + "sinks:\n" + strings.Replace(toTopic, "$NAME-topic", "$NAME-first", 1))
			first := w.run() // has Kafka make its own topics on the first broker
			first.says("ready\n")
			first.stop()
			second := kafka.addBroker(t)
			owner, out, cursors := "keelhaul-connect."+w.name+"-topic.1-of-1", w.topic("far"), "keelhaul-connect."+w.name+"-topic.cursors"
			kafka.makeTopicOn(t, c.records, out)
			kafka.makeTopicOn(t, c.cursors, cursors)
			w.configure(servers + "sinks:\n" + strings.Replace(toTopic, ".out", ".far", 1))
			sink := w.run()
			sink.says("ready\n")
			sink.stop()

			var cursor *kgo.Record
			saved := w.followTopic(cursors)
			eventually(t, true, func() any {
				for _, r := range saved() {
					if string(r.Key) == "1/1" {
						cursor = &kgo.Record{Topic: cursors, Key: r.Key, Value: r.Value, Headers: record("", "", "by", "test").Headers}
					}
				}
				return cursor != nil
			})
			asOwner := func() *kgo.Client {
				producer := must.Get(kgo.NewClient(kgo.SeedBrokers(kafka.address), kgo.TransactionalID(owner), kgo.TransactionTimeout(10*time.Minute)))
				t.Cleanup(producer.Close)
				_, _, err := producer.ProducerID(ctx)
				must.Do(t, err)
				return producer
			}
			producer, turn := asOwner(), record("shipment/a", "{}", "by", "test")
			turn.Topic = out
			must.Do(t, producer.BeginTransaction())
			must.Do(t, producer.ProduceSync(ctx, turn, cursor).FirstErr())
			leader := func() any {
				asked := kmsg.NewPtrMetadataRequest()
				asked.Topics = []kmsg.MetadataRequestTopic{{Topic: new(map[int32]string{c.records: out, c.cursors: cursors}[2])}}
				answer, err := asked.RequestWith(ctx, kafka.client.SeedBrokers()[0])
				if err != nil {
					return err
				}
				return answer.Topics[0].Partitions[0].Leader
			}
			_ = second.end(syscall.SIGKILL)
			eventually(t, -1, leader)
			must.Do(t, producer.EndTransaction(ctx, kgo.TryCommit))
			var last kadm.DescribedTransaction
			eventually(t, "CompleteCommit", func() any {
				described, _ := kafka.admin.DescribeTransactions(ctx, owner)
				last = described[owner]
				return last.State
			})
			note := fmt.Sprintf(`{"producer":%d,"epoch":%d,"state":"CompleteCommit"}`, last.ProducerID, last.ProducerEpoch)
			if c.fenced {
				noted := kadm.Offsets{cursors: {0: {Topic: cursors, LeaderEpoch: -1, Metadata: note}}}
				must.Do(t, poll(func() error { return kafka.admin.CommitAllOffsets(ctx, owner, noted) }))
				asOwner()
			}

			sink.start()
			sink.says("looking for open transactions")
			second.start()
			eventually(t, 2, leader)
			sink.says("ready\n")
			for _, topic := range []string{out, cursors} {
				read := w.followTopic(topic)
				eventually(t, 1, func() any {
					return len(slices.DeleteFunc(slices.Clone(read()), func(r *kgo.Record) bool { return header(r, "by") != "test" }))
				})
			}
			eventually(t, note, func() any {
				offsets, _ := kafka.admin.FetchOffsets(ctx, owner)
				return offsets[cursors][0].Metadata
			})
		})
	}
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
