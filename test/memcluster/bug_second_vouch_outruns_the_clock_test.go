//go:build openbugs

package memcluster_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The machines reboot after the first vouch, and the second comes before the clock has passed those boots.
func TestBugSecondVouchOutrunsTheClock(t *testing.T) {
	vouchedTwice(t, func(c *memcluster.Cluster) {
		rebootEach(c)
		rebootEach(c)
	})
}
