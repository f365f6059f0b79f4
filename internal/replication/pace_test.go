package replication_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// crowd makes a rig's machines keep their threads waiting all the time, or none of it.
type crowd struct{ on atomic.Bool }

func (c *crowd) tune(config *replication.Config) {
	var waited time.Duration
	last := time.Now()
	config.Env.Waited = func() time.Duration {
		if c.on.Load() {
			waited += time.Since(last)
		}
		last = time.Now()
		return waited
	}
}

// trickle commits a command every millisecond for some seconds, and reports on the last of them.
func (w *world) trickle(l *replication.Lead) (syncs uint64, longest time.Duration) {
	for range 4 {
		var mu sync.Mutex
		var commits sync.WaitGroup
		syncs, longest = w.Nodes[0].Disk.Syncs(), 0
		for range 1000 {
			commits.Go(func() {
				took := w.timeCommit(l)
				mu.Lock()
				defer mu.Unlock()
				longest = max(longest, took)
			})
			time.Sleep(time.Millisecond)
		}
		commits.Wait()
		syncs = w.Nodes[0].Disk.Syncs() - syncs
	}
	return syncs, longest
}

func (w *world) timeCommit(l *replication.Lead) time.Duration {
	began := time.Now()
	if _, err := l.Commit(w.t.Context(), append(cellKey(1), "x"...)); err != nil {
		w.t.Error(err)
	}
	return time.Since(began)
}

func TestOnlyACrowdedMachineGathersItsWrites(t *testing.T) {
	var machines crowd
	inWorld(t, rig.Config{Nodes: 7, Replicas: 7, Tune: machines.tune}, func(t *testing.T, w *world) {
		l := w.Prefer(w.Nodes[0], rig.Shard)
		_, prompt := w.trickle(l)
		prompt += time.Millisecond / 2 // the network jitters

		machines.on.Store(true)
		if syncs, longest := w.trickle(l); syncs > 260 || longest > prompt+8*time.Millisecond {
			t.Errorf("crowded, 1000 commits took %d syncs and up to %v", syncs, longest)
		}
		time.Sleep(20 * time.Millisecond)
		if took := w.timeCommit(l); took > prompt {
			t.Errorf("a lone commit took %v, and %v is enough", took, prompt)
		}

		machines.on.Store(false)
		if syncs, longest := w.trickle(l); syncs < 900 || longest > prompt {
			t.Errorf("with room again, 1000 commits took %d syncs and up to %v", syncs, longest)
		}
	})
}

func TestNodeWithFewPeersNeverGathersItsWrites(t *testing.T) {
	var machines crowd
	machines.on.Store(true)
	inWorld(t, rig.Config{Nodes: 5, Replicas: 5, Tune: machines.tune}, func(t *testing.T, w *world) {
		if syncs, _ := w.trickle(w.Prefer(w.Nodes[0], rig.Shard)); syncs < 900 {
			t.Errorf("1000 commits took %d syncs", syncs)
		}
	})
}
