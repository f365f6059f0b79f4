// Package actortest runs actors in a unit test: no cluster, no disk, no waiting.
//
//	w := actortest.New(t, Shipments, Accounts)
//	actortest.Send(w, box, Fee{Account: acme, Cents: 900})
//	w.Advance(48 * time.Hour)
//	state := actortest.Read(w, box)
//
// Handlers run through the same code as on a node, and state and messages are
// encoded between turns, so a value that a node would refuse to save or to read
// is refused here too.
// Each call returns when all that it set off has happened: messages delivered, and
// the timers fired that are due. Everything runs on the caller's goroutine, in an
// order that never varies.
//
// A refusal of the test's own message comes back as an error. Those of other
// messages are in [History]. A turn that a node would have to retry, say for a
// message that was never registered, fails the test, unless [World.AllowParking].
package actortest

import (
	"reflect"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// Send has an actor take a message, and returns its refusal, if any. Unlike a
// client, a test may send [actor.Internal] messages.
func Send[S any](w *World, to actor.Key[S], m actor.Message[S]) error {
	w.t.Helper()
	_, err := w.send(address(w, to), m)
	return err
}

// Ask is [Send] for a message with a reply.
func Ask[S, R any](w *World, to actor.Key[S], q actor.Question[S, R]) (R, error) {
	w.t.Helper()
	var reply R
	data, err := w.send(address(w, to), q)
	if err == nil {
		w.must(clientjson.DecodeResponse(data, &reply))
	}
	return reply, err
}

// Read returns an actor's state, as a client would see it.
func Read[S any](w *World, key actor.Key[S]) S {
	w.t.Helper()
	a := address(w, key)
	view, err := w.types[a.Type].View(w.actors[a].state)
	w.must(err)
	var state S
	w.must(clientjson.DecodeResponse(view, &state))
	return state
}

// Turn is one entry of an actor's history.
type Turn struct {
	Time    time.Time
	Message string // its registered name
	Body    string // JSON
	From    string // "type/key" if an actor sent it, or "service/name"
	Timer   string // the timer's name, if one sent it
	Refusal error  // nil if it was applied
	Erased  bool   // and so without its body, or the reason for a refusal
}

// History returns an actor's turns, oldest first.
func History[S any](w *World, key actor.Key[S]) []Turn {
	w.t.Helper()
	return slices.Clone(w.actors[address(w, key)].history)
}

// Timers returns when each of an actor's timers is due, by name.
func Timers[S any](w *World, key actor.Key[S]) map[string]time.Time {
	w.t.Helper()
	a, due := address(w, key), map[string]time.Time{}
	for _, t := range w.timers {
		if t.to == a && t.exchange == "" {
			due[t.timer] = t.due
		}
	}
	return due
}

func address[S any](w *World, key actor.Key[S]) ident.Actor {
	w.t.Helper()
	typ, err := w.names.Type(reflect.TypeFor[S]())
	w.must(err)
	if !key.Valid() {
		w.t.Fatalf("actortest: %.40q is not a key: use 1 to %d bytes of UTF-8", key, ident.MaxKeyBytes)
	}
	return ident.Actor{Type: typ, Key: string(key)}
}

// stored is what a node would keep on disk for one actor.
type stored struct {
	state   app.State
	rows    app.Overlay // with nothing below
	history []Turn
}
