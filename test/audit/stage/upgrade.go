package stage

import (
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

var tallies = numbered("tally/t", 24)

// deploy has a node run a release from its next start, which must come at once.
func (s *stage) deploy(n *node, release record.Release) {
	n.flags = []string{"--release", strconv.Itoa(release.Program)}
	s.record.Add(record.Event{Kind: record.Deploy, Node: n.name, Release: &release})
}

func (s *stage) upgradeNode(n *node, release record.Release) {
	s.newFault("term", n).stopFor(1, func(n *node) {
		n.terminate()
		s.deploy(n, release)
	}, n)
	s.awaitCheck(n)
}

// upgrade replaces the program one node at a time, and fails the new nodes so that
// what they have migrated falls to the old ones.
func upgrade(s *stage) {
	nodes := s.nodes()
	for _, n := range nodes {
		s.deploy(n, record.Release{Program: 1})
	}
	s.found()
	s.startShipments()
	s.track(tallies...)
	for _, tally := range tallies { // a client each, since some must wait for most of the run
		s.loop(1, 0.4, func() {
			s.insist(s.compose(tally, "add", record.Body{Serial: s.serials.Add(1), To: keyOf(pick(tallies))}), s.anyNode)
		})
	}
	s.spray(0.1, func() { s.send(s.anyNode(), s.compose(pick(tallies), "bump", object{}), 1000) })
	s.spray(0.03, func() { s.read(s.anyNode(), pick(tallies), 1500) })
	s.track(lockers[:4]...)
	for _, locker := range lockers[:4] {
		s.loop(1, 0.4, func() { s.insist(s.compose(locker, "put", record.Body{Key: pick(slotKeys), Value: 1}), s.anyNode) })
	}
	s.probe(lockers[:4], "poke", object{})
	s.loop(1, 1, func() { s.listStuck(record.Parked) })
	sleep(4)

	for i, fault := range []string{"kill", "cut", "restart"} {
		s.upgradeNode(nodes[i], record.Release{Program: 2})
		sleep(6)
		deck[fault](s.newFault(fault, nodes[i]))
		s.awaitWhole(fault)
	}
	s.await("upgrade", "nothing is parked once the last node is upgraded", 15*time.Second, func() bool {
		stuck, whole := s.listStuck(record.Parked)
		return whole && len(stuck) == 0
	})
	s.deal("kill-all", "old")
	s.finish()
}
