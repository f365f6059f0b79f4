//go:build openbugs

package memcluster_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The first node restarts too, before the second is back.
func TestBugBothNodesDieAsTheSecondJoins(t *testing.T) {
	secondNodeDies(t, func(first *memcluster.Node) {
		first.Kill()
		first.Start()
	})
}
