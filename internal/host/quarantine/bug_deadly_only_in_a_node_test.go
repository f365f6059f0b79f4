//go:build openbugs

package quarantine

import (
	"testing"
	"testing/synctest"
)

// The handler refuses in a sandbox, for lack of data. In a node it gets further, and calls os.Exit.
func TestBugDeadlyOnlyInANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, deaths := withSandbox(t, harmless), 0
		for ; deaths < 10 && inNode(t, q, call(1)); deaths++ {
			q.learn(diedAt(call(1)))
		}
		if deaths > 2 {
			t.Errorf("one message passes its rehearsals, and has killed %d nodes", deaths)
		}
	})
}
