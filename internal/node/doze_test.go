package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

type fakeProcessors struct {
	used atomic.Int64
	one  atomic.Bool
}

func (p *fakeProcessors) Used() time.Duration { return time.Duration(p.used.Load()) }

func (p *fakeProcessors) KeepOne() func() {
	p.one.Store(true)
	return func() { p.one.Store(false) }
}

func TestNodeHasOneProcessorOnlyWhileThatIsPlenty(t *testing.T) {
	runLone(t, false, func(n *lone) {
		n.found()
		n.stop()
		<-n.exit
		p := new(fakeProcessors)
		n.config.Processors, n.config.Env.Metrics = p, prometheus.NewRegistry()
		n.start()
		expect := func(when string, after time.Duration, one bool) {
			t.Helper()
			if time.Sleep(after); p.one.Load() != one {
				t.Fatalf("%s: one processor is %v", when, !one)
			}
		}
		const soon = rouseWithin + time.Millisecond
		expect("at the start", time.Second, false)
		expect("at rest", 2*spell, true)

		p.used.Add(int64(rouseWithin))
		expect("in heavy work without requests", soon, false)
		expect("after that", spell+soon, true)

		for range 2 * quietWork {
			if response, err := n.client.Get("http://10.0.0.1:80/v1/actors/shipment/1"); err == nil {
				response.Body.Close()
			}
		}
		expect("under load", soon, false)
		expect("after the load", 2*spell+soon, true)

		n.stop()
		<-n.exit
		expect("after a stop", 0, false)
	})
}
