//go:build openbugs

package placement

import "testing"

// No figure shows how much a node can bear. So a shard is given to one that it overloads, and has to be taken back.
func TestBugShardMovesTwiceDuringAnOverload(t *testing.T) {
	checkSteadyMoves(t, func(m steadyMove) bool { return m.nth == 1 || m.nth == 2 && !m.overload })
}
