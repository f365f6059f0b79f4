package replication_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memdisk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// cells is a machine with one value for each slice. An empty value deletes it.
// The values lie in the sorted runs, as actors' states do, or else in Pebble, as timers and collections do.
type cells struct{ inPebble bool }

func (c cells) key(s ident.Slice) []byte {
	kind := byte(disk.KindHead)
	if c.inPebble {
		kind = disk.KindReceived + 1
	}
	return binary.BigEndian.AppendUint16([]byte{kind}, uint16(s))
}

var cellKey = cells{}.key

func (c cells) Spans(d replication.Descriptor) []replication.Span {
	return []replication.Span{{Start: c.key(d.Range.Start), End: c.key(d.Range.End)}}
}

func (cells) Apply(tx *replication.Tx, command []byte) (any, error) {
	if len(command) == 3 {
		tx.Write.Delete(command)
		return nil, nil
	}
	tx.Write.Set(command[:3], command[3:])
	return nil, nil
}

// world is a rig, and what its nodes should hold.
type world struct {
	*rig.Rig
	t     *testing.T
	want  map[string]string
	cells cells
}

func inWorld(t *testing.T, c rig.Config, test func(*testing.T, *world)) {
	inWorldOf(t, cells{}, c, test)
}

// inBothStores is for a story that turns on how rows are merged or staged.
func inBothStores(t *testing.T, c rig.Config, test func(*testing.T, *world)) {
	t.Parallel()
	t.Run("runs", func(t *testing.T) { inWorld(t, c, test) })
	t.Run("Pebble", func(t *testing.T) { inWorldOf(t, cells{inPebble: true}, c, test) })
}

func inWorldOf(t *testing.T, machine cells, c rig.Config, test func(*testing.T, *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c.Machine = machine
		test(t, &world{rig.New(t, c), t, map[string]string{}, machine})
	})
}

var three = rig.Config{Nodes: 3, Replicas: 3}

func (w *world) set(l *replication.Lead, s ident.Slice, value []byte) {
	w.t.Helper()
	_, err := l.Commit(w.t.Context(), append(w.cells.key(s), value...))
	w.Must(err)
	if w.want[string(w.cells.key(s))] = string(value); len(value) == 0 {
		delete(w.want, string(w.cells.key(s)))
	}
}

// fill writes n cells that do not compress.
func (w *world) fill(l *replication.Lead, n, size int) {
	w.t.Helper()
	source := rand.NewChaCha8([32]byte{byte(len(w.want))})
	for i := range n {
		value := make([]byte, size)
		_, _ = source.Read(value)
		w.set(l, ident.Slice(i*(ident.Slices/n)), value)
	}
}

func (w *world) rows(n *rig.Node) map[string]string {
	it, err := n.Disk.DB.NewIter(disk.Span{Start: []byte{disk.KindJournal}})
	w.Must(err)
	rows := map[string]string{}
	for it.First(); it.Valid(); it.Next() {
		value, err := it.Value()
		w.Must(err)
		rows[string(it.Key())] = string(value)
	}
	w.Must(it.Close())
	return rows
}

func (w *world) converge(nodes ...*rig.Node) {
	w.t.Helper()
	for _, n := range nodes {
		w.Await(n.IP+" to hold every committed write", func() bool { return maps.Equal(w.rows(n), w.want) })
	}
}

func (w *world) reshape(target ...*rig.Node) {
	w.t.Helper()
	w.Await("the shard to move", func() bool {
		_, l := w.Leader(rig.Shard)
		return l.Reshape(rig.IDs(target...))
	})
}

func snapshots(n *rig.Node) float64 {
	return n.Metric("keelhaul_replication_snapshots_installed_total")
}

func TestCommittedWritesSurviveLossOfAllPower(t *testing.T) {
	for name, n := range map[string]int{"one": 1, "three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			inBothStores(t, rig.Config{Nodes: n, Replicas: n}, func(t *testing.T, w *world) {
				for round := range 3 {
					_, l := w.Leader(rig.Shard)
					w.fill(l, 10+round, 10)
					for _, n := range w.Nodes {
						n.Crash()
					}
					for _, n := range w.Nodes {
						n.Restart()
					}
					w.converge(w.Nodes...)
				}
			})
		})
	}
}

