package quarantine

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

func TestBugBodiesWaitForASandboxToStart(t *testing.T) {
	const soon = 4 * time.Second
	for _, c := range []struct {
		name       string
		setUp      time.Duration
		sameType   bool          // the first body is for the same handler
		firstTakes time.Duration // to read
		secondSoon bool
	}{
		{"the place is given back", 18 * time.Second, true, 2 * time.Second, true},
		{"another handler's read hangs", 18 * time.Second, false, time.Hour, true},
		{"and no sandbox gets ready", 25 * time.Second, false, time.Hour, true},
		{"its own handler's read hangs", 18 * time.Second, true, time.Hour, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var hung atomic.Int32
			q := withSandbox(t, nil)
			q.pool = sandbox.NewPool(func() (sandbox.Process, error) {
				near, far := net.Pipe()
				time.AfterFunc(c.setUp, func() { sandbox.Serve(far, reading(&hung), nil) })
				return piped{near}, nil
			})
			q.program, q.readers = reading(&hung), newReaders(2)
			handlers := q.program.Types["shipment"].Handlers
			handlers["another"] = new(*handlers["other"])
			first, second := call(1), call(2)
			if second.Input.Body = []byte("sound"); !c.sameType {
				first.Part = "another"
			}
			if err := q.VetBody(t.Context(), first, 2*time.Second); err != nil {
				t.Fatal(err)
			}
			defer time.AfterFunc(c.firstTakes, first.Input.BodyRead).Stop()
			began := time.Now()
			if err := q.VetBody(t.Context(), second, 2*time.Second); err != nil || (time.Since(began) < soon) != c.secondSoon {
				t.Errorf("%s: a sound body has waited %v: %v", c.name, time.Since(began), err)
			}
		})
	}
}
