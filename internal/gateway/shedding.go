package gateway

import (
	"sync/atomic"
	"time"
)

// shedFor is how soon a send that was turned away may be back: its Retry-After.
const shedFor = time.Second

// shedding remembers whether sends have lately been turned away.
//
// A send that comes after one of those would wait out its time-out at the host, and
// its batch and its connection with it. We cannot tell which sends these are, since
// a batch is turned away unparsed. But a predecessor that was let in is seldom more
// than smallWait late, so while sends are being shed, none is awaited for longer.
type shedding struct {
	epoch time.Time
	until atomic.Int64 // since epoch
}

func (s *shedding) note() { s.until.Store(int64(time.Since(s.epoch) + shedFor)) }

// patience is for [api.Send].
func (s *shedding) patience() time.Duration {
	if time.Since(s.epoch) < time.Duration(s.until.Load()) {
		return smallWait
	}
	return 0
}
