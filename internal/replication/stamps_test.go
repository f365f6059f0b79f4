package replication_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/rig"
)

// outrun leaves all nodes down, the last with the disk of a copy that is ahead of its original in syncs, in terms,
// and by more entries than any log keeps. The copy has not rebooted, and its peers made fewer syncs than the originals.
func (w *world) outrun() {
	first, last := w.Nodes[0], w.Nodes[len(w.Nodes)-1]
	w.set(w.Prefer(first, rig.Shard), 0, []byte("before"))
	var originals []*vfs.MemFS
	for _, n := range w.Nodes {
		n.Crash()
		originals = append(originals, copyOfDisk(n))
	}
	w.each((*rig.Node).Restart)
	for range 3 {
		w.Prefer(first, rig.Shard)
		lead := w.Prefer(last, rig.Shard)
		for range 40 {
			w.set(lead, 0, make([]byte, 1<<10))
		}
	}
	w.sync(last, 1000)
	time.Sleep(time.Second)
	w.each((*rig.Node).Crash)
	moved := last.FS

	for i, n := range w.Nodes {
		n.FS = originals[i]
	}
	w.each((*rig.Node).Restart)
	for _, n := range w.Nodes[:len(w.Nodes)-1] {
		w.set(w.Prefer(n, rig.Shard), 0, []byte("real"))
		w.sync(n, 500)
	}
	time.Sleep(time.Second)
	w.each((*rig.Node).Crash)
	last.FS = moved
}

func (w *world) keepReal(nodes ...*rig.Node) {
	w.t.Helper()
	w.areSound(nodes...)
	for _, n := range nodes {
		if rows := slices.Collect(maps.Values(w.rows(n))); !slices.Equal(rows, []string{"real"}) {
			w.t.Fatalf("%s has %.20q", n.IP, rows)
		}
	}
}

// The copy would win any election. One original refuses it, and two convict it.
func TestCopyThatOutranItsOriginalIsRefused(t *testing.T) {
	for name, arrive := range map[string]func(*rig.Node){
		"in the same boot":         (*rig.Node).Restart,
		"rebooted elsewhere":       (*rig.Node).RebootUnseen,
		"rebooted among originals": (*rig.Node).Reboot,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, three, func(t *testing.T, w *world) {
				a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
				w.outrun()
				a.Restart()
				arrive(c)
				time.Sleep(10 * time.Second)
				if w.keepReal(a); a.Lead(rig.Shard) != nil || c.Lead(rig.Shard) != nil {
					t.Fatal("an original and the copy have elected a leader")
				}
				w.areSound(c)
				b.Restart()
				w.isSetAside(c)
				w.Leader(rig.Shard, a, b)
				time.Sleep(time.Second)
				w.keepReal(a, b)
			})
		})
	}
}

// Two nodes cannot tell which is the copy, so both keep their disks, and wait for an operator.
func TestOnlyPeerRefusesACopyThatOutranItsOriginal(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 2, Replicas: 2}, func(t *testing.T, w *world) {
		w.outrun()
		w.each((*rig.Node).Restart)
		time.Sleep(10 * time.Second)
		w.areSound(w.Nodes...)
		w.keepReal(w.Nodes[0])
		w.each(func(n *rig.Node) { n.Store.Vouch() })
		w.Leader(rig.Shard)
	})
}
