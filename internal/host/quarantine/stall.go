package quarantine

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// stallAfter is how long a write to the recorder may take. It is what package disk allows its own.
const stallAfter = 2 * time.Second

// stallWatch tells when a write to the recorder hangs. The store may never notice that its file
// system is frozen, since no turn gets as far as a commit.
//
// Writes are too many to time each. They are counted in two generations, and the older must drain before a new one begins.
type stallWatch struct {
	underWay [2]atomic.Int32
	newer    atomic.Uint32
	since    time.Time // when the older one was closed
}

func (s *stallWatch) begin() *atomic.Int32 {
	count := &s.underWay[s.newer.Load()]
	count.Add(1)
	return count
}

func (*stallWatch) end(count *atomic.Int32) { count.Add(-1) }

// Stalled reports whether a call has waited for the disk for two seconds or so. One goroutine must ask, again and again.
func (q *Quarantine) Stalled() bool {
	s := &q.writes
	if older := 1 - s.newer.Load(); s.underWay[older].Load() == 0 || s.since.IsZero() {
		s.newer.Store(older)
		s.since = time.Now()
	}
	older := &s.underWay[1-s.newer.Load()]
	return time.Since(s.since) >= stallAfter && wake.Blocked(func() bool { return older.Load() > 0 })
}
