//go:build openbugs

package test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugDeletedLetterIsWrittenAgain(t *testing.T) {
	w := newWorld(t)
	w.configure(twoTolls)
	w.run()
	w.produce(record("k", "{}", "in", "north", "out", "south"))
	letters := w.settled(1, "in", "out")
	w.keelhaul("send", "gate/north", "open", "{}")
	w.keelhaul("send", "gate/south", "open", "{}")
	w.produce(withoutID(letters[0]))
	w.settled(2, "in", "out")
	ends := func() kadm.Offsets {
		return must.Get(w.kafka.admin.ListEndOffsets(t.Context(), w.topic("dead"))).Offsets()
	}
	before := ends()
	must.Get(w.kafka.admin.DeleteRecords(t.Context(), before))
	w.produce(withoutID(letters[1]))
	w.wantCommitted(3)
	ends().Each(func(end kadm.Offset) {
		if end.At > before[end.Topic][end.Partition].At {
			t.Error("a record that has counted in this source is a dead letter again")
		}
	})
}