func TestChosenNodeThatLacksTheLastEntryLeadsOnlyAfterCatchingUp(t *testing.T) {
	inBothStores(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(a, rig.Shard)
		w.Isolate(b)
		w.set(l, 1, []byte("on a and c only"))
		a.Crash()
		w.Net.Heal()
		w.Prefer(b, rig.Shard)
		w.converge(b, c)
		if c.Metric("keelhaul_replication_leads_total") == 0 {
			t.Error("c, which alone could win, never led")
		}
	})
}

func TestCutOffLeaderNeitherCommitsNorReads(t *testing.T) {
	inBothStores(t, three, func(t *testing.T, w *world) {
		old := w.Prefer(w.Nodes[0], rig.Shard)
		w.Isolate(w.Nodes[0])
		outcomes := make(chan error, 2)
		old.Propose(append(w.cells.key(1), "lost"...), func(_ any, err error) { outcomes <- err })
		go func() { outcomes <- old.Barrier(t.Context()) }()

		_, l := w.Leader(rig.Shard, w.Nodes[1:]...)
		w.set(l, 2, []byte("kept"))
		for range 2 {
			if err := <-outcomes; !errors.Is(err, replication.ErrLeadOver) {
				t.Errorf("the old leader got %v", err)
			}
		}
		w.Net.Heal()
		w.converge(w.Nodes...)
		if again := w.Prefer(w.Nodes[0], rig.Shard); again == old || !old.Over() {
			t.Error("the old Lead came back to life")
		}
	})
}

func TestRestartCostsNoSnapshot(t *testing.T) {
	inBothStores(t, three, func(t *testing.T, w *world) {
		a := w.Nodes[0]
		w.fill(w.Prefer(a, rig.Shard), 8, 64<<10)
		a.Crash() // so the log must have been kept by one who was a follower
		_, l := w.Leader(rig.Shard)
		w.fill(l, 32, 64<<10)
		time.Sleep(20 * time.Second)
		a.Restart()
		w.converge(a)
		if snapshots(a) != 0 {
			t.Error("the shard was copied again")
		}
	})
}

func TestSnapshotReplacesWhatALaggingReplicaHad(t *testing.T) {
	// After a crash the snapshot meets a replica fresh from its disk; after a cut, one
	// that still has its old log in memory.
	absences := map[string]func(w *world, late *rig.Node) (end func()){
		"crash": func(_ *world, late *rig.Node) func() {
			late.Crash()
			return late.Restart
		},
		"cut": func(w *world, late *rig.Node) func() {
			w.Isolate(late)
			return w.Net.Heal
		},
	}
	for name, size := range map[string]int{"batch": 1 << 10, "tables": 128 << 10} {
		for absence, begin := range absences {
			t.Run(name+" after a "+absence, func(t *testing.T) {
				config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 4 << 10 }}
				inBothStores(t, config, func(t *testing.T, w *world) {
					l, late := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
					w.set(l, 7, []byte("deleted meanwhile"))
					w.converge(late)
					end := begin(w, late)
					// TCP delivers after the heal what it had taken, so write more than that.
					for written := 0; written < 1<<20; written += 32 * size {
						w.fill(l, 32, size)
					}
					w.set(l, 7, nil)
					time.Sleep(2 * time.Second)
					end()
					w.converge(late)
					if snapshots(late) == 0 {
						t.Fatal("the log was not truncated")
					}
					late.Crash()
					late.Restart()
					w.set(w.Prefer(late, rig.Shard), 9, []byte("after"))
					w.converge(w.Nodes...)
				})
			})
		}
	}
}

func TestShardMovesAwayAndBack(t *testing.T) {
	inBothStores(t, rig.Config{Nodes: 6, Replicas: 3}, func(t *testing.T, w *world) {
		here, there := w.Nodes[:3], w.Nodes[3:]
		w.fill(w.Prefer(here[0], rig.Shard), 16, 100)
		w.reshape(there...)
		_, l := w.Leader(rig.Shard)
		w.set(l, 1, []byte("there"))
		w.converge(there...)

		w.Must(there[0].Store.Drop(rig.Shard, l.Descriptor().Range, 2)) // old news
		w.Must(here[0].Store.Drop(rig.Shard, l.Descriptor().Range, l.Descriptor().Generation))
		if len(w.rows(here[0])) != 0 || len(here[0].Store.Replicas()) != 0 || len(there[0].Store.Replicas()) != 1 {
			t.Fatal("Drop kept an old replica, or took a current one")
		}
		w.reshape(here...) // two of which never learned that they had left
		w.converge(here...)
	})
}

