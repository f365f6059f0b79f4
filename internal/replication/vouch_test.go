package replication_test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// copyAll stops every node, copies its disk, and starts it again.
func (w *world) copyAll() (copies []*vfs.MemFS) {
	w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte("in the copies"))
	w.converge(w.Nodes...)
	w.each(func(n *rig.Node) {
		n.Crash()
		copies = append(copies, copyOfDisk(n))
	})
	w.each((*rig.Node).Restart)
	return copies
}

// write commits that many entries on the first node, and lets the others apply and save them.
func (w *world) write(entries int, first ident.Slice, value string) {
	l := w.Prefer(w.Nodes[0], rig.Shard)
	for i := range entries {
		w.set(l, first+ident.Slice(i), []byte(value))
	}
	time.Sleep(2 * time.Second)
	w.each(func(n *rig.Node) {
		if n.Store != nil {
			w.sync(n, 1)
		}
	})
}

// putBack boots the first nodes from the copies, and vouches for each.
func (w *world) putBack(copies []*vfs.MemFS) {
	w.want = map[string]string{string(cellKey(0)): "in the copies"}
	for i, files := range copies {
		n := w.Nodes[i]
		if n.Store != nil {
			n.Crash()
		}
		n.FS = files
	}
	for _, n := range w.Nodes[:len(copies)] {
		n.RebootUnseen()
		n.Store.Vouch()
	}
}

// givesWay checks that a node is set aside, and that the others keep all that was acknowledged since the vouch.
func (w *world) givesWay(newer *rig.Node, others ...*rig.Node) {
	w.t.Helper()
	time.Sleep(4 * time.Second) // too soon for the audit
	if err := newer.Disk.Err(); !errors.Is(err, disk.ErrStale) {
		w.t.Fatalf("the newer disk goes on with %d rows, of which %d were acknowledged: %v", len(w.rows(newer)), len(w.want), err)
	}
	w.areSound(others...)
	w.converge(others...)
}

// Old disks are put back on most nodes while the last is down, and are vouched for. It returns with what they gave up.
func TestBugNewerDiskForksAVouchedMajority(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		for _, givenUp := range []int{1, 5, 50} { // against the five that are written since
			for name, back := range map[string]func(*rig.Node){"restart": (*rig.Node).Restart, "reboot": (*rig.Node).Reboot} {
				t.Run(fmt.Sprintf("%d nodes, %d entries, %s", nodes, givenUp, name), func(t *testing.T) {
					withAndWithoutBackstops(t, rig.Config{Nodes: nodes, Replicas: nodes}, func(t *testing.T, w *world) {
						older, newer := w.Nodes[:nodes-1], w.Nodes[nodes-1]
						copies := w.copyAll()
						w.write(givenUp, 100, "given up")
						newer.Crash()
						w.putBack(copies[:len(older)])
						w.write(5, 1, "since")
						back(newer)
						w.givesWay(newer, older...)
					})
				})
			}
		}
	}
}

func TestNewerDiskGivesWayInOtherStories(t *testing.T) {
	for name, story := range map[string]func(w *world, a, b, newer *rig.Node){
		"it ran on behind a cut": func(w *world, a, b, newer *rig.Node) {
			copies := w.copyAll()
			w.write(5, 100, "given up")
			w.Isolate(newer)
			w.putBack(copies[:2])
			w.write(5, 1, "since")
			w.Net.Heal()
			time.Sleep(2 * time.Second)
			w.givesWay(newer, a, b)
		},
		"the others have restarted since": func(w *world, a, b, newer *rig.Node) {
			copies := w.copyAll()
			w.write(5, 100, "given up")
			newer.Crash()
			w.putBack(copies[:2])
			w.write(5, 1, "since")
			a.Crash()
			b.Crash()
			w.each((*rig.Node).Restart)
			w.givesWay(newer, a, b)
		},
		"one of the others is down": func(w *world, a, b, newer *rig.Node) {
			copies := w.copyAll()
			w.write(50, 100, "given up")
			newer.Crash()
			w.putBack(copies[:2])
			w.write(5, 1, "since")
			b.Crash()
			time.Sleep(5 * time.Second)
			newer.Restart()
			w.givesWay(newer, a)
		},
		"one was vouched for beside one that lagged": func(w *world, a, b, newer *rig.Node) {
			copies := w.copyAll()
			b.Crash()
			w.write(5, 100, "given up")
			newer.Crash()
			w.putBack(copies[:1])
			b.Restart()
			w.write(5, 1, "since")
			newer.Restart()
			w.givesWay(newer, a, b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, three, func(t *testing.T, w *world) { story(w, w.Nodes[0], w.Nodes[1], w.Nodes[2]) })
		})
	}
}

