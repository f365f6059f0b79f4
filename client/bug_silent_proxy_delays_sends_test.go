package client_test

import (
	"testing"
	"time"
)

// The limit is that of [TestBugAProxyThatClosesStarvesItsClient], whose proxy says that it closes.
func TestBugSilentProxyDelaysSends(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		defer w.closeInSilence()()
		if longest := (balancer{hosts: 1, named: true}).stream(w, 30*time.Second); longest > 4*time.Second {
			w.Errorf("a message took %v behind a proxy that closes in silence", longest)
		}
	})
}
