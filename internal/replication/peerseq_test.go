package replication

import (
	"math/rand/v2"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Any message that was ever sent may arrive at any time, and again, also from a process that has ended.
func TestNoLateOrRepeatedMessageNamesAPeerSeqToCome(t *testing.T) {
	type message struct{ ours, theirs peerSeq }
	random := rand.New(rand.NewPCG(1, 1))
	start := func() *peerSeqs {
		ps := newPeerSeqs()
		ps.first = peerSeq(random.Uint64())
		return ps
	}
	nodes, steps := [2]*peerSeqs{start(), start()}, 0
	var sent [2][]message
	for now := range tick(100_000) {
		self := random.IntN(2)
		peer, inbox := ident.Node(1-self), sent[1-self]
		with := nodes[self].get(peer)
		switch dice := random.IntN(1000); {
		case dice == 0:
			nodes[self] = start()
		case dice < 500 || len(inbox) == 0:
			sent[self] = append(sent[self], message{with.ours, with.theirs})
		default:
			m := inbox[len(inbox)-1-random.IntN(min(len(inbox), 1<<random.IntN(12)))]
			if m.theirs.after(with.ours) {
				t.Fatalf("at %d a node at number %d is told of %d", now, with.ours, m.theirs)
			}
			nodes[self].hear(peer, m.ours, m.theirs, now)
			steps += int(nodes[self].get(peer).ours - with.ours)
		}
	}
	if steps < 1000 {
		t.Errorf("the numbers made only %d steps", steps)
	}
}
