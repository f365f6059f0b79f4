package actor

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
	"github.com/keelhaul/keelhaul/internal/worker"
	"github.com/keelhaul/keelhaul/internal/worker/shape"
)

// InWorker returns the definition as a stub for a type that a worker has, which may be written in Python. Go's
// actors can then send to that type and ask it. The stub needs only the messages that they use, and no fields in its
// state:
//
//	var Shipments = actor.Define("shipment", actor.On[Payment]("payment")).InWorker()
//
// A node checks the stub against the worker's type as it starts, and never runs its handlers. Package actortest does.
func (d Definition) InWorker() Definition {
	if compile := d.compile; compile != nil {
		d.compile = func(whole *program, parts any) (*app.Type, error) {
			t, err := compile(whole, parts)
			t.Stub = true
			return t, err
		}
	}
	return d
}

// OfWorker returns the types and the services of a worker's manifest. Programs need not call it: a node
// with --worker does. The definition serves one [Registry].
func OfWorker(manifest []byte, runner worker.Runner) (Definition, []Provider, error) {
	declared, err := worker.ParseManifest(manifest)
	if err != nil {
		return Definition{}, nil, err
	}
	w := &workerProgram{
		runner:   runner,
		declared: declared,
		types:    map[string]*workerType{},
		requests: map[string]*shapedPlace{},
	}
	var providers []Provider
	var errs []error
	for number, s := range declared.Services {
		p, err := w.provider(number, s)
		providers, errs = append(providers, p), append(errs, err)
	}
	return Definition{worker: w}, providers, errors.Join(errs...)
}

// workerProgram is the part of a program that is in workers. The node does all that must be exact: it reads and stores
// every value, and checks every effect, by the code that serves Go's handlers. A worker only gets JSON, and gives JSON.
type workerProgram struct {
	runner   worker.Runner
	declared worker.Manifest
	types    map[string]*workerType
	requests map[string]*shapedPlace // of its own services
	handlers int                     // so far

	whole *program
	inGo  app.Registry
}

// workerType is one of its actor types.
type workerType struct {
	name     string
	number   int
	runner   worker.Runner
	states   []workerState // [i] is version i+1
	initial  []byte        // the JSON of an actor that has no state
	handlers map[string]*workerHandler
	items    map[string]*shapedPlace
	places   map[string]*place // of those
	indexes  []app.Index
}

type workerState struct {
	version[any]
	*shaped
}

type workerHandler struct {
	number                 int
	message, reply, result *shapedPlace // the last two may be nil
	identifier             values.Identifier
	// reads says that it has been seen to read a collection, which a step can do only in its turn.
	reads atomic.Bool
}

// addTo completes a registry of Go's types. The program may be nil.
func (w *workerProgram) addTo(registry app.Registry, whole *program) error {
	if w == nil {
		return nil
	}
	w.whole, w.inGo = whole, maps.Clone(registry)
	var errs []error
	for number, declared := range w.declared.Types {
		t, err := w.compile(number, declared)
		switch stub := registry[declared.Name]; {
		case stub != nil && !stub.Stub:
			err = errors.New(
				"it is given twice: drop or rename one, or if Go only sends to it, call InWorker on its definition",
			)
		case stub != nil && err == nil:
			err = w.replaceStub(stub)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("actor type %q: %w", declared.Name, err))
		}
		registry[declared.Name] = t
	}
	if len(errs) > 0 {
		return errors.Join(errs...)
	}
	for _, stub := range w.declared.Stubs {
		if err := w.checkStub(stub); err != nil {
			errs = append(errs, fmt.Errorf("the worker's declaration of %s's %q: %w", stub.Type, stub.Name, err))
		}
	}
	return errors.Join(errs...)
}

func (w *workerProgram) compile(number int, d worker.Type) (*app.Type, error) {
	k := &workerType{
		name: d.Name, number: number, runner: w.runner,
		handlers: map[string]*workerHandler{}, items: map[string]*shapedPlace{}, places: map[string]*place{},
	}
	t := &app.Type{
		Name: d.Name, Feed: d.Feed, Remote: w, Program: w.whole,
		Handlers: map[string]*app.Handler{}, Collections: map[string]reflect.Type{},
		View: k.view, ViewItem: k.viewItem, IndexState: k.indexState,
	}
	w.types[d.Name] = k
	errs := []error{checkName(d.Name), k.addStates(t, d.States)}
	for _, h := range d.Handlers {
		errs = append(errs, w.addHandler(k, t, h))
	}
	for _, c := range d.Collections {
		errs = append(errs, k.addCollection(t, c))
	}
	for _, x := range d.Indexes {
		errs = append(errs, k.addIndex(t, x))
	}
	return t, errors.Join(errs...)
}

