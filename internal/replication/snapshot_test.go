package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The log that gathers during a snapshot is kept for as long as the receiver gains on it, even if it is
// more than the replica's share of LogBytes. Otherwise a large shard that is busy would be sent again and again.
//
// The story is scaled down: 64 MiB of rows and a share of 2 MiB. A node with 41 replicas has 50 MiB.
func TestBugCopyNeverCatchesUp(t *testing.T) {
	for name, logBytes := range map[string]int{"control, with room for the whole log": 0, "with a share of 2 MiB": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			config := rig.Config{Nodes: 3, Replicas: 2, Tune: func(c *replication.Config) { c.LogBytes = logBytes }}
			inWorld(t, config, func(t *testing.T, w *world) {
				leader, newcomer := w.Nodes[0], w.Nodes[2]
				l := w.Prefer(leader, rig.Shard)
				w.fill(l, 512, 128<<10)
				// A copy goes at about 1 MB a second, and 0.2 MB are written in that time.
				w.Net.Degrade([]string{leader.IP}, []string{newcomer.IP}, memnet.Conditions{Delay: 260 * time.Millisecond})

				began := time.Now()
				for i := 0; !l.Reshape(rig.IDs(w.Nodes...)); i++ {
					if time.Since(began) > 10*time.Minute {
						t.Fatalf("after 10 minutes the newcomer has installed %.0f snapshots, and still does not vote", snapshots(newcomer))
					}
					w.set(l, ident.Slice(1+i%16), make([]byte, 20<<10))
					time.Sleep(100 * time.Millisecond)
				}
				if n := snapshots(newcomer); n != 1 {
					t.Errorf("the shard was copied %.0f times", n)
				}
				t.Logf("it votes after %v and %.0f snapshots", time.Since(began).Round(time.Second), snapshots(newcomer))
			})
		})
	}
}

// The same load comes in bursts, and the receiver needs over 10 s to make up for each. On the whole it gains.
func TestCopyCatchesUpThroughBursts(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 2, Tune: func(c *replication.Config) { c.LogBytes = 2 << 20 }}
	inWorld(t, config, func(t *testing.T, w *world) {
		leader, newcomer := w.Nodes[0], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		w.fill(l, 512, 128<<10)
		w.Net.Degrade([]string{leader.IP}, []string{newcomer.IP}, memnet.Conditions{Delay: 260 * time.Millisecond})

		began := time.Now()
		for i := 0; !l.Reshape(rig.IDs(w.Nodes...)); i++ {
			if n := snapshots(newcomer); n > 1 || time.Since(began) > 10*time.Minute {
				t.Fatalf("after %v the newcomer has installed %.0f snapshots, and still does not vote", time.Since(began), n)
			}
			for k := 0; i%250 == 0 && k < 130; k++ {
				w.set(l, ident.Slice(1+k%16), make([]byte, 100<<10))
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// A node installs one snapshot at a time. To stop the old replica it must wait for that one's syncs, and for no others.
func TestBugInstallWaitsForOtherShards(t *testing.T) {
	inBothStores(t, three, func(t *testing.T, w *world) {
		leads, slow := w.divide(2), w.Nodes[2]
		slow.DelaySyncs(time.Second)
		defer slow.DelaySyncs(0)
		w.set(leads[0], 0, []byte("unsynced"))
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		if w.Must(slow.Store.Reopen(rig.Shard + 1)); time.Since(began) > 0 {
			t.Errorf("an idle replica took %v to stop", time.Since(began))
		}
		if w.Must(slow.Store.Reopen(rig.Shard)); time.Since(began) < 500*time.Millisecond {
			t.Error("a replica was opened again before its entry was synced")
		}
	})
}

// The newcomer keeps pace, but trails by more than the log's limit, and by more than it did just after its snapshot.
func TestBugSlowDiskGetsItsSnapshotAgain(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 2, Tune: func(c *replication.Config) { c.LogBytes = 4 << 10 }}, func(t *testing.T, w *world) {
		slow := w.Nodes[2]
		w.fill(w.Prefer(w.Nodes[0], rig.Shard), 10, 1<<10)
		slow.DelaySyncs(6 * time.Second)
		defer slow.DelaySyncs(0)
		for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(200 * time.Millisecond) {
			_, l := w.Leader(rig.Shard)
			if l.Reshape(rig.IDs(w.Nodes...)) {
				break
			}
			_, _ = l.Commit(t.Context(), append(cellKey(1), make([]byte, 200)...)) // the lead may end
		}
		if installed := slow.Metric("keelhaul_replication_snapshots_installed_total"); installed > 1 {
			t.Errorf("the newcomer has installed %.0f snapshots", installed)
		}
	})
}

// The newcomer takes longer to install a snapshot than its sender waits for a silent receiver.
func TestSenderWaitsForASlowInstall(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 2, Tune: func(c *replication.Config) { c.LogBytes = 4 << 10 }}, func(t *testing.T, w *world) {
		slow := w.Nodes[2]
		w.fill(w.Prefer(w.Nodes[0], rig.Shard), 10, 1<<10)
		slow.DelaySyncs(25 * time.Second)
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(200 * time.Millisecond) {
			if time.Since(began) > time.Second {
				slow.DelaySyncs(0) // for all but the sync that is under way
			}
			_, l := w.Leader(rig.Shard)
			if l.Reshape(rig.IDs(w.Nodes...)) {
				break
			}
			_, _ = l.Commit(t.Context(), append(cellKey(1), make([]byte, 200)...)) // the lead may end
		}
		if installed := slow.Metric("keelhaul_replication_snapshots_installed_total"); installed != 1 {
			t.Errorf("the newcomer has installed %.0f snapshots", installed)
		}
	})
}

