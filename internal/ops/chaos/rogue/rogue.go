// Package rogue is a program whose handlers and provider do whatever a message
// tells them to: refuse, panic, hang, die, fan out and grow. Package hostile sends
// the messages. There are two releases of it, so that a run can upgrade.
package rogue

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// The actor types. They differ only in how their state is stored.
const (
	Plain  = "rogue"        // as JSON
	Packed = "rogue-packed" // in a binary form, so its bytes reach the disk as they are
)

// The messages that carry a [Deed], and the collection that it writes to.
const (
	Question   = "question" // open to clients
	Mail       = "mail"
	Sequel     = "sequel"
	Collection = "items"
)

// UpgradedVar is the environment variable that makes command testbed the second release.
const UpgradedVar = "TESTBED_UPGRADED"

const service actor.Service[Deed, string] = "rogue"

// Die ends the process, in the way that a fatal deed asks for, and does not return.
// It is a variable because a simulated process ends in another way than a real one.
var Die = dieForReal

// Types returns the actor types of the first release or of the second. The second
// stores its state in another shape, and has mended the [Bug].
func Types(upgraded bool) []actor.Definition {
	if !upgraded {
		return []actor.Definition{define[plainV1](Plain), define[packedV1](Packed)}
	}
	return []actor.Definition{
		define(Plain, actor.Migrate(1, func(old plainV1) (plainV2, error) { return plainV2(old), nil })),
		define(Packed, actor.Migrate(1, func(old packedV1) (packedV2, error) { return packedV2(old), nil })),
	}
}

func define[S any](name string, parts ...actor.Part[S]) actor.Definition {
	return actor.Define(name, append(parts,
		actor.OnQuestion[question[S]](Question, actor.ForgetID), // Parcelwise has only ids that are kept
		actor.On[mail[S]](Mail, actor.Internal),
		actor.OnAnswer[sequel[S]](Sequel),
		actor.Holds(items[S]()),
	)...)
}

func items[S any]() actor.Collection[S, string, string] { return Collection }

type (
	question[S any] Deed
	mail[S any]     Deed
	sequel[S any]   Deed
)

func (m question[S]) Answer(t *actor.Turn[S]) (string, error) {
	d := Deed(m)
	return d.Answer(), commit(t, d)
}

func (m mail[S]) Apply(t *actor.Turn[S]) error { return commit(t, Deed(m)) }

func (m sequel[S]) Resume(t *actor.Turn[S], _ string, _ error) error { return commit(t, Deed(m)) }

// commit has all of a deed's effects before it fails or refuses, so that there is something to discard.
func commit[S any](t *actor.Turn[S], d Deed) error {
	stored := any(&t.State).(form)
	stored.state().apply(d)
	for i := range d.Items {
		key, value := d.Item(i)
		items[S]().Put(t, key, value)
	}
	for range items[S]().Scan(t, "", d.Scan) {
	}
	for _, step := range d.Then {
		take(t, step)
	}
	if d.Fail == Bug && stored.upgraded() {
		return nil
	}
	if err := d.misbehave(t.Now()); err != nil {
		return err
	}
	if d.Refusal > 0 {
		return errors.New(d.Reason())
	}
	return nil
}

// forEver is a time-out that no step of a clock reaches.
const forEver = 10 * 365 * 24 * time.Hour

func take[S any](t *actor.Turn[S], s Step) {
	to, d := actor.Key[S](s.To), s.Message()
	for d.Copy = range max(s.Copies, 1) {
		switch s.Via {
		case ByMail:
			actor.Send(t, to, mail[S](d))
		case ByTimer:
			t.SetTimerAt(s.To, time.UnixMilli(1), mail[S](d)) // due by any clock
		case ByAsk:
			actor.Ask(t, to, question[S](d), forEver, sequel[S](*s.Sequel))
		case ByCall:
			actor.Call(t, service, d, sequel[S](*s.Sequel))
		default:
			panic(fmt.Sprintf("there is no route %q", s.Via))
		}
	}
}

// Provider is the service that the actors call. It treats its request as a handler would.
func Provider() actor.Provider {
	return service.Provide(func(_ context.Context, _ string, d Deed) (string, error) {
		if err := d.misbehave(time.Now()); err != nil {
			return "", err
		}
		switch {
		case d.UntilMs > 0 && !d.failing(time.Now()):
			return "", nil // an answer that is too long fails as surely as a panic, and must end too
		case d.Refusal > 0:
			return "", &actor.Refusal{Reason: d.Reason()}
		}
		return d.Answer(), nil
	}, actor.Limits{Timeout: time.Second})
}
