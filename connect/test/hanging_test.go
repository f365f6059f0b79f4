package test

import (
	"cmp"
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
		cutShort         bool  // its mending is
		fewReplicas      bool  // are in sync when its leader is back
	}{
		"its records hang":              {2, 1, false, false, false},
		"its cursor hangs":              {1, 2, false, false, false},
		"the coordinator has forgotten": {2, 1, true, false, false},
		"its mending is aborted":        {2, 1, false, true, false},
		"it has too few replicas":       {2, 1, false, false, true},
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
			if c.fewReplicas {
				_ = kafka.addBroker(t).end(syscall.SIGKILL)
				eventually(t, 2, func() any { return len(must.Get(kafka.admin.ListBrokers(ctx))) })
			}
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
			if c.cutShort {
				second.start()
				eventually(t, 2, leader)
				w.abortNextTransaction(sink, owner, out, cursors)
				sink.says("has lost the end of a transaction", "refill FILE $NAME-topic")
				sink.stop()
				w.command(0, "", "refill", w.name+"-topic")
				for range 2 { // the second time with a cursor
					sink.start()
					sink.says("ready\n")
					sink.stop()
				}
				return
			}

			if c.fewReplicas {
				second.start()
				eventually(t, 2, leader)
				needsReplicas := func(n string) {
					must.Get(kafka.admin.AlterTopicConfigs(ctx, []kadm.AlterConfig{{Name: "min.insync.replicas", Value: &n}}, out))
				}
				needsReplicas("2")
				must.Do(t, must.Get(kafka.admin.AlterPartitionAssignments(ctx, kadm.AlterPartitionAssignmentsReq{out: {0: {2, 3}}})).Error())
				for _, id := range []int{1, 2} {
					eventually(t, 2, func() any { return len(kafka.partitionsAt(t, id, out)[0].Replicas) })
				}
				sink.start()
				sink.says("too few replicas in sync")
				needsReplicas("1")
			} else {
				sink.start()
				sink.says("looking for open transactions")
				second.start()
				eventually(t, 2, leader)
			}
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
