package test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestTopicThatGrowsStopsTheSinkAndIsEmptiedInEachPartition(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toTopic)
	c, out := w.run(), w.follow("out")
	kept := func() any {
		live := map[string]bool{}
		for _, r := range out() {
			at := fmt.Sprint(r.Partition, r.Key)
			if delete(live, at); r.Value != nil {
				live[at] = true
			}
		}
		return len(live)
	}
	for i := range 10 {
		w.pay(fmt.Sprint(i), 1)
	}
	eventually(t, 10, kept)
	must.Get(w.kafka.admin.CreatePartitions(t.Context(), 3, w.topic("out")))
	c.says("from 4 partitions to 7", "refill FILE $NAME-topic")
	c.stop()
	w.command(0, "is empty", "refill", w.name+"-topic")
	eventually(t, 0, kept)
	c.start()
	c.says("ready\n")
}

func TestTopicThatIsMadeAgainUnderAnIdleSinkGetsACopy(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toTopic)
	w.pay("a", 1)
	c := w.run()
	c.says("ready\n")
	c.stop()
	c.start()
	c.says("ready\n")
	w.makeTopic("out", nil)
	w.pay("b", 1)
	out := w.follow("out")
	eventually(t, "map[shipment/a:true shipment/b:true]", func() any {
		keys := map[string]bool{}
		for _, r := range out() {
			keys[string(r.Key)] = true
		}
		return keys
	})
}
