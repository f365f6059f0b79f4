package node

import (
	"sync/atomic"
	"testing"
	"time"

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
		n.stop()
		<-n.exit
		var rests atomic.Int64
		n.config.Resting = func() { rests.Add(1) }
		n.config.Env.Metrics = prometheus.NewRegistry()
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
