package witness

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memmap"
)

// boots checks at how many of its starts a disk was trusted without proof.
func (n *node) boots(want uint64) {
	n.world.t.Helper()
	if got := n.disk.Boot(); got != want {
		n.world.t.Fatalf("%s is in boot %d, want %d", n.name, got, want)
	}
}

func TestOnlyAPageIsProof(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		first := b.disk.Boot()
		b.restart("trusted")
		b.boots(first)

		stop(b)
		b.reboot()
		b.restart("trusted")
		b.boots(first + 1)
		b.restart("trusted")
		b.boots(first + 1)
	})
}

func TestPageAndABareMajorityClearARestart(t *testing.T) {
	run(t, 5, func(_ *world, n []*node) {
		n[0].memory = new(memmap.Machine)
		n[0].restart("trusted")
		stop(n[1], n[2])
		n[0].restart("trusted")
		n[0].boots(1)
		stop(n[3])
		n[0].restart("needs the word of 2 peers")
	})
}

// c grants b's claim while it is itself still starting, in a sync that takes no number.
// Then its disk goes back, and only its page can tell.
func TestPeerThatLostAGrantDoesNotGrantAgain(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		stop(a, c)
		beforeTheGrant := c.copyDisk()
		c.setMute(true) // so that it stays untrusted
		c.start()
		saved := make(chan struct{})
		c.disk.Rule(b.disk.Node(), disk.Claim{Syncs: b.disk.Syncs(), Page: 1}, func() { close(saved) })
		if <-saved; c.disk.Trusted() {
			t.Fatal("the story failed: c was cleared")
		}
		stop(c)
		c.setMute(false)

		c.files = beforeTheGrant
		c.restart("none yet from n0")
		c.restart("none yet from n0")
	})
}

func TestStaleDiskDoesNotWaitForEverForNodesThatAreGone(t *testing.T) {
	run(t, 5, func(_ *world, n []*node) {
		n[0].age(n[3])
		stop(n[1], n[2])
		start(n[0])
		n[0].is("will be rebuilt once")
		time.Sleep(witnessRounds * askEvery)
		n[0].is("stale")
	})
}
