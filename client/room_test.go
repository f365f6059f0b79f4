package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Any number of them could otherwise come into doubt, and then be kept beyond the limit once their callers have left.
func TestMessagesThatTakeNoRoomAreSentOneAtATime(t *testing.T) {
	var r room
	l := &line{shard: new(shard)}
	for _, id := range []string{"a", "b", "c"} {
		l.push(&call{Message: Message{ID: id}, patient: true})
	}
	r.noteStuck(l.head)
	if l.launch(l.sendable(), time.Now()); r.lent != 3*l.head.size() || l.sendable() != nil {
		t.Errorf("%d bytes are lent, and %v may follow the head", r.lent, l.sendable())
	}
}

// The harm is CPU time, which no fake clock shows. So this checks its cause: who is woken by an answer.
func TestBugCallersThatWaitForRoomSlowAGoClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 1 << 20
		var stuck ident.Actor
		c := &dispatcher{core: new(core), routing: newRouting(nil, nil)}
		c.backlog = newBacklog(&c.mu, room)
		c.backlog.room.pending, c.backlog.room.stalled = room, room
		c.backlog.ordered.add(&line{hash: hashOf(stuck), stalled: true})
		go func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			_ = c.admit(t.Context(), stuck, 0, true)
		}()
		if synctest.Wait(); c.backlog.room.changed != nil {
			t.Error("callers for stuck actors wait on the channel that every answer closes")
		}
	})
}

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
