//go:build openbugs

package directory

import (
	"testing"
	"time"
)

// The machine that was replaced is left running, and its successor is away for longer than the grace.
func TestBugReplacedMachineOutwaitsItsSuccessor(t *testing.T) {
	withReplaced(t, func(c *testCluster, old, successor *testNode) {
		old.comeBack()
		disk := successor.Self.ID
		successor.kill()
		time.Sleep(testGrace + 20*time.Second)
		successor.start()
		if time.Sleep(time.Minute); !c.nodes[0].Table().Seated(disk) {
			t.Fatal("a long restart has cost the successor its seat")
		}
	})
}