// The leader can no longer compare, and need not.
func TestSnapshotReplacesWhatWasGivenUp(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 1 << 10 }}
	inWorld(t, config, func(t *testing.T, w *world) {
		newer := w.Nodes[2]
		copies := w.copyAll()
		w.write(5, 1000, "given up")
		newer.Crash()
		w.putBack(copies[:2])
		w.write(100, 1, "since")
		newer.Restart()
		w.converge(w.Nodes...)
		w.areSound(w.Nodes...)
	})
}

// Nothing has been given up until the old disks have gone on by themselves.
func TestNewerDiskIsKeptIfNobodyWentOnWithoutIt(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		copies := w.copyAll()
		w.write(5, 100, "kept")
		kept := maps.Clone(w.want)
		w.each((*rig.Node).Crash)
		w.putBack(copies[:1])
		w.want = kept
		time.Sleep(5 * time.Second)
		w.Nodes[1].Restart()
		w.Nodes[2].Restart()
		w.goesOn()
	})
}

// The shard splits in the history that is given up, and again after the vouch. The lower half's log is soon
// truncated, so a snapshot mends that on the node that returns, and only the upper half can tell.
func TestBugSplitAfterAVouchForks(t *testing.T) {
	const upper, at = rig.Shard + 1, ident.Slice(2000)
	for name, afterSplit := range map[string]int{"written to": 3, "just born": 0} {
		t.Run(name, func(t *testing.T) {
			config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 2 << 10 }}
			inWorld(t, config, func(t *testing.T, w *world) {
				first, newer := w.Nodes[0], w.Nodes[2]
				copies := w.copyAll()
				w.write(1, at+100, "given up")
				w.Must(w.Prefer(first, rig.Shard).Split(t.Context(), at, upper))
				if afterSplit == 0 { // it applies the split, and hears nothing of the upper half
					w.Await("the split", func() bool { return len(newer.Store.Replicas()) == len(first.Store.Replicas()) })
					w.Isolate(newer)
				}
				for i := range afterSplit {
					w.set(w.Prefer(first, upper), at+200+ident.Slice(i), []byte("given up"))
				}
				w.write(0, 0, "")
				newer.Crash()
				w.Net.Heal()

				w.putBack(copies[:2])
				w.write(1, at+1, "since")
				w.Must(w.Prefer(first, rig.Shard).Split(t.Context(), at, upper))
				for i := range 3 {
					w.set(w.Prefer(first, upper), at+2+ident.Slice(i), []byte("since"))
				}
				w.write(200, 1, "since")
				newer.Restart()
				w.givesWay(newer, w.Nodes[:2]...)
				if err := newer.Disk.Err(); strings.Contains(err.Error(), "in some other way") {
					t.Errorf("only the logs' sums showed it, and not the vouch: %v", err)
				}
			})
		})
	}
}

// All nodes are vouched for, and are copied with their memory afterwards. The vouch must not let such a copy in.
func TestBugVouchExcusesLaterCopies(t *testing.T) {
	withAndWithoutBackstops(t, three, func(t *testing.T, w *world) {
		var memories []func(*replication.Store)
		w.each(func(n *rig.Node) {
			n.Store.Vouch()
			memories = append(memories, n.Store.CopyVouch())
		})
		w.outrun()
		for i, n := range w.Nodes {
			n.Restart()
			memories[i](n.Store)
		}
		w.isSetAside(w.Nodes[2])
		time.Sleep(10 * time.Second)
		w.keepReal(w.Nodes[:2]...)
	})
}