func TestDeadReplicaIsReplacedThoughTheLeaderChangesHalfway(t *testing.T) {
	inBothStores(t, rig.Config{Nodes: 4, Replicas: 3}, func(t *testing.T, w *world) {
		a, b, dead, spare := w.Nodes[0], w.Nodes[1], w.Nodes[2], w.Nodes[3]
		l := w.Prefer(a, rig.Shard)
		w.fill(l, 16, 100)
		dead.Crash()
		l.Reshape(rig.IDs(a, b, spare))
		a.Crash()
		a.Restart()
		w.reshape(a, b, spare)
		a.Crash()
		_, l = w.Leader(rig.Shard)
		w.set(l, 1, []byte("on b and the spare"))
		w.converge(b, spare)
	})
}

func TestSplit(t *testing.T) {
	const right, middle = 2, ident.Slices / 2
	for name, logBytes := range map[string]int{"replayed": 0, "missed": 1 << 10} {
		t.Run(name, func(t *testing.T) {
			config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = logBytes }}
			inBothStores(t, config, func(t *testing.T, w *world) {
				whole, late := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
				w.fill(whole, 8, 1<<10)
				w.converge(late)
				late.Crash()
				w.Must(whole.Split(t.Context(), middle, right))
				if !whole.Over() {
					t.Error("the Lead outlived its range")
				}
				_, lower := w.Leader(rig.Shard)
				_, upper := w.Leader(right)
				if r := upper.Descriptor().Range; r != (ident.Range{Start: middle, End: ident.Slices}) {
					t.Fatalf("the upper half covers %v", r)
				}
				w.set(lower, 1, bytes.Repeat([]byte("l"), 4<<10))
				w.set(upper, middle, nil)
				time.Sleep(2 * time.Second)
				late.Restart()
				w.converge(w.Nodes...)
				w.Await("both halves", func() bool { return len(late.Store.Replicas()) == 2 })
			})
		})
	}
}

// Four logs together take a fifth more than there is room for.
func TestAbsenceCostsOnlyTheCopiesForWhichThereIsNoRoom(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 1 << 20 }}
	inWorld(t, config, func(t *testing.T, w *world) {
		const quarter = ident.Slices / 4
		w.fill(w.Prefer(w.Nodes[0], rig.Shard), 512, 32<<10) // so that each log is far smaller than its shard
		var leads []*replication.Lead
		for i := range ident.Shard(4) {
			if i < 3 {
				w.Must(w.Prefer(w.Nodes[0], rig.Shard+i).Split(t.Context(), ident.Slice(i+1)*quarter, rig.Shard+i+1))
			}
			leads = append(leads, w.Prefer(w.Nodes[0], rig.Shard+i))
		}
		time.Sleep(time.Minute)
		absent := w.Nodes[2]
		absent.Crash()
		for range 30 {
			for i, l := range leads {
				w.set(l, ident.Slice(i)*quarter, make([]byte, 10<<10))
			}
			time.Sleep(100 * time.Millisecond)
		}
		absent.Restart()
		w.converge(absent)
		if n := snapshots(absent); n != 1 {
			t.Errorf("it needed %.0f copies", n)
		}
	})
}

func TestRecoverKeepsWhatTheSurvivorHas(t *testing.T) {
	inBothStores(t, rig.Config{Nodes: 5, Replicas: 3}, func(t *testing.T, w *world) {
		survivor := w.Nodes[2]
		w.fill(w.Prefer(w.Nodes[0], rig.Shard), 8, 100)
		w.converge(survivor)
		w.Nodes[0].Crash()
		w.Nodes[1].Crash()
		time.Sleep(time.Minute)
		if survivor.Lead(rig.Shard) != nil {
			t.Fatal("a minority went on by itself")
		}
		w.Must(survivor.Store.Recover(rig.Shard, ident.Range{End: ident.Slices}, 10, 1))
		w.reshape(w.Nodes[2:]...)
		w.converge(w.Nodes[2:]...)
	})
}

