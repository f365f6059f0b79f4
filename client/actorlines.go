package client

import (
	"hash/maphash"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// actorLines finds an actor's line by a hash that was made before the Client's lock was taken.
// Lines that share one are linked by [line.namesake].
type actorLines map[uint64]*line

func hashOf(actor ident.Actor) uint64 { return maphash.Comparable(messageSeed, actor) }

func (m actorLines) find(actor ident.Actor, hash uint64) *line {
	l := m[hash]
	for l != nil && l.actor != actor {
		l = l.namesake
	}
	return l
}

// of returns the line of another's actor.
func (m actorLines) of(other *line) *line { return m.find(other.actor, other.hash) }

func (m actorLines) add(l *line) { l.namesake, m[l.hash] = m[l.hash], l }

func (m actorLines) remove(l *line) {
	first := m[l.hash]
	link := &first
	for *link != l {
		link = &(*link).namesake
	}
	if *link = l.namesake; first == nil {
		delete(m, l.hash)
	} else {
		m[l.hash] = first
	}
}
