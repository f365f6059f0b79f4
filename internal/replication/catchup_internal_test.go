package replication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestLogIsNotKeptForAReplicaThatDoesNotGain(t *testing.T) {
	c := beginCatchUp(0, 0)
	c.note(1000, 1)
	for now := tick(2); now < 10*catchUpTime; now++ {
		c.note(1000+uint64(now%7), now)
	}
	if c.note(10, 10*catchUpTime); c.until != 1+catchUpTime {
		t.Errorf("the log is kept until tick %d", c.until)
	}
}

func TestLogIsNotKeptLongForAReplicaThatFallsSilent(t *testing.T) {
	p := peer{catchUp: beginCatchUp(1, 100*catchUpTime), heard: 5 * catchUpTime}
	if !p.catchingUp(5*catchUpTime+beat) || p.catchingUp(6*catchUpTime) {
		t.Error("after a long copy the log must be kept while the replica answers, and no longer")
	}
}

func TestOnlyAReplicaThatKeepsPaceKeepsTheLog(t *testing.T) {
	steady, slower := beginCatchUp(0, 0), beginCatchUp(0, 0)
	const end = 20 * catchUpTime
	for now := tick(1); now < end; now++ {
		last := 1000 + 10*uint64(now)
		steady.notePace(last-500, last, now)
		slower.notePace(last-500-2*uint64(now), last, now)
	}
	if steady.until < end || slower.until >= end/2 {
		t.Errorf("the log is kept until %d for one that keeps pace, and until %d for one that falls behind", steady.until, slower.until)
	}
}

// While a large entry or row trickles in from one node, there is memory for one from another.
func TestBugNarrowFetchStopsOtherShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMemory(16 << 20)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := m.in.reserve(ctx, 1, 4<<20); err != nil {
			t.Fatal(err)
		}
		if _, err := m.in.reserve(ctx, 2, 4<<20); err != nil {
			t.Errorf("the second node's entry waits for the first's: %v", err)
		}
	})
}

// One leader's entries are still fetched two at a time, and leave room for another's.
func TestBugOneLeaderGetsAThirdOfTheFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMemory(16 << 20)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for i, leader := range []ident.Node{1, 1, 2} {
			if _, err := m.in.reserve(ctx, leader, 1<<20); err != nil {
				t.Errorf("entry %d waits: %v", i+1, err)
			}
		}
	})
}

// Two leaders' large entries trickle in, and more of them wait. A third leader's still pass, and no fourth's beside it.
func TestBugTwoSlowLeadersTakeAllFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMemory(16 << 20)
		fetch := func(leader ident.Node) (release func(), err error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return m.in.reserve(ctx, leader, 4<<20)
		}
		for _, slow := range []ident.Node{1, 1, 1, 2, 2, 2} {
			go m.in.reserve(t.Context(), slow, 4<<20)
			synctest.Wait()
		}
		for range 3 {
			release, err := fetch(3)
			if err != nil {
				t.Fatalf("the third leader's entry waits for the others': %v", err)
			}
			if _, err := fetch(4); err == nil {
				t.Fatal("five large entries are in memory")
			}
			release()
		}
	})
}
