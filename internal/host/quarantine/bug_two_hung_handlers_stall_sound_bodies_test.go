package quarantine

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// Hung reads have every place and the spare. A sound body waits for the sandbox's start once, and not after each pause.
func TestBugTwoHungHandlersStallSoundBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, p := withSandbox(t, nil), reading(new(atomic.Int32))
		q.program, q.readers = p, newReaders(2)
		q.readers.places <- struct{}{}
		q.readers.spares <- struct{}{}
		q.pool = sandbox.NewPool(func() (sandbox.Process, error) {
			near, far := net.Pipe()
			time.AfterFunc(17*time.Second, func() { sandbox.Serve(far, p, nil) })
			return piped{near}, nil
		})
		for round := range 3 {
			began := time.Now()
			if err := q.VetBody(t.Context(), callThat(1, "sound"), 2*time.Second); err != nil || round > 0 && time.Since(began) > time.Second {
				t.Errorf("a sound body has waited for %v, and got %v", time.Since(began), err)
			}
			time.Sleep(time.Minute)
		}
	})
}
