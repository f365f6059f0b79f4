package misuse_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A node comes back from a restart with its clock a day ahead, while the other two are right. It is
// given its shards again, and must not fire the next day's timers.
func TestBugClockAheadFiresEarly(t *testing.T) {
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		due := time.Now().Add(12 * time.Hour)
		setAlarm(t, c, "a", set{Names: []string{"deadline"}, DueUnix: due.Unix()})

		var placement api.Placement
		getJSON(t, c, "/v1/actors/alarm/a/placement", &placement)
		for _, n := range c.Nodes {
			if n.Config.Name == placement.Host {
				n.Kill()
				n.Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(24 * time.Hour) } }
				n.Start()
			}
		}
		time.Sleep(2 * time.Minute)
		if rung(t, c, "a") != 0 {
			t.Errorf("a timer has fired at least %v before it is due, by two clocks of three", time.Until(due).Round(time.Minute))
		}
	})
}
