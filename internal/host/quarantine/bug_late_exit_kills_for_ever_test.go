//go:build openbugs

package quarantine

import (
	"path/filepath"
	"testing"
	"time"
)

// Each firing of a timer returns, and leaves a goroutine that calls os.Exit. Go writes no report of that.
func TestBugLateExitKillsForEver(t *testing.T) {
	file, deaths := filepath.Join(t.TempDir(), "quarantine"), 0
	for firing := range uint64(20) {
		q := open(file) // the last was never closed
		if q.suspects.judge(call(firing).id(), time.Now()) == trusted {
			_, _ = q.Run(t.Context(), call(firing))
			deaths++
		}
	}
	if deaths > 3 {
		t.Errorf("the handler is still trusted after %d deaths", deaths)
	}
}
