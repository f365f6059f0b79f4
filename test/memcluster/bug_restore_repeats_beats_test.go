//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"
)

// A rent is due for each minute that passes. After a restore, the beats of later minutes must not have the keys of earlier ones.
func TestBugRestoreRepeatsBeats(t *testing.T) {
	rentStory(t, "later beats have the keys of earlier ones", 6, func(b *books) {
		store := b.backUp()
		b.send("landlord/a/let", "1", "{}")
		time.Sleep(3 * time.Minute)
		b.startOver(store)
		b.send("landlord/a/let", "1", "{}")
		time.Sleep(3 * time.Minute)
	})
}
