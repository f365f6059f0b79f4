package replication_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// pausing holds up a node's ticks, since each asks whether the node is fit.
type pausing struct {
	replication.Advisor
	until *atomic.Int64
}

func (p pausing) Fit() bool {
	time.Sleep(time.Until(time.Unix(0, p.until.Load())))
	return true
}

// A leader runs for 30 ms between pauses. It says that it is starved, and each pause is shorter
// than its followers then bear. But it is longer than its callers do, so they must elect another.
func TestBugHostThatKeepsPausing(t *testing.T) { hostKeepsPausing(t, 0, 12*time.Second) }

// The followers begin to count at different times, so the first to give up is refused.
func TestHostThatKeepsPausingIsReplacedThoughOneFollowerNoticesLate(t *testing.T) {
	hostKeepsPausing(t, 2, 15*time.Second)
}

// hostKeepsPausing hides that many of the first pauses from one follower.
func hostKeepsPausing(t *testing.T, hidden int, within time.Duration) {
	for _, pause := range []time.Duration{1300 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			var until atomic.Int64
			var spared atomic.Uint64 // a follower that hears of no pause
			opened := 0
			config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
				if opened++; opened == 1 {
					c.Advisor = pausing{c.Advisor, &until}
					c.MayPost = func(to ident.Node) bool { return uint64(to) == spared.Load() || time.Now().UnixNano() >= until.Load() }
				}
			}}
			inWorld(t, config, func(t *testing.T, w *world) {
				host := w.Nodes[0]
				w.Prefer(host, rig.Shard)
				defer w.keepProposing()()
				for range 10 { // so that it is starved from the start
					until.Store(time.Now().Add(200 * time.Millisecond).UnixNano())
					time.Sleep(230 * time.Millisecond)
				}
				keepPausing := func(d time.Duration) {
					for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(30 * time.Millisecond) {
						until.Store(time.Now().Add(pause).UnixNano())
						time.Sleep(pause)
					}
				}

				if hidden > 0 {
					spared.Store(uint64(w.Nodes[2].ID))
					time.AfterFunc(time.Duration(hidden)*pause, func() { spared.Store(0) })
				}
				keepPausing(within)
				successor := w.Nodes[1].Lead(rig.Shard)
				if successor == nil {
					successor = w.Nodes[2].Lead(rig.Shard)
				}
				if successor == nil {
					t.Fatal("the followers have not replaced a leader that keeps pausing")
				}
				if keepPausing(30 * time.Second); successor.Over() {
					t.Error("the shard moved again")
				}
				w.Leader(rig.Shard, host)
			})
		})
	}
}
