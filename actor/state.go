package actor

import (
	"cmp"
	"fmt"
	"reflect"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// Migrate says how to read state that was stored at an earlier version. A type
// starts at version 1, and is at the version after its last Migrate. Old is the
// state's Go type as it was then. Every earlier version needs a Migrate of its
// own, since an actor may have slept through any number of releases.
//
// An actor is migrated when it is next used. Old must hold all that was stored, or
// the turn fails and the state is left alone. So it is when a node meets state newer
// than its code, which lets old and new nodes run side by side.
func Migrate[Old, S any](from uint32, upgrade func(Old) (S, error)) Part[S] {
	return Part[S]{func(k *kind[S]) error {
		if next := k.state.version(); from != next {
			return fmt.Errorf("expected Migrate(%d, ...), not Migrate(%d, ...): list one for each earlier version, in order from 1", next, from)
		}
		old, err := newVersion(reflect.TypeFor[Old](), func(old any) (S, error) { return upgrade(*old.(*Old)) })
		if k.state.earlier = append(k.state.earlier, old); err != nil {
			return fmt.Errorf("the old type of Migrate(%d, ...): %w", from, err)
		}
		return nil
	}}
}

// stateCodec moves state between its Go and stored forms.
type stateCodec[S any] struct {
	earlier []version[S] // [i] is version i+1
	present version[S]
}

// version is one of the types that a state has had.
type version[S any] struct {
	typ        reflect.Type
	codec      *values.Codec
	swell      int
	marshalers values.Marshalers
	upgrade    func(old any) (S, error) // takes a pointer; nil for the present one
}

func newVersion[S any](t reflect.Type, upgrade func(any) (S, error)) (version[S], error) {
	codec, err := values.ForState(t)
	if err = cmp.Or(clientjson.CheckState(t), err); err != nil {
		return version[S]{}, err
	}
	if upgrade == nil {
		codec.Carry()
	}
	return version[S]{t, codec, codec.Swell(), values.MarshalersOf(t, true), upgrade}, nil
}

func (v version[S]) decode(data []byte, into any) error {
	if !app.IsOld(data) && len(data) > 0 {
		return v.codec.Decode(data, 0, into)
	} else if err := frozen.DecodeState(data, into); err != nil {
		return err
	} else if err := frozen.CheckState(data, into); err != nil {
		return err
	} else if err := v.marshalers.Stated(); err != nil {
		return err
	}
	v.codec.Loaded(into)
	return nil
}

func (v version[S]) judge(data []byte) error { return v.decode(data, reflect.New(v.typ).Interface()) }

// version is the one that this code writes. Version 0 is an actor with no state.
func (c *stateCodec[S]) version() uint32 { return uint32(len(c.earlier)) + 1 }

func (c *stateCodec[S]) at(number uint32) version[S] {
	if number == c.version() {
		return c.present
	}
	return c.earlier[number-1]
}

func (c *stateCodec[S]) places() (places []app.Place) {
	for n := uint32(1); n <= c.version(); n++ {
		v := c.at(n)
		places = append(places, app.Place{Name: fmt.Sprint("state/", n), Schema: v.codec.Schema(), Codec: v.codec, Written: n == c.version(), Judge: v.judge, Fits: v.codec.Fits, NoOldValues: v.marshalers.Stated()})
	}
	return places
}

func (c *stateCodec[S]) load(stored app.State, state *S) error {
	if stored.Version == 0 {
		c.present.codec.Loaded(state)
		return nil
	}
	number, value, err := c.read(stored, state)
	if err != nil || number == c.version() {
		return err
	} else if *state, err = c.at(number).upgrade(value); err != nil {
		return fmt.Errorf("cannot migrate state of version %d to %v: %w", number, c.present.typ, err)
	}
	c.present.codec.Loaded(state)
	return nil
}

// loadForTurn is load for a state that is to be stored again.
func (c *stateCodec[S]) loadForTurn(stored app.State, state *S) (*values.Reuse, error) {
	if stored.Version != c.version() || len(stored.Data) == 0 || app.IsOld(stored.Data) {
		return nil, c.load(stored, state)
	}
	reuse, err := c.present.codec.DecodeForReuse(stored.Data, state)
	if err != nil {
		return nil, c.errMisfit(stored, err)
	}
	return reuse, nil
}

func (c *stateCodec[S]) errMisfit(stored app.State, err error) error {
	if _, unstated := err.(values.Unstated); unstated {
		return fmt.Errorf("cannot read the state as %v: %w", c.at(stored.Version).typ, perhapsNewer(err))
	}
	return fmt.Errorf("cannot read the state as %v; if the type has changed, keep the old one and add actor.Migrate(%d, func(Old) (%s, error)), %s: %w",
		c.present.typ, stored.Version, c.present.typ.Name(), orDropFrom[S](stored), perhapsNewer(err))
}

// read returns the version that a state has, and a pointer to it in the type of that. For the present version it uses the pointer that it is given.
func (c *stateCodec[S]) read(stored app.State, state *S) (uint32, any, error) {
	if stored.Version > c.version() {
		return 0, nil, fmt.Errorf("the state is at version %d, and this program knows only up to %d: %w", stored.Version, c.version(), app.ErrNewer)
	} else if stored.Version == c.version() {
		if err := c.present.decode(stored.Data, state); err != nil {
			return 0, nil, c.errMisfit(stored, err)
		}
		return stored.Version, state, nil
	}
	v := c.at(stored.Version)
	old := reflect.New(v.typ).Interface()
	misfit := v.decode(stored.Data, old)
	if misfit == nil {
		return stored.Version, old, nil
	} else if _, unstated := misfit.(values.Unstated); unstated {
		return 0, nil, c.errMisfit(stored, misfit)
	} else if _, changed := misfit.(*frozen.Changed); app.IsOld(stored.Data) && !changed { // such a state may still be owed its Migrate
		var types []reflect.Type
		for n := stored.Version; n <= c.version(); n++ {
			types = append(types, c.at(n).typ)
		}
		if later := frozen.LateVersion(stored.Data, types, misfit); later > 0 {
			return c.read(app.State{Version: stored.Version + uint32(later), Data: stored.Data}, state)
		}
	}
	return 0, nil, fmt.Errorf("cannot read state of version %d as %v; give that actor.Migrate the type as it was stored, with the fields of both if the version has had two, %s: %w",
		stored.Version, v.typ, orDropFrom[S](stored), misfit)
}

// rewrite is [app.Type.RewriteState].
func (c *stateCodec[S]) rewrite(stored app.State) (app.State, error) {
	if stored.Version == 0 || len(stored.Data) > 0 && !app.IsOld(stored.Data) {
		return stored, nil
	}
	number, value, err := c.read(stored, new(S))
	if err != nil {
		return app.State{}, err
	}
	data, err := c.at(number).codec.Encode(nil, value)
	return app.State{Version: number, Data: data}, err
}

// largeOldState is a size at which the checks of an old state begin to take a part of a turn's time.
const largeOldState = 64 << 10

// renewFor starts the turn's time again, if it has read a large old state. That may take several
// readings, which are the runtime's work, and must not use up the handler's time.
func renewFor(data []byte, in app.Input) {
	if len(data) > largeOldState && app.IsOld(data) && in.Renew != nil {
		_ = in.Renew() // an overrun is seen when the turn returns
	}
}

func (c *stateCodec[S]) store(state *S, reuse *values.Reuse) (app.State, error) {
	data, err := encodeShown(c.present.codec, c.present.swell, state, reuse, limits.Answer)
	if err != nil {
		return app.State{}, fmt.Errorf("cannot encode the state %v, so the turn was not saved: %w", c.present.typ, err)
	}
	return app.State{Version: c.version(), Data: data}, nil
}

func (c *stateCodec[S]) view(stored app.State) ([]byte, error) {
	var state S
	if err := c.load(stored, &state); err != nil {
		return nil, err
	}
	return clientjson.Show(&state)
}

// form and hasCargo are [app.Type.Form] and [app.Type.DependsOnForm].
func (c *stateCodec[S]) form() string {
	return fmt.Sprintf("%08x", values.ShortID(c.present.codec.Schema()))
}

func (c *stateCodec[S]) hasCargo(stored app.State) bool {
	return stored.Version == c.version() && c.present.codec.HasCargo(stored.Data)
}

// orDropFrom is [orDrop] for a state.
func orDropFrom[S any](stored app.State) string {
	if _, binary := any(new(S)).(frozen.Binary); binary && app.IsOld(stored.Data) {
		return orDrop + " (for gob also give it a new Go name, and keep the old one in its json tag)"
	}
	return orDrop
}
