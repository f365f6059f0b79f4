package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
)

func TestIdleNodeLetsGoOfItsActors(t *testing.T) {
	runLone(t, false, func(n *lone) {
		n.found()
		n.pay(200, "")
		time.Sleep(spell * spellsToForget / 2)
		n.pay(200, "")
		n.expect("GET", "/metrics", "", 200, "keelhaul_host_activations_total 1\n")
		time.Sleep(spell * spellsToForget)
		n.pay(200, `"position":3`)
		n.expect("GET", "/metrics", "", 200, "keelhaul_host_activations_total 2\n")
	})
}

func TestNodeThatIsOnlyReadDoesNotRest(t *testing.T) {
	runLone(t, false, func(n *lone) {
		n.found()
		n.pay(200, "")
		rests := n.stopToCountCollections()
		n.start()
		time.Sleep(time.Second)
		for start := time.Now(); time.Since(start) < 3*spell; time.Sleep(spell / quietWork / 2) {
			if response, err := n.client.Get("http://10.0.0.1:80/v1/actors/shipment/1"); err == nil {
				response.Body.Close()
			}
		}
		if rests.Load() > 0 {
			t.Fatal("it rested under load")
		}
		if time.Sleep(2 * spell); rests.Load() == 0 {
			t.Fatal("it did not rest after the load")
		}
	})
}

// To shrink its cache a node asks the store for figures, and that waits for any
// write to the store's manifest.
func TestRestOnAStalledDiskDoesNotHoldUpAStop(t *testing.T) {
	runLone(t, false, func(n *lone) {
		n.stop()
		<-n.exit
		var stuck atomic.Bool
		defer stuck.Store(false)
		n.config.Env.Metrics = prometheus.NewRegistry()
		n.config.Env.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			for stuck.Load() && op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") {
				time.Sleep(time.Second)
			}
			return nil
		}))
		n.start()
		n.found()
		stuck.Store(true)
		n.expect("POST", "/v1/actors/shipment/1/carrier_event", `{"code": "`+strings.Repeat("x", 900<<10)+`"}`, 200, "") // for a flush
		time.Sleep(3 * spell)
		n.expect("GET", "/v1/cluster", "", 200, "its disk has stalled")
		n.stop()
		select {
		case <-n.exit:
		case <-time.After(5 * time.Second):
			t.Fatal("the node has not stopped")
		}
	})
}

// stopToCountCollections stops the node, and returns a count of the collections in its next life.
func (n *lone) stopToCountCollections() *atomic.Int64 {
	n.stop()
	<-n.exit
	collections := new(atomic.Int64)
	n.config.Resting = func() { collections.Add(1) }
	n.config.Env.Metrics = prometheus.NewRegistry()
	return collections
}
