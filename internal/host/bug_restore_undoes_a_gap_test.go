//go:build openbugs

package host_test

import (
	"testing"
	"time"
)

// The second of two pieces is applied behind a gap. Then both ends go back to before the first, as in a restore.
func TestBugRestoreUndoesAGap(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x beat>tick; tick: x; x: pay")
		backup := []replica{s.copyOf(shop), s.copyOf(ledger)}
		s.play("a")
		s.recover(backup[1])
		time.Sleep(6 * time.Second)
		s.Must(s.unpark(s.wantParked(1)[0], false).err)
		time.Sleep(time.Second)
		s.recover(backup...)
		s.play("a")
		time.Sleep(6 * time.Second)
		if keys := s.payments(); keys > 2 {
			s.t.Errorf("2 calls have had %d keys", keys)
		}
	})
}
