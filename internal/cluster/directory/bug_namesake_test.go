package directory

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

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
