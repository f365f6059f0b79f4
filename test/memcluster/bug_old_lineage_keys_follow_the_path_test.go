//go:build openbugs

package memcluster_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/journal"
)

// A cluster that was founded before there were scopes goes on making keys from causes, which have the names of timers.
func TestBugOldLineageKeysFollowThePath(t *testing.T) {
	withFlows(t, 3, func(_ *testing.T, b *flowBooks) {
		b.speak(journal.ScopesVersion - 1)
		b.Found(3, `"shards": 4`)
		b.speak(0)
		b.startOver(b.backUp())
		flows, store := tenOf(chain(b.ledger, byTimer)), b.backUp()
		b.play("a", flows...)
		b.startOver(store)
		b.play("a", flows...)
		b.want("after a restore", 1, flows...)
	})
}
