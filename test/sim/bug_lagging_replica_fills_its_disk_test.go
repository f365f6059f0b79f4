//go:build openbugs

package sim

import (
	"io"
	"regexp"
	"testing"
)

// playUntil plays seeds until one fails with the symptom.
func playUntil(t *testing.T, symptom string, seeds ...uint64) {
	for _, seed := range seeds {
		Run(t, Draw(seed), io.Discard, func(t *testing.T, o Outcome) {
			if o.Err != nil && regexp.MustCompile(symptom).MatchString(o.Err.Error()) {
				t.Errorf("seed %d: %v", seed, o.Err)
			}
		})
		if t.Failed() {
			return
		}
	}
}

func TestBugLaggingReplicaFillsItsDisk(t *testing.T) {
	playUntil(t, "stopped by itself: .*no space left", 11000009, 11000023, 11000034, 11000035, 11000031)
}
