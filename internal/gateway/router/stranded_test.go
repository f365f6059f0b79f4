package router_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// failedDials is how often some nodes have dialled in vain.
func failedDials(nodes []*memcluster.Node) int {
	return total(nodes, "keelhaul_transport_failed_dials_total")
}

// total sums a metric over some nodes.
func total(nodes []*memcluster.Node, metric string) (sum int) {
	for _, n := range nodes {
		_, metrics := n.Get("/metrics")
		_, rest, _ := strings.Cut(metrics, "\n"+metric+" ")
		count, _ := strconv.Atoi(strings.Fields(rest + " 0")[0])
		sum += count
	}
	return sum
}

func TestMailForStrandedShardsArrivesSoonAfterTheHeal(t *testing.T) {
	for name, story := range map[string]struct {
		gossipHeals bool
		within      time.Duration
	}{
		"when gossip tells of it":  {true, 3 * time.Second},
		"though gossip never does": {false, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				var lying atomic.Bool
				for range 3 {
					c.Add().Config.Lie = func(truth []membership.Member) []membership.Member {
						return slices.DeleteFunc(truth, func(m membership.Member) bool { return lying.Load() && m.Name > "n3" })
					}
				}
				c.Found(5, `"shards": 64`)
				larger := c.Nodes[:3]
				c.Net.Cut([]string{larger[0].IP, larger[1].IP, larger[2].IP}, []string{c.Nodes[3].IP, c.Nodes[4].IP})
				lying.Store(true)
				time.Sleep(10 * time.Second)

				// Of the fees that are taken, some are for accounts on the other side.
				var accounts []string
				for i := range 200 {
					ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
					key := fmt.Sprint("k", i)
					fee := client.Message{Type: "shipment", Key: key, Name: "customs_fee", Ordering: client.AnyOrder, Body: fmt.Appendf(nil, `{"account": %q, "cents": 1}`, key)}
					if _, err := c.Client.Send(ctx, fee); err == nil {
						accounts = append(accounts, key)
					}
					cancel()
				}
				time.Sleep(15 * time.Second)
				before := failedDials(larger)
				time.Sleep(30 * time.Second)
				if dials := failedDials(larger) - before; dials > 3*2*2*30/4 {
					t.Errorf("three nodes, with two lanes to each of two, dialled %d times in 30 s", dials)
				}

				healed := time.Now()
				c.Net.Heal()
				lying.Store(!story.gossipHeals)
				time.Sleep(story.within)
				waited := 0
				for _, key := range accounts {
					var history struct {
						Turns []struct {
							TimeMs int64 `json:"time_ms"`
						}
					}
					_, body := c.Nodes[4].Get("/v1/actors/account/" + key + "/history")
					c.Must(json.Unmarshal([]byte(body), &history))
					if len(history.Turns) != 1 {
						t.Fatalf("%v after the heal, account %s has %s", story.within, key, body)
					}
					if history.Turns[0].TimeMs > healed.UnixMilli() {
						waited++
					}
				}
				if waited == 0 {
					t.Error("no mail had to wait")
				}
			})
		})
	}
}

// Work goes round a cut between two nodes whether it drops packets or rejects them, as a firewall's
// REJECT does. A refused dial does not prove that the process is dead.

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
