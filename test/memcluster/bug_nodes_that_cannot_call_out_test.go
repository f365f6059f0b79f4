package memcluster_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// wallTwo founds five nodes, and then drops the connections that the first two open to some of the others.
func wallTwo(c *memcluster.Cluster, blocks func(to string) bool, settings ...string) {
	var blocked atomic.Bool
	for range 2 {
		c.Add().Tune = func(e *env.Env) {
			e.Net = firewalled{e.Net, func(addr string) bool { return blocked.Load() && blocks(addr) }}
		}
	}
	c.Found(5, settings...)
	blocked.Store(true)
	c.Net.Reset(c.Nodes[0].IP)
	c.Net.Reset(c.Nodes[1].IP)
}

// Whether a shard's third replica heard the two was up to their identities. So one such is killed too.
func TestBugTwoNodesThatCannotCallOutStopShards(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		wallTwo(c, func(string) bool { return true }, `"shards": 20`)
		time.Sleep(10 * time.Second)
		chargeFees(t, c, c.Nodes[2], 100)
		c.Nodes[4].Kill()
		time.Sleep(10 * time.Second)
		wantCharges(t, c, c.Nodes[2], 100)
	})
}

func TestBugZoneThatCannotCallOutKeepsItsMail(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		wallTwo(c, func(addr string) bool {
			return !slices.ContainsFunc(c.Nodes[:2], func(n *memcluster.Node) bool { return strings.HasPrefix(addr, n.IP+":") })
		}, `"shards": 10`, `"replicas": 5`)
		time.Sleep(5 * time.Second)
		chargeFees(t, c, c.Nodes[3], 50)
		time.Sleep(10 * time.Second)
		wantCharges(t, c, c.Nodes[3], 50)
	})
}
