package actor

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values/schema"
)

// Migrate says how to read state that was stored at an earlier version. A type
// starts at version 1, and is at the version after its last Migrate. Old is the
// state's Go type as it was then. Every earlier version needs a Migrate of its
// own, since an actor may have slept through any number of releases.
//
// An actor is migrated when it is next used. Old must hold all that was stored, or
// the turn fails and the state is left alone. So it is when a node meets state newer
// than its code, which lets old and new nodes run side by side.
//
// A Migrate may come late. The actors that were begun in the new type meanwhile are known by their stamps, and need none.
func Migrate[Old, S any](from uint32, upgrade func(Old) (S, error)) Part[S] {
	return Part[S]{func(k *kind[S]) error {
		if next := k.state.version(); from != next {
			return fmt.Errorf("expected Migrate(%d, ...), not Migrate(%d, ...): list one for each earlier version, in order from 1", next, from)
		}
		if err := schema.CheckState(reflect.TypeFor[Old]()); err != nil {
			return fmt.Errorf("the old type of Migrate(%d, ...): %w", from, err)
		}
		k.state.migrations = append(k.state.migrations, migration[S]{reflect.TypeFor[Old](), func(data []byte) (state S, misfit, err error) {
			var old Old
			if misfit = schema.DecodeState(data, &old); misfit == nil {
				state, err = upgrade(old)
			}
			return state, misfit, err
		}})
		return nil
	}}
}

// stateCodec moves state between its Go and stored forms.
type stateCodec[S any] struct {
	migrations []migration[S] // [i] reads version i+1
}

type migration[S any] struct {
	old   reflect.Type
	apply func(data []byte) (state S, misfit, err error) // misfit is from decoding, and err from the program
}

// version is the one that this code writes. Version 0 is an actor with no state.
func (c *stateCodec[S]) version() uint32 { return uint32(len(c.migrations)) + 1 }

func (c *stateCodec[S]) load(stored app.State, state *S) error {
	switch {
	case stored.Version == 0:
		return nil
	case stored.Version > c.version():
		return fmt.Errorf("the state is at version %d, and this program knows only up to %d: %w", stored.Version, c.version(), app.ErrNewer)
	case stored.Version < c.version():
		return c.migrate(stored, state)
	}
	if err := schema.DecodeState(stored.Data, state); err != nil {
		t := reflect.TypeFor[S]()
		return fmt.Errorf("cannot read the state as %v; if the type has changed, keep the old one and add actor.Migrate(%d, func(Old) (%s, error)), %s: %w",
			t, stored.Version, t.Name(), orDropFrom[S](), perhapsNewer(err))
	}
	return nil
}

func (c *stateCodec[S]) migrate(stored app.State, state *S) error {
	m := c.migrations[stored.Version-1]
	migrated, misfit, err := m.apply(stored.Data)
	if err != nil {
		return fmt.Errorf("cannot migrate state of version %d to %v: %w", stored.Version, reflect.TypeFor[S](), err)
	} else if misfit == nil {
		*state = migrated
		return nil
	} else if later := c.versionThatWrote(stored, misfit); later != 0 {
		return c.load(app.State{Version: later, Data: stored.Data}, state)
	}
	return fmt.Errorf("cannot read state of version %d as %v; give that actor.Migrate the type as it was stored, with the fields of both if the version has had two, %s: %w",
		stored.Version, m.old, orDropFrom[S](), misfit)
}

// versionThatWrote returns the next version whose type has the very shape of a state's writer, or 0. A release that
// has forgotten its Migrate saves its new actors in the new type, but under the old version.
//
// That must have been a change which takes a Migrate. A field may be added, or a number widened, within a version, and such a state is still owed its own.
func (c *stateCodec[S]) versionThatWrote(stored app.State, misfit error) uint32 {
	if _, lacks := errors.AsType[*schema.UnknownField](misfit); lacks || schema.HasShapeOf(stored.Data, c.typeAt(stored.Version)) {
		return 0
	}
	for later := stored.Version + 1; later <= c.version(); later++ {
		if t := c.typeAt(later); schema.HasShapeOf(stored.Data, t) && schema.Distinct(c.typeAt(stored.Version), t) {
			return later
		}
	}
	return 0
}

func (c *stateCodec[S]) typeAt(version uint32) reflect.Type {
	if version == c.version() {
		return reflect.TypeFor[S]()
	}
	return c.migrations[version-1].old
}

// largeForm is a size at which the stamps of a state begin to take a part of a turn's time.
const largeForm = 64 << 10

// renewFor starts the turn's time again, if the state is large. Its stamp may take several
// readings to make and to check. That is the runtime's work, and must not use up the handler's time.
func renewFor(data []byte, in app.Input) {
	if len(data) > largeForm && in.Renew != nil {
		_ = in.Renew() // an overrun is seen when the turn returns
	}
}

// stampVersion is the cluster version whose full stamps a turn writes.
func stampVersion(in app.Input) int {
	switch {
	case in.DetailStamps:
		return 10
	case in.DigestStamps:
		return 9
	}
	return 8
}

func (c *stateCodec[S]) store(state *S, in app.Input) (app.State, error) {
	encode := schema.EncodeState
	if in.Stamp {
		encode = schema.EncodeStateStamped
	}
	data, err := encode(state)
	if err != nil {
		return app.State{}, fmt.Errorf("cannot encode the state %v, so the turn was not saved: %w", reflect.TypeFor[S](), err)
	}
	renew := func() { renewFor(data, in) }
	renew()
	if in.FullStamps {
		data = schema.WithHiddenFields(schema.WithZeroNames(data, state), state, stampVersion(in), renew)
	}
	if in.DetailStamps {
		data = schema.WithKinds(data, state)
		renew()
	}
	if in.State.Version == c.version() {
		data = schema.Replacing(in.State.Data, data, reflect.TypeFor[S]())
	}
	return app.State{Version: c.version(), Data: data}, nil
}

func (c *stateCodec[S]) view(stored app.State) ([]byte, error) {
	var state S
	if err := c.load(stored, &state); err != nil {
		return nil, err
	}
	return schema.Show(&state)
}

// orDropFrom is [orDrop] for a state.
func orDropFrom[S any]() string {
	if _, binary := any(new(S)).(schema.Binary); binary {
		return orDrop + " (for gob also give it a new Go name, and keep the old one in its json tag)"
	}
	return orDrop
}
