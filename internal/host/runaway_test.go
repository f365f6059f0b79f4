package host_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A weed's handler sends more of its message, until the program is mended.
type (
	weed   struct{ Arrived bool }
	spread struct {
		Copies int
		Among  int // keys; zero for ever new ones
		Pad    string
	}
	// ping has a weed send pong to another, as innocent mail of the same type.
	ping   struct{ To actor.Key[weed] }
	pong   struct{}
	wither spread
)

func (m spread) Apply(t *actor.Turn[weed]) error {
	time.Sleep(time.Second) // or the test's time would not pass
	for range m.Copies {
		key := rand.Int()
		if m.Among > 0 {
			key %= m.Among
		}
		actor.Send(t, actor.Key[weed](strconv.Itoa(key)), m)
	}
	return nil
}

func (wither) Apply(*actor.Turn[weed]) error { return nil }

func (m ping) Apply(t *actor.Turn[weed]) error {
	actor.Send(t, m.To, pong{})
	return nil
}

func (pong) Apply(t *actor.Turn[weed]) error {
	t.State.Arrived = true
	return nil
}

func gauge(n *memcluster.Node, series string) float64 {
	_, metrics := n.Get("/metrics")
	_, rest, _ := strings.Cut(metrics, "\n"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

func TestMailThatMultipliesHarmsNobodyElseAndEndsWithAFix(t *testing.T) {
	const backlogAge = `keelhaul_host_mail_backlog_seconds{chained="true",message="spread",type="weed"}`
	weeds := []actor.Definition{actor.Define("weed", actor.On[spread]("spread"), actor.On[ping]("ping"), actor.On[pong]("pong"))}
	for name, seed := range map[string]spread{
		"to new actors": {Copies: 2},
		"large":         {Copies: 2, Among: 500, Pad: strings.Repeat("x", 200<<10)},
		"among a few":   {Copies: 20, Among: 50},
	} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, weeds, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(1, `"shards": 4`)
				n := c.Nodes[0]
				pings := 0
				watch := func(seconds int) {
					for range seconds {
						pings++
						key := actor.Key[weed](fmt.Sprint("good", pings))
						c.Must(client.Send(t.Context(), c.Client, "ping", key, ping{To: key + "'s"}))
						time.Sleep(time.Second)
						if _, state := n.Get("/v1/actors/weed/" + string(key) + "'s"); !strings.Contains(state, `"Arrived":true`) {
							t.Fatalf("a second after %s sent its mail: %s", key, state)
						}
						// Messages may have an eighth of the memory, and clients only the first three quarters of that.
						if held := gauge(n, "keelhaul_host_queued_bytes"); held > node.KeptMemory/8*2/3 {
							t.Fatalf("messages hold %.0f bytes", held)
						}
					}
				}
				c.Must(client.Send(t.Context(), c.Client, "seed", "first", seed))
				watch(30)
				if _, vitals := n.Get("/v1/cluster/vitals"); !strings.Contains(vitals, `"mail_backlog"`) || gauge(n, backlogAge) < 15 {
					t.Errorf("the runaway does not show in %s", vitals)
				}

				n.Kill()
				n.Start()
				time.Sleep(5 * time.Second)
				watch(5)

				c.Must(n.Stop())
				mended, err := actor.Registry(actor.Define("weed", actor.On[wither]("spread")))
				c.Must(err)
				n.Config.Types = mended
				n.Start()
				time.Sleep(10 * time.Second)
				if age, routes := gauge(n, backlogAge), gauge(n, "keelhaul_host_routes_waiting"); age+routes+gauge(n, "keelhaul_host_queued_bytes") != 0 {
					t.Errorf("after the fix the backlog is %v s old, %v routes wait, or memory is held", age, routes)
				}
			})
		})
	}
}
