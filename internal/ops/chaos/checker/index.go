package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// never is the return time of what was not answered.
const never = time.Duration(math.MaxInt64)

// index is a history sorted by actor. The checks share it and do not change it.
type index struct {
	*History
	// Both lists are by name, so that evidence comes out the same every time.
	actors []*actor
	// missing are the actors whose journals could not be collected. That is a
	// violation, but no proof that anything in them is lost.
	missing []*actor
	byName  map[string]*actor

	trials     []*trial
	trialNamed map[string]*trial
}

// actor is all that is known of one actor.
type actor struct {
	name     string
	final    *Final     // nil if it was never collected
	turns    []Turn     // final's
	states   []State    // by position, according to the model
	messages []*message // in the order first recorded
	byID     map[string]*message
	reads    []*Read
	served   []*Exchange // sends and reads that the actor answered, by Return
	furthest []*Exchange // furthest[i] has the highest position in served[:i+1]
}

// message is all attempts under one id, and the turns that carry that id.
type message struct {
	id       string
	attempts []*Send
	turns    []*Turn
}

func newIndex(h *History) *index {
	x := &index{History: h, byName: map[string]*actor{}}
	for i := range h.Sends {
		s := &h.Sends[i]
		a := x.actor(s.Actor)
		m := a.message(s.ID)
		m.attempts = append(m.attempts, s)
		if s.Served() {
			a.served = append(a.served, &s.Exchange)
		}
	}
	for i := range h.Reads {
		if r := &h.Reads[i]; r.Served() {
			a := x.actor(r.Actor)
			a.reads, a.served = append(a.reads, r), append(a.served, &r.Exchange)
		}
	}
	for i := range h.Finals {
		a := x.actor(h.Finals[i].Actor)
		a.final, a.turns = &h.Finals[i], h.Finals[i].Turns
	}
	for _, name := range slices.Sorted(maps.Keys(x.byName)) {
		a := x.byName[name]
		if a.final == nil {
			x.missing = append(x.missing, a)
			continue
		}
		a.states = replay(a.turns)
		for i := range a.turns {
			if t := &a.turns[i]; t.ID != "" {
				m := a.message(t.ID)
				m.turns = append(m.turns, t)
			}
		}
		slices.SortFunc(a.served, func(p, q *Exchange) int { return cmp.Compare(p.Return, q.Return) })
		a.furthest = slices.Clone(a.served)
		for i := 1; i < len(a.furthest); i++ {
			if a.furthest[i-1].Position >= a.furthest[i].Position {
				a.furthest[i] = a.furthest[i-1]
			}
		}
		x.actors = append(x.actors, a)
	}
	x.indexTrials()
	return x
}

func (x *index) actor(name string) *actor {
	if x.byName[name] == nil {
		x.byName[name] = &actor{name: name, byID: map[string]*message{}}
	}
	return x.byName[name]
}

func (a *actor) message(id string) *message {
	if a.byID[id] == nil {
		a.byID[id] = &message{id: id}
		a.messages = append(a.messages, a.byID[id])
	}
	return a.byID[id]
}

// turn returns the journal's turn at a position, or nil.
func (a *actor) turn(p ident.Position) *Turn {
	if p == 0 || p > ident.Position(len(a.turns)) {
		return nil
	}
	return &a.turns[p-1]
}

// shownAt returns when an answer first showed that the actor had reached a position.
func (a *actor) shownAt(p ident.Position) time.Duration {
	if i := sort.Search(len(a.furthest), func(i int) bool { return a.furthest[i].Position >= p }); i < len(a.furthest) {
		return a.furthest[i].Return
	}
	return never
}

// carries reports whether the attempt had the very message that the turn applied.
func (s *Send) carries(t *Turn) bool {
	return s.ID == t.ID && s.Message == t.Message && s.Body == t.Body
}

// mayHaveCaused reports whether the turn can be this attempt's doing.
func (s *Send) mayHaveCaused(t *Turn) bool {
	return s.carries(t) && (s.Served() || s.Uncertain())
}
