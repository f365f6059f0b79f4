//go:build openbugs

package memcluster_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A reader has seen three turns, and a recovery keeps one. It then watches from its position alone, as an EventSource does.
func TestBugWatchWithoutATokenSkipsTurns(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		survivor, other := c.Nodes[0], c.Nodes[1]
		for i := range 3 {
			if time.Sleep(time.Second); i == 1 {
				survivor.Kill()
			}
			twinsPay(t, c, other, 1, fmt.Sprint("old", i))
		}
		other.PowerOff()
		c.Nodes[2].PowerOff()
		survivor.Start()
		time.Sleep(30 * time.Second)
		oldDisksCall(c, survivor, "/v1/cluster/vouch", "{}")
		time.Sleep(30 * time.Second)
		recoversTo(t, c, survivor, 1, 0)
		for i := range 4 {
			twinsPay(t, c, survivor, 1, fmt.Sprint("new", i))
		}

		watcher, err := client.New(client.Config{URLs: []string{survivor.URL}, Dial: c.Net.Host("10.0.1.2").Dial})
		c.Must(err)
		defer watcher.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for turn, err := range watcher.Watch(ctx, "shipment", "1", 4) {
			if !api.HasCode(err, api.CodeExpired) {
				c.Must(err)
				t.Errorf("the watch skipped two new turns, and went on with %q", turn.ID)
			}
			break
		}
	})
}
