package ledger_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Behind a load balancer, only a new connection can lead to a node that has room.
// But a crowd of refused watches must not use up the connections that its sends need.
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
				began, closed := time.Now(), 0
				for range 100 {
					if watch(t, c, c.Nodes[0], "", "").Close {
						closed++
					}
				}
				if took := time.Since(began); closed > 1+int(2*took.Seconds()) {
					t.Errorf("%d refusals have ended their connections in %v", closed, took)
				}
				time.Sleep(time.Second)
				if !watch(t, c, c.Nodes[0], "", "").Close {
					t.Error("a second later, the node still keeps the connection")
				}
				for range 20 { // each on the connection of the last
					s := watch(t, c, c.Nodes[0], "", "")
					if _, _ = io.Copy(io.Discard, s.Body); s.Close {
						t.Fatal("watches of one actor end their connections beyond the limit")
					}
					time.Sleep(time.Millisecond)
				}
				return
			}
		}
		t.Fatal("there is no limit")
	})
}
