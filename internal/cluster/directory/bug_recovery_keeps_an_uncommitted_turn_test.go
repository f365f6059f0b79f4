//go:build openbugs

package directory

import (
	"testing"
	"time"
)

// The survivor's disk is the same as if the others had committed its last entry, and acknowledged it.
func TestBugRecoveryKeepsAnUncommittedTurn(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		host := c.leaveCutOffHost(false)
		c.salvage(host)
		if time.Sleep(10 * time.Second); host.hasMark(1) {
			t.Error("an entry that was never committed is applied")
		}
	})
}
