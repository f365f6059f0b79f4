package router_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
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
