package hostile

import (
	"math/rand/v2"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// script is the trials so far, and the actors that they involve. A trial's attempts
// belong to its plot; what the operator adds to it is guarded by mu.
type script struct {
	mu     sync.Mutex
	list   []*checker.Trial
	named  map[string]*checker.Trial
	roles  []*role
	roleOf map[ident.Actor]*role
	light  []ident.Actor // whose state is small, so that another turn costs little
}

// role is an actor, and what its audit must wait for.
type role struct {
	actor ident.Actor
	turns int  // at least
	items bool // it has been asked to put some
}

func newScript() *script {
	return &script{named: map[string]*checker.Trial{}, roleOf: map[ident.Actor]*role{}}
}

// add enters a trial before its message can arrive anywhere.
func (s *script) add(a ident.Actor, t *checker.Trial) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list, s.named[t.Name] = append(s.list, t), t
	if !ident.ValidKey(a.Key) {
		return
	}
	r := s.role(a)
	r.items = r.items || t.Leaves.Items != 0
	mayHaveNone := t.Fate == checker.Rejected || t.ID != "" && t.Fate == checker.Fails
	if !mayHaveNone {
		r.turns += max(t.Copies, 1)
	}
}

// watch has an actor audited that should have no turn at all.
func (s *script) watch(a ident.Actor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.role(a)
}

func (s *script) role(a ident.Actor) *role {
	if s.roleOf[a] == nil {
		s.roleOf[a] = &role{actor: a}
		s.roles = append(s.roles, s.roleOf[a])
	}
	return s.roleOf[a]
}

// offer lets later plots come back to an actor.
func (s *script) offer(a ident.Actor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.light = append(s.light, a)
}

// earlier draws one of the actors that were offered.
func (s *script) earlier(r *rand.Rand) (a ident.Actor, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.light) == 0 {
		return a, false
	}
	return pick(r, s.light...), true
}

// edit calls change with the trial of that name, if there is one.
func (s *script) edit(name string, change func(*checker.Trial)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.named[name]; t != nil {
		change(t)
	}
}

func (s *script) cast() (roles []role) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.roles {
		roles = append(roles, *r)
	}
	return roles
}

// trials is for when the plots have ended.
func (s *script) trials() (trials []checker.Trial) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.list {
		trials = append(trials, *t)
	}
	return trials
}
