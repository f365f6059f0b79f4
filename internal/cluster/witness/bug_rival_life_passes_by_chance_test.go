package witness

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memmap"
)

// A cluster of one is restored on purpose, and goes on. Then the folder that was given up is put back.
func TestBugRivalLifePassesItsPage(t *testing.T) {
	run(t, 1, func(w *world, nodes []*node) {
		n := nodes[0]
		stop(n)
		snapshot, givenUp := n.files, n.files
		n.memory = new(memmap.Machine)
		for before := uint64(0); ; { // until the later of two lives has the lower numbers
			n.files = snapshot
			n.files = n.copyDisk()
			n.start()
			n.witness.Rewound()
			n.is("trusted")
			if n.disk.Syncs() < before {
				break
			}
			before, givenUp = n.disk.Syncs(), n.files
			stop(n)
			n.behind += time.Minute // a vouched life's numbers follow its clock
		}
		for range 10 {
			n.write()
		}
		stop(n)
		n.files = givenUp
		n.restart("this machine saw its disk go further")
	})
}

// Two machines begin the same boot from one snapshot, and a replica peer hears only the second.
// The first has forgotten what the second told that peer, although its own page agrees with it.
func TestBugRivalLifeCountsAsProven(t *testing.T) {
	run(t, 5, func(w *world, nodes []*node) {
		n := nodes[0]
		stop(n)
		first := node{files: n.files}
		for snapshot, before := n.files, uint64(0); ; {
			n.files, n.memory = snapshot, new(memmap.Machine)
			n.files = n.copyDisk()
			n.restart("trusted")
			if n.disk.Syncs() < before {
				break
			}
			before, first.files, first.memory = n.disk.Syncs(), n.files, n.memory
			stop(n)
		}
		for range 10 {
			n.write(nodes[1])
		}
		stop(n)
		n.files, n.memory = first.files, first.memory
		n.restart("trusted")
		n.boots(2) // so its replicas ask their peers before they vote
	})
}
