package witness

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/test/memmap"
)

// runThree runs a story on three nodes that have pages. b is the one that it is about.
func runThree(t *testing.T, story func(a, b, c *node)) {
	run(t, 3, func(_ *world, n []*node) {
		stop(n...)
		for _, n := range n {
			n.memory = new(memmap.Machine)
		}
		start(n...)
		for _, n := range n {
			n.is("trusted")
		}
		story(n[0], n[1], n[2])
	})
}

func (n *node) reboot() { n.memory.PowerOff() }

func (n *node) copyDisk() *vfs.MemFS { return n.files.CrashClone(vfs.CrashCloneCfg{}) }

// restart stops the node if it runs, and checks the verdict on its next life.
func (n *node) restart(want string) {
	n.world.t.Helper()
	stop(n)
	n.start()
	n.is("")
	n.is(want) // by now it has given up on the silent
}

func TestPageAndOnePeerClearARestart(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		stop(a)
		for range 3 {
			b.restart("trusted")
			c.restart("trusted")
		}
		stop(c)
		b.restart("none yet from n0, n2; the word of either may do")
	})
}

func TestTwoDisksOutliveTheThirdAndAStopOfAll(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		stop(a, b, c)
		c.wipe()
		a.start()
		b.restart("trusted")
		a.is("trusted")
	})
}

func TestUnplannedRebootWaitsForBothPeers(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		stop(a, b)
		b.reboot()
		b.restart("none yet from n0")
		b.write()
		b.restart("none yet from n0") // the page that it made meanwhile is no evidence
		a.start()
		b.is("trusted")
	})
}

func TestOldCopyIsBehindItsPage(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		b.age(a)
		stop(a)
		b.restart("none yet from n0")
		b.restart("none yet from n0")
		a.start()
		b.is("stale")
	})
}

func TestPageConvictsWhenEveryPeerHasForgotten(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		b.age()
		b.restart("stale")
	})
}

func TestOldCopyWaitsForAMajorityThatCanRebuildIt(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		b.age()
		stop(a, c)
		c.start()
		b.restart("none yet from n0")
		stop(c)
		a.reboot()
		a.start() // both have answered now, but a has heard only b
		b.is("rebuilt once a majority")
		c.start()
		b.is("stale")
	})
}

func TestClusterThatWasRestoredAsAWholeIsNotSetAside(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		run(t, size, func(w *world, nodes []*node) {
			stop(nodes...)
			copies := map[*node]*vfs.MemFS{}
			for _, n := range nodes {
				copies[n], n.memory = n.copyDisk(), new(memmap.Machine)
			}
			start(nodes...)
			for _, n := range nodes {
				n.is("trusted")
				n.write()
				n.write()
				n.write()
			}
			stop(nodes...)
			for _, n := range nodes {
				n.files = copies[n]
			}
			start(nodes...)
			for _, n := range nodes {
				n.is("run `keelhaul recover --old-folders`")
			}
			for _, n := range nodes { // the last is not set aside for the majority that went before it
				n.is("run `keelhaul recover --old-folders`")
				if n.witness.Vouch() == nil {
					t.Error("a disk that is known to be old is vouched for")
				}
				n.witness.Rewound()
				n.is("trusted")
			}
			nodes[0].restart("trusted") // its page has gone back with it
		})
	}
}

func TestPageOfAnEarlierIdentityIsGone(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		stop(a, b)
		first := b.files
		b.wipe()
		batch := b.disk.DB.NewBatch()
		b.world.must(errors.Join(b.disk.Enrol(batch, 1), batch.Close()))
		stop(b)
		b.files = first
		b.restart("none yet from n0")
	})
}

// The disk is copied to another machine and runs there. What was left behind still has its page.
func TestDiskThatMovedOnIsNotClearedByItsOldPage(t *testing.T) {
	for _, copied := range []string{"before the move", "after the move"} {
		t.Run(copied, func(t *testing.T) {
			runThree(t, func(a, b, c *node) {
				stop(b)
				oldMachine, oldDisk := b.memory, b.copyDisk()
				b.memory = new(memmap.Machine)
				b.restart("trusted")
				stop(c)
				if copied == "after the move" {
					oldDisk = b.copyDisk()
				}
				b.write(a)
				stop(a, b)

				b.memory, b.files = oldMachine, oldDisk
				c.start()
				b.restart("none yet from n0")
			})
		})
	}
}

func TestNumberThatTwoPagesClaimedIsGrantedToNeither(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		stop(a, b)
		oldMachine, oldDisk := b.memory, b.copyDisk()
		b.start() // it claims first, and is stopped while it gives a some time
		synctest.Wait()
		stop(b)
		a.start()
		b.memory = new(memmap.Machine)
		b.restart("trusted")
		b.write(a)
		stop(a, b)

		b.memory, b.files = oldMachine, oldDisk
		b.restart("none yet from n0")
	})
}

func TestStopBesideBothPeersDependsOnNeither(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		for _, lost := range []*node{a, c} {
			stop(b, lost)
			b.restart("trusted")
			lost.restart("trusted")
		}
	})
}

// In each story b goes on from a clean stop, and only a hears of it. Then a copy from
// that stop comes back after a reboot, beside the peer that saw it stop.
func TestCopyFromACleanStopCannotGoOnTwice(t *testing.T) {
	stories := map[string]func(a, b, c *node){
		"cleared by both": func(a, b, c *node) {
			b.reboot()
			b.restart("none yet from n0")
			a.restart("trusted")
			b.is("trusted")
		},
		"and the peer then crashes": func(a, b, c *node) {
			b.reboot()
			a.start()
			b.restart("trusted")
			c.restart("trusted")
		},
		"cleared by its page": func(a, b, c *node) {
			stop(c)
			a.start()
			b.restart("trusted")
		},
		"and the peer's disk goes back too": func(a, b, c *node) {
			before := c.copyDisk()
			b.reboot()
			a.start()
			b.restart("trusted")
			stop(c)
			c.files = before
		},
	}
	for name, goOn := range stories {
		t.Run(name, func(t *testing.T) {
			runThree(t, func(a, b, c *node) {
				stop(a)
				stop(b)
				atTheStop := b.copyDisk()
				goOn(a, b, c)
				b.write(a)
				stop(a, b)

				b.files = atTheStop
				b.reboot()
				if c.disk == nil {
					c.start()
				}
				b.restart("none yet from n0")
			})
		})
	}
}

func TestAnswerCountsOnlyOnceTheClaimIsSaved(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		var stalled atomic.Bool
		release := make(chan struct{})
		c.hook = func(op errorfs.Op) error {
			if stalled.Load() && op.Kind == errorfs.OpFileSyncData {
				<-release
			}
			return nil
		}
		c.restart("trusted")
		stalled.Store(true)
		stop(b)
		b.reboot()
		b.restart("none yet from n2")
		close(release)
		b.is("trusted")
	})
}
