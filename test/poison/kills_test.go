package poison_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// inWorkers counts the nodes that run all code in workers.
func (w world) inWorkers() (nodes int) {
	for _, n := range w.Nodes {
		if _, metrics := n.Get("/metrics"); strings.Contains(metrics, "\nkeelhaul_in_workers 1\n") {
			nodes++
		}
	}
	return nodes
}

func (w world) hostOf(key string) *memcluster.Node {
	var placement api.Placement
	w.get("/v1/actors/box/"+key+"/placement", &placement)
	return w.Nodes[slices.IndexFunc(w.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == placement.Host })]
}

func (w world) sendToMany(id string) {
	for key := range 30 {
		w.want(200, "")(w.send(fmt.Sprint(key), id, Do{}))
	}
}

func TestAZoneThatIsLostAndReturnsSlowsNoNode(t *testing.T) {
	for name, lose := range map[string]func(*memcluster.Node){
		"kill": (*memcluster.Node).Kill, "power": (*memcluster.Node).PowerOff,
	} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
				for i := range 6 {
					c.Add().Config.Zone = fmt.Sprint(i % 3)
				}
				c.Mortal = true
				c.Found(6, `"shards": 12`)
				w, zone := world{c, t}, []*memcluster.Node{c.Nodes[2], c.Nodes[5]}
				for _, n := range zone {
					lose(n)
				}
				time.Sleep(10 * time.Second)
				w.sendToMany("down")
				for _, n := range zone {
					n.Start()
				}
				time.Sleep(time.Minute)
				w.sendToMany("back")
				for _, n := range c.Nodes {
					w.want(200, "keelhaul_worker_calls_total 0\n")(n.Get("/metrics"))
				}
			})
		})
	}
}

func TestAfterKillsAQuietHourBringsCodeBackToTheNodes(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		w.want(200, "")(w.send("a", "1", Later{By: "call", Bug: "slow"}))
		w.want(200, "")(w.send("a", "2", Later{By: "timer", Bug: "slow"}))
		time.Sleep(500 * time.Millisecond)
		for _, n := range w.Nodes {
			n.Kill()
		}
		for _, n := range w.Nodes {
			n.Start()
		}
		time.Sleep(time.Minute)
		w.sendToMany("1")
		if box := w.box("a"); w.inWorkers() != 3 || box.Done != 1 || box.Replies != 1 || len(w.parked()) > 0 {
			t.Errorf("%d nodes use workers; %+v, and parked: %+v", w.inWorkers(), box, w.parked())
		}
		if time.Sleep(time.Hour); w.inWorkers() > 0 {
			t.Errorf("%d nodes still use workers", w.inWorkers())
		}
		w.sendToMany("2")
	})
}

func TestAFatalMessageThatComesAgainAfterAQuietHourKillsNoMore(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		send := func() { w.want(500, fatal.Report)(w.send("a", "1", Do{"die"})) }
		deaths := w.supervising(62*time.Minute, send)
		if w.inWorkers() > 0 {
			t.Errorf("%d nodes still use workers", w.inWorkers())
		}
		w.restartAs(0)
		if deaths += w.supervising(time.Minute, send); deaths != 2 || w.inWorkers() > 0 {
			t.Errorf("%d deaths, and %d nodes use workers", deaths, w.inWorkers())
		}
	})
}

// The timer's host dies a second time, and falls silent without closing its ports. Its successor can commit a fence
// long before it has given up on an answer.
func TestANewHostRunsNothingBeforeItHasCountedTheDeaths(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		host := w.hostOf("a")
		host.Kill()
		host.Start()
		time.Sleep(time.Minute)
		w.want(200, "")(w.send("a", "1", Later{"timer", "die", 100 * time.Millisecond}))
		w.hostOf("a").PowerOff()
		if deaths := w.Supervise(time.Minute); deaths > 0 {
			t.Errorf("%d more deaths", deaths)
		}
	})
}

// Each node has requests under way before the first answer comes.
func TestAProviderThatDiesOfSlowAnswersKillsNoNodeTwice(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		deaths := w.supervising(5*time.Minute, func() {
			for i := range 40 {
				w.want(200, "")(w.send(fmt.Sprint(i), "1", Later{By: "call", Bug: "die slowly"}))
			}
		})
		if deaths > 3 || len(w.parked()) != 40 {
			t.Errorf("%d deaths, and %d parked", deaths, len(w.parked()))
		}
	})
}

// No call comes twice, and together they outlast the hour of the first deaths.
func TestFatalMessagesOfManyActorsKillNoMoreThanOneDoes(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		deaths := 0
		for i := range 8 {
			deaths += w.supervising(10*time.Minute, func() {
				w.want(200, "")(w.send(fmt.Sprint(i), "1", Later{By: "timer", Bug: "die slowly"}))
			})
		}
		if deaths > 2 || len(w.parked()) != 8 {
			t.Errorf("%d deaths, and %d parked", deaths, len(w.parked()))
		}
	})
}

// The shard goes back to the first victim while the call, which ignores its context, is still under way on the second.
func TestASlowDeathThatOutlastsAHandoverIsCounted(t *testing.T) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		services, err := actor.Services(Outside.Provide(func(context.Context, string, Bug) (string, error) {
			time.Sleep(20 * time.Second)
			fatal.Die()
			return "", nil
		}, actor.Limits{Timeout: time.Minute}))
		c.Must(err)
		for range 3 {
			c.Add().Config.Services = services
		}
		c.Mortal = true
		c.Found(3, `"shards": 3`)
		w := world{c, t}
		send := func() { w.want(200, "")(w.send("a", "1", Later{By: "call"})) }
		if deaths := w.supervising(3*time.Minute, send); deaths > 2 {
			t.Errorf("one message has killed %d times among three replicas", deaths)
		}
	})
}

// The same goes for a turn, which has not yet overrun.
func TestASlowTurnThatOutlastsAHandoverIsCounted(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		send := func() { w.want(200, "")(w.send("a", "1", Later{By: "timer", Bug: "die just in time"})) }
		if deaths := w.supervising(3*time.Minute, send); deaths > 2 {
			t.Errorf("one message has killed %d times among three replicas", deaths)
		}
	})
}