// The survivor led when it was cut off, so its last entry is in its log and nowhere else.
func TestRecoverFromARemnantKeepsTheUnappliedEntries(t *testing.T) {
	inBothStores(t, three, func(t *testing.T, w *world) {
		const middle, upper = ident.Slices / 2, rig.Shard + 1
		survivor := w.Nodes[0]
		l := w.Prefer(survivor, rig.Shard)
		w.set(l, middle, []byte("applied"))
		w.Isolate(survivor)
		if _, err := l.Commit(t.Context(), append(w.cells.key(middle+1), "unapplied"...)); err == nil {
			t.Fatal("a minority committed")
		}
		w.want[string(w.cells.key(middle+1))] = "unapplied"

		w.Must(survivor.Store.Drop(rig.Shard, ident.Range{End: middle}, 10))
		survivor.Crash()
		survivor.Restart()
		w.Must(survivor.Store.Recover(upper, ident.Range{Start: middle, End: ident.Slices}, 10, 1))
		w.converge(survivor)
		if left, err := survivor.Store.Remnants(); len(left) > 0 || err != nil {
			t.Errorf("remnants are left: %+v, %v", left, err)
		}
	})
}

func TestOldDiskIsCaughtByItsLeader(t *testing.T) {
	inBothStores(t, three, func(t *testing.T, w *world) {
		l, n := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		old := memdisk.CrashClone(n.FS, vfs.CrashCloneCfg{})
		w.fill(l, 4, 10)
		w.converge(n)
		n.Crash()
		n.FS = old
		n.Restart()
		w.Await("the disk to be condemned", func() bool { return errors.Is(n.Disk.Err(), disk.ErrStale) })
	})
}

func TestDivergedReplicaTakesItselfOut(t *testing.T) {
	inBothStores(t, three, func(t *testing.T, w *world) {
		w.fill(w.Prefer(w.Nodes[0], rig.Shard), 80, 64<<10) // more than one check covers
		time.Sleep(time.Minute)
		if w.Nodes[0].Metric("keelhaul_replication_checksums_compared_total") == 0 {
			t.Fatal("nothing was compared")
		}
		bad := w.Nodes[1]
		b := bad.Disk.DB.NewBatch()
		b.Set(w.cells.key(ident.Slices-1), []byte("stray"))
		w.Must(errors.Join(bad.Disk.Sync(b), b.Close()))
		w.Await("the disk to be condemned", func() bool { return errors.Is(bad.Disk.Err(), disk.ErrCorrupt) })
		if slices.ContainsFunc(w.Nodes, func(n *rig.Node) bool { return n != bad && n.Disk.Err() != nil }) {
			t.Error("a sound replica was condemned")
		}
	})
}

func TestBarrierGivesUpWithItsCaller(t *testing.T) {
	inBothStores(t, three, func(t *testing.T, w *world) {
		l := w.Prefer(w.Nodes[0], rig.Shard)
		w.Must(l.Barrier(t.Context()))
		w.Isolate(w.Nodes[0])
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		if err := l.Barrier(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}

// The sleeper is a voter of the upper half, but loses the lower half, from which it
// would have made that replica. The two that are left must still elect a leader.
func TestVoterThatMissedASplitCanStillVote(t *testing.T) {
	inBothStores(t, three, func(t *testing.T, w *world) {
		const upper, middle = rig.Shard + 1, ident.Slices / 2
		first, second, sleeper := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(first, rig.Shard)
		w.Isolate(sleeper)
		w.Must(l.Split(t.Context(), middle, upper))
		w.set(w.Prefer(first, upper), middle, []byte("kept"))
		w.reshape(first, second)
		w.Must(sleeper.Store.Drop(rig.Shard, ident.Range{End: middle}, w.Prefer(first, rig.Shard).Descriptor().Generation))

		first.Crash()
		w.Net.Heal()
		_, l = w.Leader(upper, second, sleeper)
		w.set(l, middle+1, []byte("new"))
		w.converge(second, sleeper)
	})
}
