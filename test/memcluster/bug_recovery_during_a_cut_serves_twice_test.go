//go:build openbugs

package memcluster_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The lone node sees what it would if the other two were dead, and they see what they would if it were.
func TestBugRecoveryDuringACutServesTwice(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		lone, _ := recoverDuringACut(t, c)
		if paid, ok := twinsPaid(c, lone, 1); ok && paid != 3 {
			t.Errorf("both sides have taken a cent, and one reads %d of 3", paid)
		}
	})
}
