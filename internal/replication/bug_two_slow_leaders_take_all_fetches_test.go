package replication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
