package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// The harm is CPU time, which no fake clock shows. So this checks its cause: who is woken by an answer.
func TestBugHeldCallersSlowAGoClientsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room, callers = 1 << 20, 10
		c := &Client{maxPending: room, pending: 3*room - room/8, stalled: room}
		var left atomic.Int32
		for range callers {
			go func() {
				c.mu.Lock()
				defer c.mu.Unlock()
				k := &call{done: func(Ack, error) {}, patient: true}
				c.pending += k.size()
				c.noteStuck(k)
				c.holdCaller(k)
				left.Add(1)
			}()
			synctest.Wait()
		}
		if c.room != nil {
			t.Error("held callers wait on the channel that every answer closes")
		}

		// They still leave as room is made, and no more of them than it has room for.
		for _, freed := range []int{0, 3, callers - 3} {
			want := left.Load() + int32(freed)
			c.mu.Lock()
			c.pending -= freed * callOverhead
			c.unlockAndDeliver(nil)
			if synctest.Wait(); left.Load() != want {
				t.Errorf("%d callers have left, and not %d", left.Load(), want)
			}
		}
	})
}
