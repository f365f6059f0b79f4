package stage

import "slices"

// These clusters cannot lose just any machine or zone, so they record no placements for that check.

// gauges keep their state in a binary form.
var gauges = numbered("gauge/g", 8)

// single kills, stops and pauses a cluster of one, under every sort of load.
func single(s *stage) {
	s.found()
	s.startEveryone()
	s.startLockers()
	s.startGauges()
	sleep(2)
	s.deal("kill-all", "kill-all", "kill-all", "kill-all", "kill-all", "term-all", "stop-all")
	s.finish()
}

func (s *stage) startGauges() {
	s.track(gauges...)
	s.probe(gauges, "poke", object{})
	s.spray(0.05, func() { s.read(s.anyNode(), pick(gauges), 1500) })
}

// twoZones cuts a zone of two nodes from one of three, and then kills it. No actor is allowed to wait.
func twoZones(s *stage) {
	larger, inSmaller := names(s.nodes()[:3]), s.nodes()[3]
	s.found()
	for _, actor := range slices.Concat(shipments, accounts) {
		replicas := s.placeOf(actor).Replicas
		outside := slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return slices.Contains(larger, name) })
		s.expect("placement", "the larger zone has most of a shard's replicas", true, 2*len(outside) < len(replicas), actor, replicas)
	}
	s.startEveryone()
	for _, name := range []string{"cut", "kill"} {
		hosts := slices.ContainsFunc(shipments, func(actor string) bool { return s.hostOf(actor).domain == inSmaller.domain })
		s.expect("complete", "the smaller zone hosts something before the "+name, true, hosts)
		deck[name](s.newFault(name, inSmaller))
		s.awaitWhole(name)
		sleep(10) // for it to be given shards to host again
	}
	s.finish()
}
