package memcluster

import (
	"net/http"
	"testing"
	"time"
)

func TestANodeComesBackFromAKillAndAPowerLoss(t *testing.T) {
	Run(t, nil, func(t *testing.T, c *Cluster) {
		c.Found(1, `"shards": 1`)
		n := c.Nodes[0]
		for _, crash := range []func(){n.Kill, n.PowerOff} {
			crash()
			n.Start()
			time.Sleep(5 * time.Second)
			if status, body := n.Get("/readyz"); status != http.StatusOK {
				t.Fatalf("%d %s", status, body)
			}
		}
	})
}
