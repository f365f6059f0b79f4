// Package actor is how a program says what its actors are and do.
//
// An actor is a piece of state with an address: a type and a key. It is never
// created: every key names one, and until its first message it holds the zero
// state and takes no space. It handles one message at a time, and each such step
// is a turn.
//
// The state is an ordinary struct. A message is a struct too, and is its own
// handler, so the compiler knows which actor takes it and what it answers:
//
//	type Door struct{ Open bool }
//
//	type Close struct{}
//
//	func (Close) Apply(t *actor.Turn[Door]) error {
//		t.State.Open = false
//		return nil
//	}
//
//	var Doors = actor.Define("door", actor.On[Close]("close"))
//
// # A turn happens whole or not at all
//
// The new state, the reply, the messages given to [Send] and the changes to
// timers are saved as one journal entry on a majority of replicas. None of them
// is seen by anyone before that. A handler has four ways to end:
//
//   - It returns nil, and the turn is applied.
//   - It returns an error, and the message is refused. The refusal takes a place
//     in the actor's history and is final; state and effects are discarded.
//   - It returns [NotYet], and nothing has happened. The message may come again.
//   - It panics, and nothing has happened. The message can be tried again, for
//     instance once the bug is fixed.
//
// Saved turns are never replayed, so a handler need not be deterministic. But a
// turn that was run and not saved, because its node failed, is run again. A
// handler should therefore act on the world only through its [Turn], and it
// should not wait for anything: its actor's other messages wait with it. To hear
// from another actor or from the outside, it uses [Ask] or [Call], and the reply
// comes as a later turn.
//
// # State
//
// State is stored by its fields, under their JSON names, and readers see it as JSON.
// A type with marshalers says what those are for, with [ByFields] or [ByMethods].
// A turn fails rather than save what would not come back as it is. Fields may be
// added at any time; a release with any other change is refused, until [Migrate],
// [Convert] or [Dropped] says what is to become of the stored values.
//
// What grows without bound belongs in a [Collection], and
// an actor whose work is done frees its space with [Turn.End].
package actor

import "github.com/keelhaul/keelhaul/internal/base/ident"

// Key names one actor of the type whose state is S.
type Key[S any] string

// Valid reports whether the key is 1 to 256 bytes of UTF-8.
func (k Key[S]) Valid() bool { return ident.ValidKey(string(k)) }

// Message is a message to actors whose state is S.
type Message[S any] interface {
	// Apply takes the turn. An error refuses the message.
	Apply(*Turn[S]) error
}

// Question is a message to actors whose state is S that has a reply, R.
type Question[S, R any] interface {
	// Answer takes the turn. An error refuses the message.
	Answer(*Turn[S]) (R, error)
}
