package router_test

// Work goes round a cut between two nodes whether it drops packets or rejects them, as a firewall's
// REJECT does. A refused dial does not prove that the process is dead.

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// firewalled refuses dials to one address, while the rule is on.
type firewalled struct {
	env.Network
	on   *atomic.Bool
	peer string
}

func (f firewalled) Dial(ctx context.Context, address string) (net.Conn, error) {
	if f.on.Load() && strings.HasPrefix(address, f.peer+":") {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	return f.Network.Dial(ctx, address)
}

func TestBugRejectingCutHasNoDetour(t *testing.T) {
	for name, rejects := range map[string]bool{"dropped, which works": false, "rejected": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				var rule atomic.Bool
				a, b := c.Add(), c.Add()
				a.Tune = func(e *env.Env) { e.Net = firewalled{e.Net, &rule, b.IP} }
				b.Tune = func(e *env.Env) { e.Net = firewalled{e.Net, &rule, a.IP} }
				c.Found(5, `"shards": 20`)
				third := c.Nodes[2]
				rule.Store(rejects)
				c.Net.Cut([]string{a.IP}, []string{b.IP})
				defer c.Net.Heal()
				time.Sleep(20 * time.Second)

				// Fees for every pair of shards, all by way of a node that reaches everybody.
				const fees = 200
				for i := range fees {
					request, _ := http.NewRequest(http.MethodPost, fmt.Sprint(third.URL, "/v1/actors/shipment/box-", i, "/customs_fee"),
						strings.NewReader(fmt.Sprintf(`{"account": "acme-%d", "cents": 900}`, i)))
					request.Header.Set("Idempotency-Key", "fee")
					response, err := c.HTTP.Do(request)
					c.Must(err)
					if response.Body.Close(); response.StatusCode != http.StatusOK {
						t.Fatalf("the rig is broken: %s", response.Status)
					}
				}
				time.Sleep(time.Minute)

				missing := 0
				for i := range fees {
					var account struct{ Position int }
					status, body := third.Get(fmt.Sprint("/v1/actors/account/acme-", i))
					if c.Must(json.Unmarshal([]byte(body), &account)); status != http.StatusOK {
						t.Fatalf("the rig is broken: %s", body)
					} else if account.Position == 0 {
						missing++
					}
				}
				if missing > 0 {
					readyA, _ := a.Get("/readyz")
					readyB, _ := b.Get("/readyz")
					t.Errorf("a minute after their fees, %d of %d charges have not arrived, though every shard works and /readyz is %d and %d on the two nodes", missing, fees, readyA, readyB)
				}
			})
		})
	}
}
