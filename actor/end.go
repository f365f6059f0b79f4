package actor

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// End frees the actor's state, collections and timers as this turn is saved,
// including any that the turn itself has written. A later message finds the zero
// state, as the first one did.
//
// Like [Collection.Delete], it counts as reading the items: the turn fails if this release could not.
// The time that this takes does not count against the handler's limit.
//
// What the actor has begun still happens: its reply and its messages go out, and
// an open [Ask] or [Call] has its sequel, which may End again.
//
// The actor still knows what it has applied, so a late duplicate from a client
// or another actor does not bring it back. That keeps a few bytes for its position
// and for each actor that it has corresponded with, and its ids and history for
// as long as they would have been kept anyway.
func (t *Turn[S]) End() { t.ends = true }

// Erase is [Turn.End] for data that must not be kept. It also takes the bodies and replies of all the actor's
// turns, this one included, out of every answer and then off the disks, and drops the mail that is parked for it.
//
// The turn's reply and messages still go out, and its calls and those that are pending are still made.
// But no sequel runs, since it would find no state, and bring some back.
// The actor's key, position and ids stay, so a repeated message is not applied again.
// After a restore or a recovery, the actor's later calls may wait for an operator: see [Independent].
//
// Like any effect, it is dropped if the turn refuses its message.
// It fails for an actor with over some 100,000 timers, or 8 MiB of parked mail and pending requests. Erase such a one from a client.
func (t *Turn[S]) Erase() { t.ends, t.erases = true, true }

// ending is the output of a turn that has ended its actor.
func (e *effects) ending() app.Output {
	sequels := slices.DeleteFunc(e.timers, func(t app.Timer) bool { return app.ExchangeOf(t.Name) == "" || e.erases && t.Call == nil })
	return app.Output{Ends: true, Erases: e.erases, Sends: e.sends, Timers: sequels}
}
