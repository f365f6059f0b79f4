package memcluster_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A process that has set an old copy aside runs on under b's name, at another address, and is refused because b is back.
// It says nothing about b's vote, so a node that loses its disk must be admitted as usual.
func TestBugNamesakeBlocksAdmission(t *testing.T) {
	trueDisksStory(t, func(w *trueDisks) {
		old, current := w.age(w.b)
		w.a.Kill() // so that the stray's empty disk is refused
		time.Sleep(10 * time.Second)
		stray := w.Add()
		w.Nodes = w.Nodes[:4]
		defer stray.Kill()
		stray.Config.Name = w.b.Config.Name
		w.startOn(stray, old[0])
		time.Sleep(45 * time.Second)
		oldDisksSays(w.t, stray, "has set its disk aside")
		w.startOn(w.b, current[0])
		time.Sleep(10 * time.Second)
		w.a.Start()
		w.mends()
		oldDisksSays(w.t, stray, "is running at")

		w.startOn(w.a, vfs.NewCrashableMem())
		w.mends()
	})
}

// Two nodes restart at once without their volumes, and gossip still takes both former disks for willing.
// Neither may be retired on the strength of the other.
func TestDiskIsNotRetiredBesideAnEmptyOne(t *testing.T) {
	trueDisksStory(t, func(w *trueDisks) {
		before := w.status(w.other).Nodes
		_, current := w.age(w.a, w.b)
		w.a.Mapped.PowerOff()
		w.b.Mapped.PowerOff()
		w.startOn(w.a, vfs.NewCrashableMem())
		w.startOn(w.b, vfs.NewCrashableMem())
		time.Sleep(20 * time.Second)
		w.startOn(w.a, current[0])
		w.startOn(w.b, current[1])
		w.mends()
		for i, n := range w.status(w.other).Nodes {
			if n.ID != before[i].ID {
				w.t.Errorf("the true disk of %s was retired", n.Name)
			}
		}
	})
}

// The directory's leader cannot call a node that the others see. That may delay an admission, and no more.
func TestDiskIsReplacedBesideAPartialCut(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(9, `"shards": 9`)
		w, leader := &trueDisks{Cluster: c, t: t}, c.Nodes[0]
		var routes api.Routes
		_, body := leader.Get("/v1/cluster/routes")
		c.Must(json.Unmarshal([]byte(body), &routes))
		share := func(nodes ...*memcluster.Node) bool {
			return slices.ContainsFunc(routes.Shards, func(s api.Route) bool {
				return !slices.ContainsFunc(nodes, func(n *memcluster.Node) bool { return !slices.Contains(s.Replicas, n.Config.Name) })
			})
		}
		for _, wiped := range c.Nodes[2:] {
			for _, fellow := range c.Nodes[2:] {
				if wiped != fellow && share(wiped, fellow) && !share(leader, wiped, fellow) {
					c.Net.Cut([]string{leader.IP}, []string{fellow.IP})
					time.Sleep(10 * time.Second)
					w.startOn(wiped, vfs.NewCrashableMem())
					time.Sleep(30 * time.Second)
					oldDisksSays(t, wiped, "")
					return
				}
			}
		}
		t.Fatalf("the story failed: the routes are %s", body)
	})
}

// The two come back with their volumes, and soon restart without them again. That is two short silences, and not one long one.
func TestDiskIsNotRetiredBesideOneThatIsEmptyAgain(t *testing.T) {
	trueDisksStory(t, func(w *trueDisks) {
		before := w.status(w.other).Nodes
		for range 3 {
			_, current := w.age(w.a, w.b)
			w.startOn(w.a, vfs.NewCrashableMem())
			w.startOn(w.b, vfs.NewCrashableMem())
			time.Sleep(4 * time.Second)
			w.startOn(w.a, current[0])
			w.startOn(w.b, current[1])
			time.Sleep(10 * time.Second)
		}
		for i, n := range w.status(w.other).Nodes {
			if n.ID != before[i].ID {
				w.t.Fatalf("the true disk of %s was retired", n.Name)
			}
		}
		w.mends()
	})
}