func (k *workerType) addStates(t *app.Type, schemas []worker.Schema) error {
	var codec stateCodec[any]
	for i, schema := range schemas {
		name := "state"
		if i < len(schemas)-1 {
			name = fmt.Sprint("state_of_version_", i+1)
		}
		s, err := shape.Parse(schema, name)
		if err != nil {
			return err
		}
		v, err := newVersion[any](s.Type, nil)
		if err != nil {
			return err
		}
		k.states = append(k.states, workerState{v, &shaped{shape: s, stored: v.codec, what: "the state"}})
		codec.earlier = append(codec.earlier, v)
	}
	if len(schemas) == 0 {
		return errors.New("it has no state")
	}
	codec.earlier, codec.present = codec.earlier[:len(schemas)-1], k.present().version
	t.State, t.Places = codec.present.typ, codec.places()
	for i := range t.Places {
		k.states[i].declare(&t.Places[i])
	}
	t.Form, t.DependsOnForm = k.present().shape.Form(), func(app.State) bool { return true }
	if len(schemas) > 1 {
		t.MigratesTo = k.version()
	}
	initial, err := k.present().shape.Decode([]byte("{}"), shape.Client)
	if err == nil {
		k.initial, err = k.present().shape.Append(nil, initial, nil)
	}
	if err != nil {
		return fmt.Errorf(
			"its state must be an object whose fields all have defaults, since no actor is ever created: %w",
			err,
		)
	}
	return nil
}

func (k *workerType) version() uint32      { return uint32(len(k.states)) }
func (k *workerType) present() workerState { return k.states[len(k.states)-1] }

func (w *workerProgram) addHandler(k *workerType, t *app.Type, d worker.Handler) error {
	h := &workerHandler{number: w.handlers}
	w.handlers++
	errs := []error{checkName(d.Name), nil, nil, nil}
	h.message, errs[1] = newShapedPlace(d.Message, "message", "the stored message")
	h.reply, errs[2] = newShapedPlace(d.Reply, "reply", "the reply")
	h.result, errs[3] = newShapedPlace(d.Result, "answer", "the answer")
	if k.handlers[d.Name] != nil {
		errs = append(errs, errors.New("two handlers have this name: rename one"))
	} else if d.Message == nil {
		errs = append(errs, errors.New("it has no schema"))
	}
	if err := cmp.Or(errs...); err != nil {
		return fmt.Errorf("message %q: %w", d.Name, err)
	}
	h.identifier = h.message.codec.Identifier()
	handler := &app.Handler{
		Open: !d.Internal && h.result == nil, ForgetID: d.ForgetID, Message: h.message.typ, Identify: h.identify,
		Declared: h.message.shape,
		Run:      func(in app.Input) (app.Output, error) { return w.run(d.Name, in) },
	}
	readsBodies(handler, h.message.place)
	handler.Unmarshals = false // raw JSON's own method is no code of the application's
	k.handlers[d.Name], t.Handlers[d.Name] = h, handler
	t.Places = append(t.Places, h.message.listed("message/"+d.Name))
	if h.reply != nil {
		handler.Reply, t.Places = h.reply.typ, append(t.Places, h.reply.listed("reply/"+d.Name))
	}
	if h.result != nil {
		t.Places = append(t.Places, h.result.listed("result/"+d.Name))
	}
	return nil
}

func (k *workerType) addCollection(t *app.Type, d worker.Collection) error {
	held, err := newShapedPlace(d.Value, "value", "a value of the collection "+d.Name)
	if k.items[d.Name] != nil || d.Value == nil {
		err = errors.New("it is given twice, or without a schema")
	}
	if err = cmp.Or(checkName(d.Name), err); err != nil {
		return fmt.Errorf("collection %q: %w", d.Name, err)
	}
	k.items[d.Name], k.places[d.Name], t.Collections[d.Name] = held, held.place, held.typ
	t.Places = append(t.Places, held.listed("collection/"+d.Name))
	return nil
}

var indexKinds = []app.IndexKind{app.IndexText, app.IndexInteger, app.IndexNumber, app.IndexBoolean, app.IndexTime}

func (k *workerType) addIndex(t *app.Type, d worker.Index) error {
	err := checkName(d.Name)
	switch _, twice := t.Index(d.Name); {
	case twice:
		err = errors.New("it is given twice: drop or rename one")
	case !slices.Contains(indexKinds, app.IndexKind(d.Kind)):
		err = fmt.Errorf("its kind must be one of %v", indexKinds)
	case len(t.Indexes) == limits.Indexes:
		err = fmt.Errorf("a type may have only %d indexes", limits.Indexes)
	}
	if err != nil {
		return fmt.Errorf("index %q: %w", d.Name, err)
	}
	k.indexes = append(k.indexes, app.NewIndex(t.Name, d.Name, d.Version, k.version(), app.IndexKind(d.Kind)))
	t.Indexes = k.indexes
	return nil
}

