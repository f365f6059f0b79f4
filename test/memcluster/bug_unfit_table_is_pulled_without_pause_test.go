package memcluster_test

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// failedPulls counts those lines of a node's log.
type failedPulls struct{ atomic.Int64 }

func (f *failedPulls) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("could not pull the table")) {
		f.Add(1)
	}
	return len(line), nil
}

// Two recoveries have made tables of one lineage, so the changes of the later do not fit the earlier.
func TestBugUnfitTableIsPulledWithoutPause(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		first, second := c.Nodes[1], c.Nodes[0]
		twinsPay(t, c, first, 1, "before")
		time.Sleep(time.Second)
		second.PowerOff()
		c.Nodes[2].PowerOff()
		time.Sleep(time.Minute)
		recoversTo(t, c, first, 1, 0)
		first.PowerOff()

		second.Start()
		time.Sleep(30 * time.Second)
		oldDisksCall(c, second, "/v1/cluster/vouch", "{}")
		time.Sleep(5 * time.Second)
		recoversTo(t, c, second, 1, 0)
		c.Add().Start()
		c.Add().Start()
		time.Sleep(time.Minute)

		var pulls failedPulls
		first.Tune = func(e *env.Env) {
			e.Log = slog.New(slog.NewTextHandler(&pulls, &slog.HandlerOptions{Level: slog.LevelDebug}))
		}
		first.Start()
		time.Sleep(8 * time.Second)
		first.Kill()
		if n := pulls.Load(); n > 100 {
			t.Errorf("it failed to pull the table %d times in 8 s", n)
		}
	})
}