// The newcomer writes a table in the middle of the snapshot, and reads nothing for longer than a frame may take.
func TestBugLargeShardIsNeverRebuiltOnASlowDisk(t *testing.T) {
	inBothStores(t, rig.Config{Nodes: 3, Replicas: 2}, func(t *testing.T, w *world) {
		slow := w.Nodes[2]
		w.fill(w.Prefer(w.Nodes[0], rig.Shard), 48, 128<<10)
		slow.DelayStaging(12 * time.Second)
		for began := time.Now(); slow.Metric("keelhaul_replication_snapshots_installed_total") == 0; time.Sleep(time.Second) {
			if time.Since(began) > 3*time.Minute {
				t.Fatal("the newcomer has installed no snapshot")
			}
			_, l := w.Leader(rig.Shard)
			l.Reshape(rig.IDs(w.Nodes...))
		}
	})
}

// One node leads nine shards. Eight are being copied to a disk that takes a minute for each sync. The ninth goes to a sound one.
func TestBugSlowReceiverStopsOtherRepairs(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 1, Tune: func(c *replication.Config) { c.Memory = 8 << 20 }}, func(t *testing.T, w *world) {
		sender, slow, sound, leads := w.Nodes[0], w.Nodes[1], w.Nodes[2], w.divide(9)
		for i, l := range leads {
			w.set(l, ident.Slice(i), make([]byte, 1<<20))
		}
		slow.DelaySyncs(time.Minute)
		defer slow.DelaySyncs(0)
		for _, l := range leads[1:] {
			l.Reshape(rig.IDs(sender, slow))
		}
		time.Sleep(5 * time.Second)
		for began := time.Now(); !leads[0].Reshape(rig.IDs(sender, sound)); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Fatal("the sound node waits for the slow one's snapshots")
			}
		}
	})
}

// A node that is back counts as behind until no replica is in doubt. But to install a snapshot opens
// the replica anew, without its doubt, although it still lacks all that was committed during the copy.
// So `keelhaul status` counts no shard as under-replicated, which tells the operator to take the next
// node away, and a graceful stop no longer waits for the replica. The shard then stands still.
func TestBugSnapshotEndsDoubt(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 16 << 20 }}
	inWorld(t, config, func(t *testing.T, w *world) {
		leader, next, returner := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		w.Isolate(returner)
		w.fill(l, 256, 128<<10)
		time.Sleep(5 * time.Second)

		w.Net.Heal()
		// A copy goes at about 0.5 MB a second, and 0.2 MB are written in that time.
		w.Net.Degrade([]string{leader.IP}, []string{returner.IP}, memnet.Conditions{Delay: 500 * time.Millisecond})
		returner.Store.Doubt()
		for i, began := 0, time.Now(); !returner.Store.CaughtUp() || len(returner.Store.Replicas()) == 0; i++ {
			if time.Since(began) > 10*time.Minute {
				t.Fatal("it never caught up")
			}
			w.set(l, ident.Slice(1+i%16), make([]byte, 20<<10))
			time.Sleep(100 * time.Millisecond)
		}
		lacks := leader.Store.Replicas()[0].Commit - returner.Store.Replicas()[0].LastIndex

		next.Crash()
		began := time.Now()
		w.Await("a write", func() bool {
			_, l = w.Leader(rig.Shard, leader, returner)
			_, err := l.Commit(t.Context(), append(cellKey(1), 'x'))
			return err == nil
		})
		if lacks > 100 { // ten seconds' worth
			t.Errorf("it said that it had caught up, and lacked %d entries; with the next node down, a write took %v", lacks, time.Since(began).Round(time.Second))
		}
	})
}

