//go:build openbugs

package misuse_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two nodes of three come back from a restart with their clocks a day ahead. The next day's timers must not fire.
func TestBugMostClocksAheadFireEarly(t *testing.T) {
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		due := time.Now().Add(12 * time.Hour)
		setAlarm(t, c, "a", set{Names: []string{"deadline"}, DueUnix: due.Unix()})
		for _, n := range c.Nodes[1:] {
			n.Kill()
			n.Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(24 * time.Hour) } }
			n.Start()
			time.Sleep(time.Minute)
		}
		if time.Sleep(time.Minute); rung(t, c, "a") != 0 {
			t.Errorf("a timer has fired %v before it is due", time.Until(due).Round(time.Minute))
		}
	})
}
