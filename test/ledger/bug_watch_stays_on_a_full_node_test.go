package ledger_test

import (
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Behind a load balancer, only a new connection can lead to a node that has room.
func TestBugWatchStaysOnAFullNode(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *nodes) {
		c.Found(1)
		keeping := c.HTTP.Transport.(*http.Transport).Clone()
		keeping.DisableKeepAlives = false
		defer keeping.CloseIdleConnections()
		c.HTTP = &http.Client{Transport: keeping}
		for range 5000 {
			if s := watch(t, c, c.Nodes[0], "", ""); s.StatusCode == http.StatusTooManyRequests {
				if !s.Close {
					t.Error("the node says to try another, and keeps the connection")
				}
				return
			}
		}
		t.Fatal("there is no limit")
	})
}
