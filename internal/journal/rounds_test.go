package journal_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

const longestRound = 8 * time.Millisecond

// onBusyNodes has three nodes for which any writes that overlap are many.
func onBusyNodes(t *testing.T, test func(*testing.T, world, *journal.Actor)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := world{rig.New(t, rig.Config{Nodes: 3, Replicas: 3, Machine: journal.Machine{}, Tune: func(c *replication.Config) { c.BusyRate = 1 }}), t}
		s, _ := w.host(w.Nodes[0], week)
		test(t, w, w.activate(s, box))
	})
}

// stream appends 4,000 turns a second, two at a time, and waits for all their outcomes.
func (w world) stream(a *journal.Actor, name string, turns int) (longest time.Duration, failed int) {
	var mu sync.Mutex
	var appends sync.WaitGroup
	for i := range turns {
		began, outcome := time.Now(), w.begin(a, fee(fmt.Sprint(name, i)))
		appends.Go(func() {
			err := <-outcome
			mu.Lock()
			defer mu.Unlock()
			if longest = max(longest, time.Since(began)); err != nil {
				failed++
			}
		})
		time.Sleep(time.Duration(i%2) * time.Millisecond / 2)
	}
	appends.Wait()
	return longest, failed
}

func TestBusyNodeCutsOneEntryAndSyncsOnceARound(t *testing.T) {
	onBusyNodes(t, func(t *testing.T, w world, a *journal.Actor) {
		for _, n := range w.Nodes {
			n.DelaySyncs(longestRound / 2)
		}
		alone, _ := w.stream(a, "alone", 1)
		w.stream(a, "warm", 900)
		leader, follower, proposed := w.Nodes[0], w.Nodes[1], "keelhaul_replication_proposed_entries_total"
		began, entries, syncs := time.Now(), leader.Metric(proposed), follower.Disk.Syncs()
		longest, failed := w.stream(a, "busy", 800)
		entries, syncs = leader.Metric(proposed)-entries, follower.Disk.Syncs()-syncs
		rounds := int(time.Since(began)/longestRound) + 2
		if failed > 0 || int(entries) > rounds || int(syncs) > rounds || longest > longestRound+alone+time.Millisecond {
			t.Errorf("in %d rounds, 800 turns took %v entries, %d syncs and up to %v, where one takes %v; %d failed", rounds, entries, syncs, longest, alone, failed)
		}
	})
}

func TestLoneCallerWaitsForNoRound(t *testing.T) {
	onBusyNodes(t, func(t *testing.T, w world, a *journal.Actor) {
		w.stream(a, "busy", 500)
		time.Sleep(200 * time.Millisecond)
		for began, i := time.Now(), 0; time.Since(began) < 250*time.Millisecond; i++ {
			w.Must(<-w.begin(a, fee(fmt.Sprint(i))))
			if period := w.Nodes[0].Metric("keelhaul_replication_round_seconds"); period != 0 {
				t.Fatalf("one turn after another brought rounds of %v s", period)
			}
		}
	})
}

func TestTurnsThatWaitForARoundFailWithTheirLead(t *testing.T) {
	onBusyNodes(t, func(t *testing.T, w world, a *journal.Actor) {
		w.stream(a, "warm", 500)
		w.Isolate(w.Nodes[0])
		if _, failed := w.stream(a, "lost", 400); failed != 400 {
			t.Errorf("%d turns of 400 failed on a leader that was cut off", failed)
		}
	})
}
