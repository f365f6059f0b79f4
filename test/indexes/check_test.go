package indexes_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

type (
	crane struct{ Port string }
	move  crane
)

func (m move) Apply(t *actor.Turn[crane]) error { t.State = crane(m); return nil }

func TestCheckHoldsUpNoOtherTypesBuild(t *testing.T) {
	var checked atomic.Int32
	program := func(version uint32) []actor.Definition {
		slow := actor.Index("port", 1, func(b box) (string, bool) {
			if version > 1 {
				time.Sleep(time.Second)
				checked.Add(1)
			}
			return b.Port, true
		})
		cranes := actor.Define("crane", actor.On[move]("move"), actor.Index("port", version, func(c crane) (string, bool) { return c.Port, true }))
		return append(boxes(build{slow}), cranes)
	}
	memcluster.Run(t, program(1), func(t *testing.T, c *memcluster.Cluster) {
		const all = 1500
		c.Found(1, `"shards": 1`)
		newYard(t, c).fill(all, 0)
		c.Must(client.Send(t.Context(), c.Client, "1", actor.Key[crane]("a"), move{"NLRTM"}))
		n := c.Nodes[0]
		c.Must(n.Stop())
		n.Config.Types = must.Get(actor.Registry(program(2)...))
		n.Config.Executable++
		n.Start()
		time.Sleep(25 * time.Second)
		status, body := n.Get("/v1/indexes/crane/port?eq=NLRTM")
		if done := checked.Load(); status != http.StatusOK || !strings.Contains(body, `"key":"a"`) || done == 0 || done >= all {
			t.Errorf("with %d of %d boxes checked, a query for cranes gets %s", done, all, body)
		}
		time.Sleep(2 * time.Minute)
	})
}

// slowlyChecked deploys a function that gives one box another port. The check reaches that box last, and is slow until the story has ended.
func slowlyChecked(t *testing.T, story func(*yard)) {
	memcluster.Run(t, boxes(build{byPort}), func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		y := newYard(t, c)
		y.fill(1500, 0)
		last := ident.Actor{Type: "box"}
		for i := 0; last.Key == "" || last.Slice() < ident.Slices-8; i++ {
			last.Key = fmt.Sprint("last", i)
		}
		y.send(last.Key, put{Box: box{Port: "NLVLI"}})
		var hurry atomic.Bool
		y.release(build{actor.Index("port", 1, func(b box) (string, bool) {
			if b.Port == "NLVLI" {
				return "NLTNZ", true
			} else if !hurry.Load() {
				time.Sleep(time.Second)
			}
			return b.Port, b.Port != "at sea"
		})})
		story(y)
		hurry.Store(true)
		time.Sleep(2 * time.Minute)
		y.want("port?eq=NLTNZ", at("NLVLI"))
	})
}

func TestChangedIndexGivesNoAnswerByItsOldFunction(t *testing.T) {
	slowlyChecked(t, func(y *yard) {
		for _, query := range []string{"eq=NLVLI", "eq=NLVLI&count=true", "eq=NLTNZ"} {
			y.wantError(y.Nodes[0], "box/port?"+query, http.StatusServiceUnavailable, "being checked")
		}
	})
}

func TestIndexThatCannotBeCheckedGivesNoAnswer(t *testing.T) {
	inYard(t, build{byPort}, func(y *yard) {
		y.fill(20, 0)
		y.release(build{actor.Index("port", 1, func(box) (string, bool) { panic("not yet") })})
		y.wantError(y.Nodes[0], "box/port?eq=NLRTM", http.StatusServiceUnavailable, "not yet")
	})
}

// slowAtSea is byPort, but takes a second for each box that is at sea.
var slowAtSea = actor.Index("port", 1, func(b box) (string, bool) {
	if b.Port == "at sea" {
		time.Sleep(time.Second)
	}
	return b.Port, b.Port != "at sea"
})

