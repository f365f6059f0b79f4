package host_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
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

// scatter has a weed send pong to that many others.
type scatter struct{ Count int }

func (m scatter) Apply(t *actor.Turn[weed]) error {
	for i := range m.Count {
		actor.Send(t, actor.Key[weed](fmt.Sprint(t.Key(), "-", i)), pong{})
	}
	return nil
}

func TestABacklogLargerThanMemoryDrainsSoonAfterALongCut(t *testing.T) {
	weeds := []actor.Definition{actor.Define("weed", actor.On[scatter]("scatter"), actor.On[pong]("pong"))}
	memcluster.Run(t, weeds, func(t *testing.T, c *memcluster.Cluster) {
		const each = 4000
		c.Found(5, `"shards": 16`)
		total := func(series string) (sum int) {
			for _, n := range c.Nodes {
				sum += int(gauge(n, series))
			}
			return sum
		}
		c.Net.Cut([]string{c.Nodes[0].IP, c.Nodes[1].IP, c.Nodes[2].IP}, []string{c.Nodes[3].IP, c.Nodes[4].IP})
		time.Sleep(10 * time.Second)
		sent := 0
		for i := 0; sent < 15*each; i++ {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			response, err := c.HTTP.Do(post(ctx, fmt.Sprint(c.Nodes[0].URL, "/v1/actors/weed/", i, "/scatter"), fmt.Sprint(`{"Count":`, each, `}`)))
			if err == nil {
				if response.Body.Close(); response.StatusCode == http.StatusOK {
					sent += each
				}
			}
			cancel()
		}
		time.Sleep(5 * time.Minute)
		waiting := sent - total("keelhaul_host_mail_delivered_total")
		if inMemory := total("keelhaul_host_routes_waiting"); inMemory >= waiting {
			t.Errorf("%d messages wait, and %d routes are in memory", waiting, inMemory)
		}

		c.Net.Heal()
		healed := time.Now()
		for total("keelhaul_host_turns_total") < sent+sent/each {
			if time.Sleep(250 * time.Millisecond); time.Since(healed) > 15*time.Second {
				t.Fatalf("%d turns for %d messages", total("keelhaul_host_turns_total"), sent)
			}
		}
		t.Logf("%d messages waited, and had their turns %v after the heal", waiting, time.Since(healed))
	})
}

func post(ctx context.Context, url, body string) *http.Request {
	r, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	r.Header.Set("Idempotency-Key", "1")
	return r
}
