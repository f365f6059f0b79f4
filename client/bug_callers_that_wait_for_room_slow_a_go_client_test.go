package client

import (
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
