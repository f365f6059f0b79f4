package memcluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// withMemory returns a way to copy a killed node's disk together with its page, which in turn returns a way to put both back.
func withMemory(c *memcluster.Cluster, n *memcluster.Node) (snapshot func() (restore func())) {
	var page func() []byte
	tune := n.Tune
	n.Tune = func(e *env.Env) {
		tune(e)
		mapFile := e.Map
		e.Map = func(path string, size int) ([]byte, func(), error) {
			if page == nil {
				page = func() []byte {
					memory, _, err := n.Mapped.Process()(path, size)
					c.Must(err)
					return memory
				}
			}
			return mapFile(path, size)
		}
	}
	return func() func() {
		files, memory := n.CopyDisk(), slices.Clone(page())
		return func() {
			n.FS = files
			copy(page(), memory)
		}
	}
}

// No machine ever reboots. The third original stops early, so its copy has made more syncs, and the other copies fewer than their originals.
func TestBugRunningCopyOutrunsItsOriginalOnWholeNodes(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		moved := c.Nodes[2]
		var convicted []*convictions
		var snapshots []func() func()
		for _, n := range c.Nodes {
			convicted = append(convicted, countConvictions(n))
			snapshots = append(snapshots, withMemory(c, n))
		}
		live := func(shipment, payments int, prefix string) {
			for _, n := range c.Nodes {
				n.Start()
			}
			time.Sleep(10 * time.Second)
			for i := range payments {
				twinsPay(t, c, c.Nodes[0], shipment, fmt.Sprint(prefix, i))
			}
		}
		killAll := func() {
			for _, n := range c.Nodes {
				n.Kill()
			}
			time.Sleep(time.Second)
		}
		killAll()
		live(1, 1, "before-")
		killAll()
		originals := []func(){snapshots[0](), snapshots[1](), snapshots[2]()}
		live(2, 60, "staging-")
		killAll()
		bringCopy := snapshots[2]()
		for _, restore := range originals {
			restore()
		}
		live(1, 1, "real-")
		// Two followers may never have exchanged a stamp. A copy that only one original can tell is an open bug, with tests of its own.
		c.Nodes[0].Kill()
		time.Sleep(10 * time.Second)
		c.Nodes[0].Start()
		time.Sleep(10 * time.Second)
		moved.Kill()
		time.Sleep(10 * time.Second)
		for i := range 150 {
			twinsPay(t, c, c.Nodes[0], 1, fmt.Sprint("without-it-", i))
		}

		bringCopy()
		moved.Start()
		time.Sleep(10 * time.Second)
		if a, b, third := convicted[0].Load(), convicted[1].Load(), convicted[2].Load(); a != 0 || b != 0 || third != 1 {
			t.Fatalf("the originals were set aside %d and %d times, and the copy %d times", a, b, third)
		}
		time.Sleep(30 * time.Second)
		c.Nodes[0].Kill()
		time.Sleep(15 * time.Second)
		first, ok := twinsPaid(c, moved, 1)
		if second, _ := twinsPaid(c, moved, 2); !ok || first != 152 || second != 0 {
			t.Fatalf("the originals acknowledged 152 cents and 0, and it reads %d and %d (answered: %v)", first, second, ok)
		}
	})
}
