package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/standin"
)

// The caller of "a" is told to send it again, and does so behind "b". The host may have had the id
// "a" all along, so naming it cannot keep "c" behind "b".
func TestBugResendLetsLaterMessageOvertake(t *testing.T) {
	for name, pause := range map[string]time.Duration{"at once": 0, "once the client has settled it": time.Minute} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, client.Config{}, func(w *world) {
				w.Play(failing("a", 1, standin.Hang))
				ctx, cancel := context.WithTimeout(w.Context(), 100*time.Millisecond)
				defer cancel()
				w.send(ctx, "box", "a", client.InOrderNew).want(ended(context.DeadlineExceeded, true))
				time.Sleep(pause)

				w.Play(failing("b", 3, standin.Hang))
				w.chain("box", "b", "a", "c")[2].want(nil)
				w.wantTurns("box", "a", "b", "c")
			})
		})
	}
}
