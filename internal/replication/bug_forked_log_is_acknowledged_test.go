package replication_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/rig"
)

// forkedWithoutALeap gives two histories whose terms differ by less than a vouch's leap. The last node has one, and is down.
func (w *world) forkedWithoutALeap(givenUp int) {
	putBack := func(copies []*vfs.MemFS) {
		w.want = map[string]string{string(cellKey(0)): "in the copies"}
		w.each((*rig.Node).Crash)
		for i, files := range copies {
			w.Nodes[i].FS = files
			w.Nodes[i].RebootVouched()
		}
	}
	older, newer := w.copyAll(), w.copyAll()
	putBack(newer)
	w.write(givenUp, 100, "given up")
	putBack(older[:2])
	w.write(5, 1, "since")
}

// The follower and its leader used to send each other the same append and the same rejection for ever.
func TestBugForkedLogIsAcknowledged(t *testing.T) {
	for _, givenUp := range []int{1, 5, 50} {
		t.Run(fmt.Sprint(givenUp), func(t *testing.T) {
			inWorld(t, three, func(t *testing.T, w *world) {
				w.forkedWithoutALeap(givenUp)
				w.Nodes[2].Restart()
				w.givesWay(w.Nodes[2], w.Nodes[:2]...)
			})
		})
	}
}

// The forked replica has committed further than the leader's log goes. Its acknowledgement of that is no copy of a new entry.
func TestForkedLogCommitsNothing(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		w.forkedWithoutALeap(50)
		l := w.Prefer(w.Nodes[0], rig.Shard)
		w.Nodes[1].Crash()
		committed := make(chan error, 1)
		l.Propose(append(cellKey(9), "on one disk"...), func(_ any, err error) { committed <- err })
		w.Nodes[2].Restart()
		if err := <-committed; err == nil {
			t.Error("an entry is committed that only the leader has")
		}
	})
}
