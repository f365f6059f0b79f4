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

func TestIndexIsCheckedOnceTheClustersVersionAllows(t *testing.T) {
	memcluster.Run(t, boxes(build{byPort}), func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Config.ClusterVersion = 11
		}
		c.Found(3, `"shards": 4`)
		y, changed := newYard(t, c), build{actor.Index("port", 1, func(b box) (string, bool) { return b.Port[:2], true })}
		y.fill(200, 0)
		for _, n := range y.Nodes {
			n.Config.ClusterVersion = 12
			n.Config.Executable++
			y.deploy(changed, n)
		}
		y.want("port?eq=NL", in("NL"))
	})
}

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

// slowlyChecked deploys a function that gives one box another port, if it is to differ. The check reaches that box last, and is slow until the story has ended.
func slowlyChecked(t *testing.T, differs bool, story func(*yard)) {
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
			if b.Port == "NLVLI" && differs {
				return "NLTNZ", true
			} else if b.Port != "NLVLI" && !hurry.Load() {
				time.Sleep(time.Second)
			}
			return b.Port, b.Port != "at sea"
		})})
		story(y)
		hurry.Store(true)
		time.Sleep(2 * time.Minute)
		y.want("port?eq=NLTNZ", func(b box) bool { return differs && b.Port == "NLVLI" })
	})
}

func TestPageOfAnUnchangedIndexAnswersDuringTheCheck(t *testing.T) {
	slowlyChecked(t, false, func(y *yard) { y.want("port?eq=NLVLI", at("NLVLI")) })
}
