package witness

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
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

// All nodes are started on old copies, wait, and say to put the newer folders back. That must end the wait,
// although the copies have meanwhile ruled on each other's claims.
func TestBugTrueDiskIsTakenForOld(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		nodes := []*node{a, b, c}
		var copies, originals []*vfs.MemFS
		for _, n := range nodes {
			copies = append(copies, n.copyDisk())
		}
		for _, n := range nodes {
			n.write()
		}
		stop(nodes...)
		for i, n := range nodes {
			originals, n.files = append(originals, n.files), copies[i]
		}
		start(nodes...)
		for _, n := range nodes {
			n.is("put the newer folder back")
		}
		stop(nodes...)
		for i, n := range nodes {
			n.files = originals[i]
		}
		start(nodes...)
		for _, n := range nodes {
			n.is("trusted")
		}
	})
}

// An empty disk that is never admitted leaves the page as it was: proof for the true disk, and against its copies.
func TestPageOutlastsADiskThatNeverEnrols(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		old := b.copyDisk()
		b.write()
		stop(a, b)
		current := b.files
		b.wipe()
		b.write()
		stop(b)

		b.files = old
		b.restart("none yet from n0")
		if b.disk.Origin().Verdict != disk.PageAhead {
			t.Error("the page does not convict the old copy")
		}
		stop(b)
		b.files = current
		b.restart("trusted")
	})
}