// A node that missed a split may get the lower half by a snapshot. It is then a voter of the
// upper half with no replica of it, and so had none that could be in doubt.
func TestBugMissingHalfCountsAsWhole(t *testing.T) {
	const right, middle = 2, ident.Slices / 2
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
		c.LogBytes, c.Listed = 1<<10, func() []ident.Shard { return []ident.Shard{rig.Shard, right} }
	}}
	inWorld(t, config, func(t *testing.T, w *world) {
		whole, late := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		late.Crash()
		w.Must(whole.Split(t.Context(), middle, right))
		_, lower := w.Leader(rig.Shard)
		_, upper := w.Leader(right)
		w.set(lower, 1, make([]byte, 4<<10))
		for i := range ident.Slice(64) {
			w.set(upper, middle+i, make([]byte, 128<<10))
		}
		time.Sleep(2 * time.Second)

		w.Net.Degrade([]string{w.Nodes[0].IP, w.Nodes[1].IP}, []string{late.IP}, memnet.Conditions{Delay: 300 * time.Millisecond})
		late.Restart()
		late.Store.Doubt()
		lagged := false
		for began := time.Now(); !late.Store.CaughtUp(); time.Sleep(100 * time.Millisecond) {
			lagged = lagged || late.Store.Lagging()
			if time.Since(began) > 10*time.Minute {
				t.Fatal("it never caught up")
			}
		}
		if held := len(late.Store.Replicas()); held != 2 || !lagged {
			t.Errorf("it said that it had caught up, with %d of 2 replicas; that it lagged meanwhile: %v", held, lagged)
		}
	})
}

// A large snapshot of a split's lower half makes the upper half's rows a remnant. The row that says so must be as durable
// as the snapshot, or a forced recovery of the upper half would start empty beside its rows.
func TestBugRemnantLostInPowerCut(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 4 << 10 }}
	inBothStores(t, config, func(t *testing.T, w *world) {
		const middle, upper = ident.Slices / 2, rig.Shard + 1
		first, sleeper := w.Nodes[0], w.Nodes[2]
		l := w.Prefer(first, rig.Shard)
		w.set(l, middle, []byte("kept"))
		w.converge(sleeper)
		time.Sleep(time.Second)
		w.set(l, 0, []byte("syncs what was applied"))
		time.Sleep(time.Second)
		sleeper.Crash()

		w.Must(l.Split(t.Context(), middle, upper))
		l = w.Prefer(first, rig.Shard)
		for i := range 32 {
			w.set(l, ident.Slice(i), make([]byte, 128<<10))
		}
		time.Sleep(2 * time.Second)
		for _, n := range w.Nodes[:2] { // the upper half loses its other replicas
			w.Must(n.Store.Drop(upper, ident.Range{Start: middle, End: ident.Slices}, 10))
		}

		sleeper.Restart()
		sleeper.DelaySyncs(20 * time.Millisecond)
		for began := time.Now(); ; time.Sleep(time.Millisecond) {
			if remnants, _ := sleeper.Store.Remnants(); len(remnants) > 0 {
				break // written, and not yet synced
			} else if time.Since(began) > time.Minute {
				t.Fatal("the story failed: no snapshot came")
			}
		}
		sleeper.Crash()
		sleeper.DelaySyncs(0)
		sleeper.Restart()
		time.Sleep(10 * time.Second)

		w.Must(sleeper.Store.Recover(upper, ident.Range{Start: middle, End: ident.Slices}, 20, 1))
		time.Sleep(time.Second)
		if got := w.rows(sleeper)[string(w.cells.key(middle))]; got != "kept" {
			t.Errorf("the upper half was recovered with %q in place of its committed row", got)
		}
	})
}