// replaceStub has Go's messages to a worker's type stored as that declares them, which is what the gate has judged.
func (w *workerProgram) replaceStub(stub *app.Type) error {
	for _, name := range slices.Sorted(maps.Keys(stub.Handlers)) {
		sent := w.whole.sent[[2]reflect.Type{stub.State, stub.Handlers[name].Message}]
		to, err := w.inbox(stub.Name, name)
		if err == nil {
			err = to.checkSender(sent.codec, w.whole.replies[stub.Handlers[name].Reply])
		}
		if err != nil {
			return fmt.Errorf("the Go stub of %q: %w", name, err)
		}
		receiver := w.types[stub.Name].handlers[name].message
		outline, _ := values.OutlineOf(sent.codec.Schema()) // checkSender has read it
		if field := receiver.shape.TakesZeroForDefault(outline); field != "" {
			return fmt.Errorf("the Go stub of %q leaves out a zero of %q, for which its receiver would take a default: "+
				"drop omitempty or omitzero, or to mean the default, make the field a pointer", name, field)
		}
		sent.receiver = func(json []byte) ([]byte, error) { return receiver.store(json, shape.Go) }
	}
	return nil
}

// checkStub passes over a type that the program lacks, since a library may declare messages for many programs.
func (w *workerProgram) checkStub(stub worker.Stub) error {
	if w.types[stub.Type] == nil && w.inGo[stub.Type] == nil {
		return nil
	}
	to, err := w.inbox(stub.Type, stub.Name)
	message, err1 := newShapedPlace(stub.Message, "message", "")
	reply, err2 := newShapedPlace(stub.Reply, "reply", "")
	switch err = cmp.Or(err, err1, err2); {
	case err != nil || message == nil:
		return err
	case reply == nil:
		return to.checkSender(message.codec, nil)
	}
	return to.checkSender(message.codec, reply.place)
}

// inbox is a message of any of the program's types, as a sender needs it.
type inbox struct {
	message, reply *place // the reply may be nil
	sequel         bool
	store          func(json []byte) ([]byte, error)
}

func (w *workerProgram) inbox(typ, message string) (inbox, error) {
	if k := w.types[typ]; k != nil {
		if h := k.handlers[message]; h != nil {
			to := inbox{message: h.message.place, sequel: h.result != nil, store: h.message.storeSent}
			if h.reply != nil {
				to.reply = h.reply.place
			}
			return to, nil
		}
	} else if t := w.inGo[typ]; t == nil {
		return inbox{}, fmt.Errorf("the program has no actor type %.70q", typ)
	} else if h := t.Handlers[message]; h != nil {
		key := [2]reflect.Type{t.State, h.Message}
		p := w.whole.sent[key]
		return inbox{p, w.whole.replies[h.Reply], w.whole.sequels[key], p.storeJSON}, nil
	}
	return inbox{}, fmt.Errorf("the actor type %q has no message %.70q", typ, message)
}

// storeJSON is for a Go type's value that a worker has written.
func (p *place) storeJSON(json []byte) ([]byte, error) {
	value := reflect.New(p.typ).Interface()
	if err := clientjson.DecodeRequest(json, value); err != nil {
		return nil, err
	}
	return p.encodeMessage(value)
}

// checkSender takes the types in which somebody sends the message, and expects its reply. The latter may be nil.
// A message crosses as JSON, so only its names can be compared. A reply is read as it was stored.
func (to inbox) checkSender(message *values.Codec, reply *place) error {
	sent, err1 := values.OutlineOf(message.Schema())
	taken, err2 := values.OutlineOf(to.message.codec.Schema())
	if err := cmp.Or(err1, err2); err != nil {
		return err
	} else if name := strayField(sent, taken, 0); name != "" {
		return fmt.Errorf("it has the field %q, and its receiver has not", name)
	} else if reply == nil {
		return nil
	} else if to.reply == nil {
		return errors.New("it expects a reply, and its receiver gives none")
	}
	misfits, err := values.Compare(to.reply.codec.Schema(), reply.codec.Schema())
	if len(misfits) > 0 {
		return fmt.Errorf(
			"its reply must have the fields of its receiver's, of the same kinds, and with strings for times: %v",
			misfits[0],
		)
	}
	return err
}

// strayField names one that a sender has and its receiver lacks.
func strayField(sent, taken *values.Outline, depth int) string {
	const deepest = 32 // since Go's types may be recursive
	if sent.Elem != nil && taken.Elem != nil && depth < deepest {
		return strayField(sent.Elem, taken.Elem, depth+1)
	} else if taken.Fields == nil || depth >= deepest {
		return ""
	}
	for _, name := range slices.Sorted(maps.Keys(sent.Fields)) {
		if taken.Fields[name] == nil {
			return name
		} else if inner := strayField(sent.Fields[name], taken.Fields[name], depth+1); inner != "" {
			return name + "." + inner
		}
	}
	return ""
}
