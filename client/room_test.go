package client

import (
	"testing"
	"time"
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
