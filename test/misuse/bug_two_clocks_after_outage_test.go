//go:build openbugs

package misuse_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// All nodes are down for two hours. Two come back, one with its clock an hour behind. A timer that is due must fire.
func TestBugTwoClocksAfterOutage(t *testing.T) {
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		setAlarm(t, c, "a", set{Names: []string{"ring"}, DueUnix: time.Now().Add(90 * time.Minute).Unix()})
		for _, n := range c.Nodes {
			n.Kill()
		}
		time.Sleep(2 * time.Hour)
		c.Nodes[1].Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(-time.Hour) } }
		c.Nodes[0].Start()
		c.Nodes[1].Start()
		if time.Sleep(time.Minute); rung(t, c, "a") == 0 {
			t.Error("a timer that was due has not fired")
		}
	})
}
