package membership

import "github.com/prometheus/client_golang/prometheus"

type metrics struct {
	sent, received, exchanges, departures, lapses prometheus.Counter

	all []prometheus.Collector
}

func newMetrics(m *Membership) *metrics {
	x := new(metrics)
	counter := func(name, help string) prometheus.Counter {
		c := prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
		x.all = append(x.all, c)
		return c
	}
	gauge := func(name, help string, read func() float64) {
		x.all = append(x.all, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read))
	}
	x.sent = counter("keelhaul_gossip_sent_bytes_total", "Bytes sent from the gossip port, without IP headers.")
	x.received = counter("keelhaul_gossip_received_bytes_total", "Bytes received on the gossip port, without IP headers.")
	x.exchanges = counter("keelhaul_gossip_joins_total", "Attempts to swap whole member lists with another node.")
	x.departures = counter("keelhaul_gossip_departures_total", "Members that dropped out of this node's view, dead or leaving.")
	x.lapses = counter("keelhaul_lease_lapses_total", "Times that this node lost the majority lease.")
	gauge("keelhaul_gossip_members", "Members alive in this node's view, itself included.", func() float64 {
		return float64(len(m.View().members))
	})
	gauge("keelhaul_lease_remaining_seconds", "Time left on the majority lease; 0 in a minority.", func() float64 {
		return max(0, instant(m.leaseEnd.Load()).since(m.clock.now()).Seconds())
	})
	return x
}

func (x *metrics) register(r prometheus.Registerer) { r.MustRegister(x.all...) }

// unregister makes room for the next life of a node that rebuilds itself.
func (x *metrics) unregister(r prometheus.Registerer) {
	for _, c := range x.all {
		r.Unregister(c)
	}
}
