package actor

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/worker"
	"github.com/keelhaul/keelhaul/internal/worker/shape"
)

// shaped shows the stored values of one of a worker's types as JSON.
type shaped struct {
	shape    *shape.Shape
	stored   *values.Codec
	what     string
	outlines sync.Map // of *values.Outline, by the schema of another release
}

// appendJSON adds a stored value's.
func (s *shaped) appendJSON(b, data []byte) ([]byte, error) {
	schema := app.SchemaOf(data)
	if schema == nil {
		return nil, fmt.Errorf(
			"%s is from before cluster version 11: let the Go program that wrote it finish its sweep",
			s.what,
		)
	}
	value := reflect.New(s.shape.Type).Interface()
	written, err := s.outline(schema)
	if err == nil {
		err = s.stored.Decode(data, 0, value)
	}
	if err == nil {
		b, err = s.shape.Append(b, value, written)
	}
	if err != nil {
		return nil, errWorkerCannotRead(s.what, err)
	}
	return b, nil
}

func errWorkerCannotRead(what string, err error) error {
	if misfit, ok := errors.AsType[values.Misfit](err); ok {
		return fmt.Errorf(
			"cannot read %s: %s; if a later release wrote it, %w",
			what,
			worker.Reword(misfit.Error()),
			app.ErrNewer,
		)
	}
	return fmt.Errorf("cannot read %s: %v", what, err)
}

// outline is nil for the type's own schema.
func (s *shaped) outline(schema []byte) (*values.Outline, error) {
	if bytes.Equal(schema, s.stored.Schema()) {
		return nil, nil
	} else if known, ok := s.outlines.Load(string(schema)); ok {
		return known.(*values.Outline), nil
	}
	o, err := values.OutlineOf(schema)
	if err == nil {
		s.outlines.Store(string(schema), o)
	}
	return o, err
}

// declare gives a place what its stored schema does not say.
func (s *shaped) declare(p *app.Place) {
	p.Hidden = s.shape.Hidden
	p.Readings = func(schema []byte) map[string]string {
		written, _ := values.OutlineOf(schema) // nil for a damaged one, which the gate reports
		return s.shape.Readings(written)
	}
}

// shapedPlace is a [place] whose type is a worker's.
type shapedPlace struct {
	*place
	*shaped
}

// newShapedPlace returns nil if there is no schema. Errors begin their paths with name.
func newShapedPlace(schema worker.Schema, name, what string) (*shapedPlace, error) {
	if schema == nil {
		return nil, nil
	}
	s, err := shape.Parse(schema, name)
	if err != nil {
		return nil, err
	}
	p, err := newPlace(s.Type, nil, what, "")
	if err != nil {
		return nil, err
	}
	p.ofWorker = true
	return &shapedPlace{p, &shaped{shape: s, stored: p.codec, what: what}}, nil
}

func (p *shapedPlace) listed(name string) app.Place {
	listed := p.place.listed(name)
	p.declare(&listed)
	return listed
}

// store makes a stored message of some JSON.
func (p *shapedPlace) store(json []byte, source shape.Source) ([]byte, error) {
	value, err := p.shape.Decode(json, source)
	if err == nil {
		json, err = p.shape.Append(make([]byte, 0, len(json)), value, nil)
	}
	if err != nil {
		return nil, err
	}
	return p.codec.Encode(json, value)
}

// storeSent takes a message whose sender may know only some of its fields.
func (p *shapedPlace) storeSent(json []byte) ([]byte, error) { return p.store(json, shape.Client) }

// readBody decodes a client's.
func (h *workerHandler) readBody(body []byte, digest func(any) app.Identity) (any, app.Identity, error) {
	value, err := h.message.shape.Decode(body, shape.Client)
	if err != nil {
		return nil, app.Identity{Schema: h.identifier.Schema}, &app.BadMessage{Err: err}
	}
	identity := digest(value)
	identity.Interpreted = true // another release may have other defaults
	return value, identity, nil
}

// identify is [app.Handler.Identify].
func (h *workerHandler) identify(in app.Input, _ uint32) app.Identity {
	_, identity, err := h.readBody(in.Body, h.identifier.OfRepeat)
	identity.Misfit = err != nil
	return identity
}

// appendState adds a stored state's JSON, and returns the version that this has.
func (k *workerType) appendState(b []byte, stored app.State) ([]byte, uint32, error) {
	if stored.Version == 0 {
		return append(b, k.initial...), k.version(), nil
	} else if stored.Version > k.version() {
		return nil, 0, fmt.Errorf("the state is at version %d, and this program knows only up to %d: %w",
			stored.Version, k.version(), app.ErrNewer)
	}
	b, err := k.states[stored.Version-1].appendJSON(b, stored.Data)
	return b, stored.Version, err
}

// storeState takes what a worker has written.
func (k *workerType) storeState(json []byte) (app.State, error) {
	present := k.present()
	value, err := present.shape.Decode(json, shape.Worker)
	if err != nil {
		return app.State{}, fmt.Errorf("the new state does not fit its declared type: %v", err)
	}
	data, err := encodeShown(present.codec, present.swell, value, nil, limits.Answer)
	return app.State{Version: k.version(), Data: data}, err
}

// view needs a worker only for a migration.
func (k *workerType) view(stored app.State) ([]byte, error) {
	json, version, err := k.appendState(nil, stored)
	if err != nil || version == k.version() {
		return json, err
	}
	a, err := k.inspect(stored, inspectState)
	if err != nil {
		return nil, err
	}
	migrated, err := k.storeState(a.state)
	if err != nil {
		return nil, err
	}
	return k.view(migrated)
}

func (k *workerType) viewItem(collection string, data []byte) ([]byte, error) {
	return k.items[collection].appendJSON(nil, data)
}

// indexState is [app.Type.IndexState].
func (k *workerType) indexState(stored app.State, only uint64) ([]app.IndexEntry, error) {
	if stored.Version == 0 || len(k.indexes) == 0 {
		return nil, nil
	}
	which := inspectIndexes
	for i, x := range k.indexes {
		if x.ID == only {
			which = fmt.Sprint(i)
		}
	}
	a, err := k.inspect(stored, which)
	if err != nil {
		return nil, err
	}
	return k.entries(a.indexed)
}

// tooLong is the refusal of a message that a turn would send, if that is over the limit.
func tooLong(name string, body []byte) error {
	if size := app.Counted(body); size > api.MaxBodyBytes {
		return fmt.Errorf(
			"the message %q would be %d bytes, over the limit of %d: send it in parts, or send a reference",
			name,
			size,
			api.MaxBodyBytes,
		)
	}
	return nil
}
