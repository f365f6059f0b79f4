//go:build openbugs

package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Both sides of a cut are recovered, one by a removed node and one by the newcomer that took its seat. Their tables are of one lineage.
func TestBugRecoveredOnBothSidesFromOneSeat(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		removed := c.Nodes[2]
		cutOffAndRemove(t, c, false)
		newcomer := c.Add()
		c.Net.Cut([]string{newcomer.IP}, []string{removed.IP})
		newcomer.Start()
		time.Sleep(3 * time.Minute)
		c.Nodes[0].PowerOff()
		c.Nodes[1].PowerOff()
		time.Sleep(time.Minute)
		recoversTo(t, c, newcomer, 2, 0)
		recoversTo(t, c, removed, 1, 0)
		c.Net.Heal()
		newcomer.Kill()
		newcomer.Config.Join = append(newcomer.Config.Join, removed.Config.Listen)
		newcomer.Start()
		time.Sleep(2 * time.Minute)
		if status, _ := newcomer.Get("/readyz"); status != http.StatusOK {
			return
		}
		if paid, ok := twinsPaid(c, removed, 1); ok && paid != 2 {
			t.Errorf("both sides serve after the heal, and one reads %d of 2 cents", paid)
		}
	})
}
