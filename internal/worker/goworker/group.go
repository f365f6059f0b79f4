package goworker

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// fanOut is into how many groups the calls of a crashed child are split. Under load they
// are hundreds, and a child for each would keep the last of them waiting for minutes.
const fanOut = 4

// split deals the calls of a crashed child out to groups. [Pool.mu] guards it.
type split struct {
	groups [fanOut]*group
	dealt  int
	// byCode, unless nil, has the group of each piece of code, whose calls then stay together. That sorting comes
	// first and has workers of its own, so sound code does not wait for the searches among a fatal handler's calls.
	byCode map[invoke.Code]int
}

// next returns the place in groups for a call of some code.
func (s *split) next(code invoke.Code) int {
	place, known := s.byCode[code]
	if !known {
		place = s.dealt % fanOut
		s.dealt++
	}
	if s.byCode != nil {
		s.byCode[code] = place
	}
	return place
}

// group is some calls that are repeated together, in a child that takes no others.
type group struct {
	started  chan struct{} // closed once child or err is set
	child    *child
	err      error
	deserted chan struct{} // closed when nobody waits for the child any more

	// Guarded by Pool.mu.
	members, waiting int
	code             invoke.Code // of the first
	split            split
}

// enlist adds a call to the next of a split's groups.
func (p *Pool) enlist(s *split, code invoke.Code) *group {
	p.mu.Lock()
	defer p.mu.Unlock()
	next, room := &s.groups[s.next(code)], p.repeating
	if s.byCode != nil {
		room = p.sorting
	}
	if *next == nil || (*next).waiting == 0 {
		*next = &group{started: make(chan struct{}), deserted: make(chan struct{}), code: code}
		go p.keepChild(*next, room)
	}
	g := *next
	if s.byCode != nil && code != g.code && g.split.byCode == nil {
		g.split.byCode = map[invoke.Code]int{}
	}
	g.members++
	g.waiting++
	return g
}

// discharge takes a call out of its group, and reports whether no other was ever in it.
func (p *Pool) discharge(g *group) (alone bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if g.waiting--; g.waiting == 0 {
		close(g.deserted)
	}
	return g.members == 1
}

// keepChild starts a group's child when there is room for one, and kills it in the end.
func (p *Pool) keepChild(g *group, room chan struct{}) {
	select {
	case room <- struct{}{}:
		defer func() { <-room }()
	case <-g.deserted:
		return
	}
	g.child, g.err = start(p.launch)
	close(g.started)
	if g.err == nil {
		<-g.deserted
		g.child.process.Kill()
	}
}

func (g *group) run(ctx context.Context, t *trip) error {
	select {
	case <-g.started:
	case <-ctx.Done():
		return ctx.Err()
	}
	if g.err != nil {
		return g.err
	}
	return g.child.run(ctx, t)
}
