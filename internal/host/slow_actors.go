package host

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// maxSlowActors bounds what is remembered. One that is forgotten waits as if it had never run.
const maxSlowActors = 1024

// slowActors remembers the actors whose handlers held memory of the workspace through a slow run. Their
// mail and timers queue for memory one at a time, so that another actor does not wait for all of them.
// It is apart from the activations, since those with large states are the first to be evicted.
type slowActors struct {
	mu sync.Mutex
	by map[ident.Actor]string // the message that was slow

	latest map[string]*burst // by type
}

// burst is the actors of one type whose mail or timers found no room at about one time. They count as one claimant:
// once one of them has been slow, the rest wait as slow actors do, and so what comes later does not wait for them all.
type burst struct {
	began time.Time
	quick context.Context // ends with that run
	slow  context.CancelFunc
}

func (s *slowActors) burstOf(typ string) *burst {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.latest[typ]
	if b == nil || time.Since(b.began) > maxPlaceWait {
		if b = (&burst{began: time.Now()}); s.latest == nil {
			s.latest = map[string]*burst{}
		}
		b.quick, b.slow = context.WithCancel(context.Background())
		s.latest[typ] = b
	}
	return b
}

// waitInLine waits for room in the line that is the job's. It reports false if ctx ends first.
func (a *activation) waitInLine(ctx context.Context, j *job, short shortage) bool {
	sh := a.shard
	if j.kind == sendJob {
		return sh.workspace.wait(ctx, admission.Client, &j.work, &a.working, short)
	} else if !sh.slowActors.has(a.actor) {
		if j.burst == nil {
			j.burst = sh.slowActors.burstOf(a.typ.Name)
		}
		quick, cancel := context.WithCancel(j.burst.quick)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		if sh.workspace.wait(quick, admission.Promised, &j.work, &a.working, short) {
			return true
		}
	}
	return sh.workspace.wait(ctx, admission.Background, &j.work, &a.working, short)
}

// note takes in how long a run took. An actor counts until the same message is quick.
func (s *slowActors) note(j *job, took time.Duration) {
	a, message := j.to.actor, j.message
	s.mu.Lock()
	defer s.mu.Unlock()
	if took <= maxPlaceWait {
		if s.by[a] == message {
			delete(s.by, a)
		}
		return
	} else if j.burst != nil {
		j.burst.slow()
	}
	if s.by == nil {
		s.by = map[ident.Actor]string{}
	}
	s.by[a] = strings.Clone(message)
	for other := range s.by {
		if len(s.by) <= maxSlowActors {
			break
		}
		delete(s.by, other)
	}
}

func (s *slowActors) has(a ident.Actor) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, ok := s.by[a]
	return ok
}
