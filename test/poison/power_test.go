package poison_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestALossOfPowerMakesNoNodeForgetAWarning(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		w.supervising(20*time.Second, func() { w.want(500, fatal.Report)(w.send("a", "1", Do{"die"})) })
		for _, n := range w.Nodes {
			n.PowerOff()
		}
		for _, n := range w.Nodes {
			n.Start()
		}
		if deaths := w.supervising(20*time.Second, func() { w.want(500, fatal.Report)(w.send("a", "1", Do{"die"})) }); deaths > 0 {
			t.Errorf("%d more deaths", deaths)
		}
	})
}

// The journal knows that a parked message is deadly, although every node has forgotten.
func TestAParkedCrashKillsNoNodeThatHasForgottenIt(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		w.supervising(20*time.Second, func() { w.want(200, "")(w.send("a", "1", Later{By: "timer", Bug: "die"})) })
		for _, n := range w.Nodes {
			n.PowerOff()
			w.Must(n.FS.Remove(n.FS.PathJoin(n.Config.Data, "incidents")))
		}
		for _, n := range w.Nodes {
			n.Start()
		}
		if deaths := w.Supervise(20 * time.Second); deaths > 0 || len(w.parked()) != 1 {
			t.Errorf("%d deaths, and parked: %+v", deaths, w.parked())
		}
	})
}

func TestLossesOfPowerSlowNoNode(t *testing.T) {
	play(t, 3, func(t *testing.T, w world) {
		for round, nodes := range [][]*memcluster.Node{w.Nodes, w.Nodes, w.Nodes[:1], w.Nodes[1:2]} {
			for _, n := range nodes {
				n.PowerOff()
			}
			time.Sleep(10 * time.Second)
			for _, n := range nodes {
				n.Start()
			}
			time.Sleep(time.Minute)
			w.sendToMany(fmt.Sprint(round))
			for _, n := range w.Nodes {
				w.want(200, "keelhaul_worker_calls_total 0\n")(n.Get("/metrics"))
			}
		}
	})
}
