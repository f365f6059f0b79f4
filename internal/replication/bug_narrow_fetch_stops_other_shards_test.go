package replication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
