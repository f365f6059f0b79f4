package actor

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"

	"github.com/keelhaul/keelhaul/internal/app"
)

// Migrate says how to read state that was stored at an earlier version. A type
// starts at version 1, and is at the version after its last Migrate. Old is the
// state's Go type as it was then. Every earlier version needs a Migrate of its
// own, since an actor may have slept through any number of releases.
//
// An actor is migrated when it is next used. A node that meets state newer than
// its code fails the turn and leaves the state alone, so that old and new nodes
// can run side by side. That makes a new version worthwhile even for an added
// field, if it matters that old code, which does not know the field, drops it.
func Migrate[Old, S any](from uint32, upgrade func(Old) (S, error)) Part[S] {
	return Part[S]{func(k *kind[S]) error {
		if next := k.state.version(); from != next {
			return fmt.Errorf("expected Migrate(%d, ...), not Migrate(%d, ...): list one for each earlier version, in order from 1", next, from)
		}
		k.state.migrations = append(k.state.migrations, func(data []byte) (state S, err error) {
			var old Old
			if err := unmarshalState(data, &old); err != nil {
				return state, err
			}
			return upgrade(old)
		})
		return nil
	}}
}

// stateCodec moves state between its Go and stored forms.
type stateCodec[S any] struct {
	migrations []func([]byte) (S, error) // [i] reads version i+1
}

// binaryForm is a state that encodes itself.
type binaryForm interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

// version is the one that this code writes. Version 0 is an actor with no state.
func (c *stateCodec[S]) version() uint32 { return uint32(len(c.migrations)) + 1 }

func (c *stateCodec[S]) check() error {
	state := any(new(S))
	_, marshals := state.(encoding.BinaryMarshaler)
	_, unmarshals := state.(encoding.BinaryUnmarshaler)
	switch {
	case marshals != unmarshals:
		return fmt.Errorf("%v has only half of a binary form: give it both MarshalBinary and UnmarshalBinary, or neither", reflect.TypeFor[S]())
	case marshals:
		t := reflect.TypeFor[S]()
		return checkOwnMarshaler(t, reflect.TypeFor[encoding.BinaryMarshaler](), t.String())
	}
	return checkEncodable(reflect.TypeFor[S]())
}

func (c *stateCodec[S]) load(stored app.State, state *S) (err error) {
	switch {
	case stored.Version == 0:
		return nil
	case stored.Version > c.version():
		return fmt.Errorf("the state is at version %d, and this program knows only up to %d: %w", stored.Version, c.version(), app.ErrNewer)
	case stored.Version == c.version():
		err = unmarshalState(stored.Data, state)
	default:
		*state, err = c.migrations[stored.Version-1](stored.Data)
	}
	if err != nil {
		return fmt.Errorf("cannot read state of version %d as %v; if the type has changed, add an actor.Migrate: %w", stored.Version, reflect.TypeFor[S](), err)
	}
	return nil
}

func (c *stateCodec[S]) store(state *S) (stored app.State, err error) {
	stored.Version = c.version()
	if b, ok := any(state).(binaryForm); ok {
		stored.Data, err = b.MarshalBinary()
	} else {
		stored.Data, err = json.Marshal(state)
	}
	if err != nil {
		return app.State{}, fmt.Errorf("cannot encode the state %v, so the turn was not saved: %w", reflect.TypeFor[S](), err)
	}
	return stored, nil
}

func (c *stateCodec[S]) view(stored app.State) ([]byte, error) {
	var state S
	if err := c.load(stored, &state); err != nil {
		return nil, err
	}
	return json.Marshal(&state)
}

func unmarshalState(data []byte, state any) error {
	if b, ok := state.(binaryForm); ok {
		// If it kept the host's bytes, the handler would change the state that its turn began from.
		return b.UnmarshalBinary(bytes.Clone(data))
	}
	return json.Unmarshal(data, state)
}
