//go:build openbugs

package quarantine

import (
	"testing"
	"testing/synctest"
	"time"
)

// A sound call was running at four kills, in a program without a sandbox.
func TestBugFourKillsBarAMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := open("")
		q.learn(diedAt(call(1)), diedAt(call(1)), diedAt(call(1)))
		time.Sleep(probation)
		q.learn(diedAt(call(1)))
		if time.Sleep(15 * time.Second); !inNode(t, q, call(1)) {
			t.Error("15 s after the last kill it still fails unrun")
		}
	})
}
