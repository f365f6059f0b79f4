package disk

import (
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write began long ago, and its system call has returned. Its goroutine only waits for the one processor.
func TestBugStarvedNodeBlamesItsDisk(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	g := newGuard(vfs.NewMem(), func(err error) { t.Error(err) }, nil, nil, 0)
	d := &Disk{guard: g}
	began, returns, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		g.change("sync", "file", func() error {
			close(began)
			<-returns
			return nil
		})
	}()
	<-began
	g.mu.Lock()
	g.pending[g.writes] = time.Now().Add(-2 * stallAfter)
	g.mu.Unlock()
	if !d.Stalled() {
		t.Error("a write that is stuck is no stall")
	}
	close(returns)
	if d.Stalled() {
		t.Error("a write that has returned is taken for a stall")
	}
	<-done
}
