package host

import (
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// maxHung is how many abandoned handlers an actor may have for one kind of message.
const maxHung = 4

// hung counts abandoned handlers that have not returned, so that the retries of
// a message that hangs do not each cost a goroutine and a time-out.
type hung struct {
	any atomic.Bool
	mu  sync.Mutex
	by  map[hungKey]int
}

type hungKey struct {
	actor       ident.Actor
	message     string
	fingerprint journal.Digest // zero for the sum over all bodies
}

func (s *hung) count(a ident.Actor, j *job, delta int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.by == nil {
		s.by = map[hungKey]int{}
	}
	for _, key := range []hungKey{{a, j.message, journal.Digest{}}, {a, j.message, j.fingerprint()}} {
		if s.by[key] += delta; s.by[key] == 0 {
			delete(s.by, key)
		}
	}
	s.any.Store(len(s.by) > 0)
}

// bars reports whether this very message still hangs, or too many of its kind do.
func (s *hung) bars(a ident.Actor, j *job) bool {
	if !s.any.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.by[hungKey{a, j.message, j.fingerprint()}] > 0 || s.by[hungKey{a, j.message, journal.Digest{}}] >= maxHung
}
