package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// The harm is CPU time, which no fake clock shows. So this checks its cause: who is woken by an answer.
func TestBugHeldCallersSlowAGoClientsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, callers = 1 << 20, 10
		r := &room{lock: new(sync.Mutex), limit: limit, pending: 3*limit - limit/8, stalled: limit}
		var left atomic.Int32
		for range callers {
			go func() {
				r.lock.Lock()
				defer r.lock.Unlock()
				k := &call{done: func(Ack, error) {}, patient: true}
				r.pending += k.size()
				r.noteStuck(k)
				r.hold(k)
				left.Add(1)
			}()
			synctest.Wait()
		}
		if r.changed != nil {
			t.Error("held callers wait on the channel that every answer closes")
		}

		// They still leave as room is made, and no more of them than it has room for.
		for _, freed := range []int{0, 3, callers - 3} {
			want := left.Load() + int32(freed)
			r.lock.Lock()
			r.pending -= freed * callOverhead
			r.signal()
			r.lock.Unlock()
			if synctest.Wait(); left.Load() != want {
				t.Errorf("%d callers have left, and not %d", left.Load(), want)
			}
		}
	})
}
