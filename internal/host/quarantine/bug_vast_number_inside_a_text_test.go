package quarantine

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// reading is a program whose unmarshaler hangs on every body but "sound", and counts how often.
func reading(hung *atomic.Int32) sandbox.Program {
	read := func(body []byte) {
		if time.Sleep(time.Millisecond); string(body) != "sound" {
			hung.Add(1)
			time.Sleep(30 * time.Second)
		}
	}
	p := handling(func(in app.Input) error {
		if read(in.Body); in.BodyRead != nil {
			in.BodyRead()
		}
		return nil
	})
	h := p.Types["shipment"].Handlers["other"]
	h.Identify = func(in app.Input, _ uint32) (none app.Identity) { read(in.Body); return none }
	h.Unmarshals, h.Vast = true, func(body []byte) bool { return string(body) == "vast" }
	return p
}

func TestBugBodiesTakeEveryProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inNode, inSandbox, launches atomic.Int32
		q := withSandbox(t, func(func()) sandbox.Program { launches.Add(1); return reading(&inSandbox) })
		q.program, q.readers = reading(&inNode), newReaders(4)
		burst := func(body string) (ran int32) {
			var all sync.WaitGroup
			for i := range uint64(60) {
				all.Go(func() {
					c := call(i)
					if c.Input.Body = []byte(body); q.VetBody(t.Context(), c, 2*time.Second) == nil {
						atomic.AddInt32(&ran, 1)
						go q.program.Run(t.Context(), &c.Call)
					}
				})
			}
			all.Wait()
			return ran
		}
		if ran := burst("sound"); ran != 60 || launches.Load() > 0 {
			t.Errorf("%d sound bodies were read, with %d sandboxes", ran, launches.Load())
		}
		if ran := burst("vast"); ran != 0 {
			t.Errorf("%d vast bodies were read in the node", ran)
		}
		if burst("endless"); inNode.Load() != 2 {
			t.Errorf("%d reads hang in a node of 4 processors", inNode.Load())
		}
		if began, ran := time.Now(), burst("sound"); ran != 60 || time.Since(began) >= readPatience {
			t.Errorf("beside those, %d sound bodies were read in %v", ran, time.Since(began))
		}
	})
}
