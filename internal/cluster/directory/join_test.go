package directory

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// A newcomer dies while its request waits, and starts again as another disk. Requests
// that wait for the roster are taken in any order, and the dead one's must not retire the living.
func TestBugDeadNewcomerRetiresItsSuccessor(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		g, busy := c.directoryLeader().controller.Load(), make(chan struct{})
		go g.submit(c.Context(), func(*placement.Table) (placement.Rows, error) {
			select {
			case <-busy:
			case <-g.ctx.Done():
			}
			return placement.Rows{}, nil
		})
		time.Sleep(2 * roundGap)
		awaitRequests := func(n int) {
			c.await(callTimeout, func() error {
				g.inbox.Lock()
				defer g.inbox.Unlock()
				if len(g.edits) < n {
					return fmt.Errorf("%d requests wait, and not %d", len(g.edits), n)
				}
				slices.Reverse(g.edits)
				return nil
			})
		}
		newcomer := c.add("n4")
		awaitRequests(1)
		newcomer.wipe()
		awaitRequests(2)
		close(busy)

		time.Sleep(2 * callTimeout)
		if t := g.Table(); !t.Seated(newcomer.Self.ID) {
			c.Fatalf("the seat has gone from the disk that runs, %v, to %v", newcomer.Self.ID, t.Named("n4").ID)
		}
		c.awaitWhole(time.Minute)
	})
}

// withReplaced has the third node's machine die, and another take its name. The old one is down.
func withReplaced(t *testing.T, test func(c *testCluster, old, successor *testNode)) {
	withFounded(t, 3, func(c *testCluster) {
		old := c.nodes[2]
		old.kill()
		successor := c.add(old.name)
		c.awaitWhole(2 * time.Minute)
		test(c, old, successor)
	})
}

// comeBack starts a node that was replaced. It finds that out, and starts again as a new disk.
func (n *testNode) comeBack() {
	n.start()
	time.Sleep(5 * time.Second)
	n.kill()
	n.start()
	time.Sleep(5 * time.Second)
}

// The successor has set aside the only disk with the last marks. Which of the two gets the name goes by their random ids.
func TestBugRecoveryIgnoresANamesakesDisk(t *testing.T) {
	withReplaced(t, func(c *testCluster, old, successor *testNode) {
		behind, lost := c.nodes[0], c.nodes[1]
		old.comeBack()
		behind.kill()
		c.mark()
		time.Sleep(time.Second)
		lost.kill()
		c.condemn(successor)
		behind.start()
		for time.Sleep(10 * time.Second); old.Self.ID > successor.Self.ID; time.Sleep(10 * time.Second) {
			for _, n := range []*testNode{old, successor} {
				n.kill()
				n.start()
			}
		}
		if plan, err := behind.Recover(c.Context(), api.Recover{}); err == nil || !strings.Contains(err.Error(), successor.Self.Addr) {
			t.Fatalf("the plan is %+v, with error %v", plan, err)
		}

		old.kill()
		time.Sleep(10 * time.Second)
		c.salvage(behind)
		lost.wipe()
		c.awaitWhole(3 * time.Minute)
	})
}

func TestBugReplacedMachineOustsItsSuccessor(t *testing.T) {
	withReplaced(t, func(c *testCluster, old, successor *testNode) {
		old.comeBack()
		if got := c.nodes[0].Status().Namesakes; !slices.Equal(got, []string{old.name + " at " + old.Self.Addr}) {
			t.Errorf("the status has the namesakes %q", got)
		}
		disk := successor.Self.ID
		successor.kill()
		time.Sleep(testGrace / 2)
		successor.start()
		if time.Sleep(10 * time.Second); !c.nodes[0].Table().Seated(disk) {
			t.Fatal("a restart has cost the successor its seat")
		}

		successor.kill() // for good
		c.awaitWhole(3 * time.Minute)
	})
}

// The cluster's version rises while a newcomer's request waits. It had found the version fit, and now cannot run.
func TestBugOlderNewcomerTakesASeat(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		g, rise := c.directoryLeader().controller.Load(), make(chan struct{})
		go g.submit(c.Context(), func(t *placement.Table) (placement.Rows, error) {
			<-rise
			settings := t.Settings
			settings.ClusterVersion++
			return placement.Rows{Settings: &settings}, nil
		})
		time.Sleep(2 * roundGap)
		newcomer := c.add("n4")
		time.Sleep(callTimeout / 2)
		close(rise)

		time.Sleep(2 * callTimeout)
		if g.Table().Seated(newcomer.Self.ID) || !strings.Contains(newcomer.Waiting(), "run a newer program") {
			c.Fatalf("a node that cannot take part is admitted, or is not told why: %q", newcomer.Waiting())
		}
	})
}
