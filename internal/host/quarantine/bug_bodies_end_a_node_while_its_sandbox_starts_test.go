package quarantine

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// endlessWhileStarting sends endless bodies for many handlers to a node whose sandbox is slow to start. It returns how many the node reads.
func endlessWhileStarting(t *testing.T, cores int) (admitted int32) {
	synctest.Test(t, func(t *testing.T) {
		q, p := withSandbox(t, nil), reading(new(atomic.Int32))
		handlers := p.Types["shipment"].Handlers
		for i := range 20 {
			handlers[fmt.Sprint(i)] = new(*handlers["other"])
		}
		q.program, q.readers = p, newReaders(cores)
		q.pool = sandbox.NewPool(func() (sandbox.Process, error) {
			near, far := net.Pipe()
			time.AfterFunc(10*time.Second, func() { sandbox.Serve(far, p, nil) })
			return piped{near}, nil
		})
		var all sync.WaitGroup
		for i := range 20 {
			all.Go(func() {
				c := callThat(1, "endless")
				if c.Part = fmt.Sprint(i); q.VetBody(t.Context(), c, 2*time.Second) == nil {
					atomic.AddInt32(&admitted, 1)
				}
			})
		}
		all.Wait()
	})
	return admitted
}

func TestBugBodiesEndANodeWhileItsSandboxStarts(t *testing.T) {
	for _, cores := range []int{3, 4, 16} {
		if admitted := endlessWhileStarting(t, cores); int(admitted) >= cores {
			t.Errorf("%d endless bodies are read on %d processors", admitted, cores)
		}
	}
}