// restart gives a node a new executable, and does not wait.
func (y *yard) restart(n *memcluster.Node, b build) {
	y.Must(n.Stop())
	n.Config.Types = must.Get(actor.Registry(boxes(b)...))
	n.Config.Executable++
	n.Start()
}

func (y *yard) caughtUp(n *memcluster.Node) bool {
	response, err := y.HTTP.Get(n.URL + "/readyz?caught_up=true")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func TestOrdinaryDeployMakesNoQueryWait(t *testing.T) {
	inYard(t, build{byPort}, func(y *yard) {
		y.fill(400, 0) // so each shard's check takes about 25 s
		turns := 0
		for i, n := range y.Nodes {
			y.restart(n, build{slowAtSea})
			other, began := y.Nodes[(i+1)%len(y.Nodes)], time.Now()
			for !y.caughtUp(n) || i == len(y.Nodes)-1 && time.Since(began) < 3*time.Minute {
				turns++
				y.send(fmt.Sprint("new", turns), put{Box: box{Port: "NLVLI"}})
				status, body := other.Get("/v1/indexes/box/port?eq=NLVLI&count=true")
				if status != http.StatusOK || !strings.Contains(body, fmt.Sprintf(`"count":%d}`, turns)) {
					t.Fatalf("%v after the restart of node %d, a count of %d gets %s", time.Since(began), i, turns, body)
				} else if time.Since(began) > 5*time.Minute {
					t.Fatalf("node %d has not caught up", i)
				}
				time.Sleep(time.Second / 2)
			}
		}
	})
}

func TestFailoverDoesNotWaitForTheCheck(t *testing.T) {
	inYard(t, build{byPort}, func(y *yard) {
		y.fill(1200, 0)
		for _, n := range y.Nodes[:2] {
			y.restart(n, build{slowAtSea})
			time.Sleep(5 * time.Second)
		}
		y.Nodes[2].Kill()
		killed := time.Now()
		for i := range 40 {
			y.send(fmt.Sprint("new", i), put{Box: box{Port: "NLVLI"}})
		}
		if took := time.Since(killed); took > 10*time.Second {
			t.Errorf("sends took %v", took)
		}
		y.wantError(y.Nodes[0], "box/port?eq=NLVLI", http.StatusServiceUnavailable, "being checked")
		time.Sleep(6 * time.Minute)
		y.want("port?eq=NLVLI", at("NLVLI"))
	})
}

// The new executable has checked its replicas before the old hosts give any box the one port in which the two differ.
func TestCheckCoversWhatTheOldHostDoesAfterIt(t *testing.T) {
	changed := build{actor.Index("port", 1, func(b box) (string, bool) {
		return strings.Replace(b.Port, "NLVLI", "NLTNZ", 1), true
	})}
	for name, bySnapshot := range map[string]bool{"by the log": false, "by a snapshot": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, boxes(build{byPort}), func(t *testing.T, c *memcluster.Cluster) {
				for range 3 {
					c.Add().Config.LogBytes = 1 << 10
				}
				c.Found(3, `"shards": 8`)
				y, first := newYard(t, c), c.Nodes[2]
				y.restart(first, changed)
				time.Sleep(30 * time.Second)
				if bySnapshot {
					c.Net.Cut([]string{first.IP}, []string{c.Nodes[0].IP, c.Nodes[1].IP})
					time.Sleep(15 * time.Second)
				}
				for i := range 300 {
					y.send(fmt.Sprint(i), put{Box: box{Port: "NLVLI"}})
				}
				time.Sleep(10 * time.Second)
				c.Net.Heal()
				time.Sleep(30 * time.Second)
				for _, n := range c.Nodes[:2] {
					y.restart(n, changed)
					time.Sleep(30 * time.Second)
				}
				y.want("port?eq=NLVLI", at("nowhere"))
				y.want("port?eq=NLTNZ", anyBox)
			})
		})
	}
}
