package memcluster_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Full-sized packets are lost on their way to a host. It never sees the large messages, so it has
// no sign of trouble of its own. The two other replicas could take them, and must get the shard.
func TestBugLargePacketsNeverReachHost(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		broken := map[string]*atomic.Bool{}
		for range 3 {
			n := c.Add()
			broken[n.IP] = new(atomic.Bool)
			n.Tune = func(e *env.Env) { e.Net = narrowWayIn{e.Net, broken} }
		}
		c.Found(3)
		_, placement := c.Nodes[0].Get("/v1/actors/shipment/box/placement")
		host := 0
		for !strings.Contains(placement, fmt.Sprintf(`"host":"n%d"`, host+1)) {
			host++
		}
		served := func(id string, noteBytes int) bool {
			body := fmt.Sprintf(`{"cents": 1, "note": %q}`, strings.Repeat("x", noteBytes))
			for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Second) {
				r, _ := http.NewRequest("POST", c.Nodes[(host+1)%3].URL+"/v1/actors/shipment/box/payment", strings.NewReader(body))
				r.Header.Set("Idempotency-Key", id)
				response, err := c.HTTP.Do(r)
				c.Must(err)
				if response.Body.Close(); response.StatusCode == http.StatusOK {
					return true
				}
			}
			return false
		}

		broken[c.Nodes[host].IP].Store(true)
		defer broken[c.Nodes[host].IP].Store(false)
		if !served("large", 20_000) {
			t.Errorf("a large send never reached its host; a small one after it was served: %v", served("small", 0))
		}
	})
}

// narrowWayIn is a narrowNet for the connections that are dialled to a broken address.
type narrowWayIn struct {
	env.Network
	broken map[string]*atomic.Bool
}

func (n narrowWayIn) Dial(ctx context.Context, addr string) (net.Conn, error) {
	ip, _, _ := net.SplitHostPort(addr)
	if broken := n.broken[ip]; broken != nil {
		return narrowNet{n.Network, broken}.Dial(ctx, addr)
	}
	return n.Network.Dial(ctx, addr)
}
