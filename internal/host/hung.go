package host

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// hungRest is how long after an actor's last overrun the retries of its hung messages fail unrun.
const hungRest = 15 * time.Second

// hung has the messages whose handlers were abandoned and have not returned. Their retries
// go to a worker process, so that they cost no more goroutines, and only now and then, so that
// they do not take all of their actor's time. It says nothing about any other message.
type hung struct {
	any atomic.Bool
	mu  sync.Mutex
	by  map[ident.Actor]*hungActor
}

type hungActor struct {
	runs    map[hungKey]hungRuns
	overran time.Time // last
}

// hungRuns counts all of a message's, and those that had yet to decode its body.
type hungRuns struct{ all, inBody int }

type hungKey struct {
	source      string
	number      uint64
	fingerprint journal.Digest
}

func (j *job) hungKey() hungKey {
	return hungKey{cmp.Or(j.id, j.from, j.timer), max(j.number, uint64(j.setAt)), j.fingerprint()}
}

// count is told +1 of a run that is abandoned, -1 if it returns, and 0 of an overrun in a worker process.
func (s *hung) count(a ident.Actor, j *job, delta int, inBody bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.by == nil {
		s.by = map[ident.Actor]*hungActor{}
	}
	if s.by[a] == nil {
		s.by[a] = &hungActor{runs: map[hungKey]hungRuns{}}
	}
	h, key := s.by[a], j.hungKey()
	if delta >= 0 {
		h.overran = time.Now()
	}
	runs := h.runs[key]
	if runs.all += delta; inBody {
		runs.inBody += delta
	}
	if h.runs[key] = runs; runs == (hungRuns{}) {
		delete(h.runs, key)
	}
	if len(h.runs) == 0 {
		delete(s.by, a)
	}
	s.any.Store(len(s.by) > 0)
}

// look reports whether this very message still hangs, and if so, whether it is too soon to try it again.
func (s *hung) look(a ident.Actor, j *job) (hangs, resting bool) {
	runs, lately := s.runsOf(a, j)
	return runs.all > 0, runs.all > 0 && lately
}

// lookAtBody is [hung.look] for a call that only decodes the body, to which a handler that hangs is nothing.
func (s *hung) lookAtBody(a ident.Actor, j *job) (hangs, resting bool) {
	runs, lately := s.runsOf(a, j)
	return runs.inBody > 0, runs.inBody > 0 && lately
}

func (s *hung) runsOf(a ident.Actor, j *job) (_ hungRuns, lately bool) {
	if !s.any.Load() {
		return hungRuns{}, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.by[a]
	if h == nil {
		return hungRuns{}, false
	}
	return h.runs[j.hungKey()], time.Since(h.overran) < hungRest
}
