package memcluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugOneReplicaAlertsForEver(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"replicas": 1`)
		time.Sleep(15 * time.Second)
		if _, metrics := c.Nodes[0].Get("/metrics"); !strings.Contains(metrics, `{condition="under_replicated"} 0`) {
			t.Error("the gauge says that a replica is missing")
		}
	})
}
