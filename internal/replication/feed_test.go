package replication_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// divide splits the rig's shard into n, all led by the first node. The i-th has slice i.
func (w *world) divide(n int) (leads []*replication.Lead) {
	for i := range ident.Shard(n - 1) {
		w.Must(w.Prefer(w.Nodes[0], rig.Shard+i).Split(w.t.Context(), ident.Slice(i+1), rig.Shard+i+1))
	}
	for i := range ident.Shard(n) {
		leads = append(leads, w.Prefer(w.Nodes[0], rig.Shard+i))
	}
	time.Sleep(2 * time.Second)
	return leads
}

func logged(n *rig.Node) (entries int) {
	for _, r := range n.Store.Replicas() {
		entries += int(r.LastIndex)
	}
	return entries
}

// load commits that much to each of the shards, which must not wait for a slow follower.
func (w *world) load(leads []*replication.Lead, bytes, size int) {
	began := time.Now()
	for i, l := range leads {
		for range bytes / size {
			w.set(l, ident.Slice(i), make([]byte, size))
		}
	}
	if took := time.Since(began); took > time.Second {
		w.t.Errorf("the commits took %v", took)
	}
	time.Sleep(2 * time.Second)
}

// The sizes are small so that Pebble needs no new log, which it would wait for with a mutex.
func TestFollowerWithAStuckDiskTakesNoMoreThanItsMemory(t *testing.T) {
	const memory = 40 << 10
	for _, size := range []int{512, 4 << 10} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Memory = memory }}, func(t *testing.T, w *world) {
				leads, slow := w.divide(8), w.Nodes[2]
				// With logs so short it may get new shards by snapshot. It must have them all, and have told each leader its window.
				w.Await("the follower to have every shard", func() bool { return logged(slow) == logged(w.Nodes[0]) })
				w.load(leads, 1, 1)
				before := logged(slow)
				slow.DelaySyncs(4 * time.Second)
				w.load(leads, 8<<10, size)
				if taken := (logged(slow) - before) * size; taken > memory/2 {
					t.Errorf("it took %d KiB", taken>>10)
				}
				slow.DelaySyncs(0)
				w.converge(slow)
			})
		})
	}
}

func TestFollowerThatAppliesNothingIsSentLittle(t *testing.T) {
	const memory, shards = 4 << 20, 4
	for _, size := range []int{16 << 10, 1 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			var held atomic.Bool
			opened := 0
			inWorld(t, rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
				if c.Memory, opened = memory, opened+1; opened == 3 {
					c.Actors = lateApplier{held: &held}
				}
			}}, func(t *testing.T, w *world) {
				leads, slow := w.divide(shards), w.Nodes[2]
				before := logged(slow)
				held.Store(true)
				w.load(leads, 4<<20, size)
				if taken := (logged(slow) - before) * size; taken > shards<<20 {
					t.Errorf("it took %d KiB", taken>>10)
				}
				held.Store(false)
				w.converge(slow)
			})
		})
	}
}

func TestLogsShareTheirMemory(t *testing.T) {
	const memory = 4 << 20
	inWorld(t, rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Memory = memory }}, func(t *testing.T, w *world) {
		for i, l := range w.divide(4) {
			for _, size := range []int{100 << 10, 2 << 20, 100 << 10, 700 << 10} {
				w.set(l, ident.Slice(i), make([]byte, size))
			}
		}
		time.Sleep(50 * time.Millisecond)
		for _, n := range w.Nodes {
			if held := n.Metric("keelhaul_replication_log_memory_bytes"); held > memory*2/5 {
				t.Errorf("%s holds %.0f bytes of log", n.IP, held)
			}
		}
		w.converge(w.Nodes...)
	})
}

// Each link carries about 2.5 MB a second, so an entry takes longer than a follower's patience.
func TestLargeEntriesDelayNoHeartbeat(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		l := w.Prefer(w.Nodes[0], rig.Shard)
		w.Net.SetConditions(memnet.Conditions{Delay: 100 * time.Millisecond})
		for i := range ident.Slice(2) {
			w.set(l, i, make([]byte, 8<<20))
		}
		if w.converge(w.Nodes...); l.Over() {
			t.Error("the leader was replaced")
		}
	})
}

func TestCatchingUpIsBackgroundWorkUnlessTheGroupWaits(t *testing.T) {
	for _, needed := range []bool{false, true} {
		t.Run(fmt.Sprint("needed=", needed), func(t *testing.T) {
			var queues []*admission.Queue
			config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
				c.Queue, c.CheckEvery = admission.NewQueue(admission.Config{Env: c.Env}), time.Hour
				queues = append(queues, c.Queue)
			}}
			inWorld(t, config, func(t *testing.T, w *world) {
				for _, q := range queues {
					defer q.Close()
				}
				l, laggard := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
				w.Isolate(laggard)
				w.fill(l, 64, 64<<10)
				if time.Sleep(5 * time.Second); needed {
					w.Nodes[1].Crash()
					time.Sleep(1200 * time.Millisecond)
				}
				w.Net.Heal()
				w.converge(laggard)
				for _, n := range []*rig.Node{w.Nodes[0], laggard} {
					if turns := w.backgroundTurns(n); needed && turns > 0 || !needed && turns < 8 {
						t.Errorf("%s took %d turns in the background", n.IP, turns)
					}
				}
			})
		})
	}
}

func (w *world) backgroundTurns(n *rig.Node) uint64 {
	families, err := n.Env.Metrics.Gather()
	w.Must(err)
	for _, f := range families {
		for _, m := range f.Metric {
			if m.Histogram != nil && len(m.Label) == 1 && m.Label[0].GetValue() == admission.Background.String() {
				return m.Histogram.GetSampleCount()
			}
		}
	}
	return 0
}
