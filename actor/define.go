package actor

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/values"
)

// Definition is an actor type, as [Define] describes it.
type Definition struct {
	parts   any // a []Part[S]
	compile func(whole *program, parts any) (*app.Type, error)
	worker  *workerProgram // in place of those two: see [OfWorker]
}

// program is what a turn must know of all the actor types. It is complete before any turn runs.
type program struct {
	names app.Names
	// sent has the place of each message, by the Go types of its receiver's state and of itself.
	sent map[[2]reflect.Type]*place
	// replies has that of each question's reply, by its Go type. The writer does not know the asker, and so
	// lists the conversions that any sequel has for it, which are gathered in converted.
	replies   map[reflect.Type]*place
	converted conversions
	results   []*place // where sequels read them
	// requests has the *place of each provider's request, by its service's name.
	requests sync.Map
	// sequels says, by the same two types, whether a message's turn runs its Resume.
	sequels map[[2]reflect.Type]bool
}

// Part is one line of the definition of the actors whose state is S.
type Part[S any] struct {
	add func(*kind[S]) error
}

// kind is an actor type on its way to an [app.Type].
type kind[S any] struct {
	handlers    map[string]*app.Handler
	collections map[string]*place
	state       stateCodec[S]
	places      []app.Place
	program     *program
	feed        bool
	keeping     app.Keeping
	indexes     indexes[S]
}

// Define describes an actor type. Its name, and those of its messages, appear in
// URLs and in journals. They are spelled out so that renaming a Go type orphans
// nothing, and must not change once data is stored. A name is a lower-case letter
// and then up to 63 lower-case letters, digits, '_', '-' or '.'.
//
// Mistakes in a definition are reported, all together, when the program starts.
func Define[S any](name string, parts ...Part[S]) Definition {
	return Definition{parts: parts, compile: func(whole *program, parts any) (*app.Type, error) {
		k := &kind[S]{handlers: map[string]*app.Handler{}, collections: map[string]*place{}, program: whole}
		errs := []error{checkName(name)}
		for _, p := range parts.([]Part[S]) {
			errs = append(errs, p.add(k))
		}
		var err error
		k.state.present, err = newVersion[S](reflect.TypeFor[S](), nil)
		errs = append(errs, err)
		for i, err := range errs {
			if err != nil {
				errs[i] = fmt.Errorf("actor type %q: %w", name, err)
			}
		}
		t := &app.Type{
			Name: name, Feed: k.feed, Keeping: k.keeping, Handlers: k.handlers, View: k.state.view, ViewItem: k.viewItem, RewriteState: k.state.rewrite, RewriteItem: k.rewriteItem,
			State: reflect.TypeFor[S](), Collections: map[string]reflect.Type{}, Program: whole,
		}
		if len(k.state.earlier) > 0 {
			t.MigratesTo = k.state.version()
		}
		k.describeIndexes(t)
		for name, c := range k.collections {
			t.Collections[name] = c.typ
		}
		if err = errors.Join(errs...); err == nil {
			t.Places = append(k.state.places(), k.places...)
			t.Form, t.DependsOnForm = k.state.form(), k.state.hasCargo
		}
		return t, err
	}}
}

// Option changes how a kind of message is treated. It is [Internal], [ForgetID], [IgnoreUnknown], [IDFrom], [KeyFrom] or a [Conversion].
type Option interface{ addTo(*options) }

// options are those of one kind of message.
type options struct {
	flags       flag
	conversions conversions

	idFrom, keyFrom []string
}

func collect(given []Option) (o options) {
	for _, option := range given {
		option.addTo(&o)
	}
	return o
}

type flag uint8

func (f flag) addTo(o *options) { o.flags |= f }

const (
	// Internal closes a message to clients: only actors and timers can send it.
	Internal flag = 1 << iota

	// KeepID asks for what every message has unless it is given [ForgetID]: a client's id is
	// remembered for as long as the actor lives. A message cannot have both.
	KeepID

	// ForgetID waives that. A client's id for the message is remembered only for the cluster's
	// retention, and a redelivery after that is applied again. It saves a row for each message
	// on the disk, though not those that its mail and calls leave, and suits only messages that
	// do no harm when they are repeated a week late.
	ForgetID

	// IgnoreUnknown is for JSON that others design. A client's body may then have fields that the message lacks, at any depth,
	// and a null counts as a field that is left out. So a misspelt field is taken as zero, where it would otherwise
	// be an error: have the handler check what it needs. The history keeps the whole body.
	//
	// It is still an error to give a known field twice, or a value of the wrong kind, or null in a list whose elements cannot be nil.
	// A part whose type has an UnmarshalJSON, or is any or json.RawMessage, gets all of its JSON. The fields of
	// a [Convert]'s earlier types count as known, so a body that mixes those with new ones must have every field of the present type.
	IgnoreUnknown
)

// On registers the message M under a name. A type that has several of Apply, Answer and Resume
// is registered once for an actor, and that decides which of them runs.
func On[M Message[S], S any](name string, options ...Option) Part[S] {
	return handle(name, collect(options), signature{}, func(m M, t *Turn[S], _ *place) (any, error) { return nil, m.Apply(t) })
}

// OnQuestion registers the question M under a name.
func OnQuestion[M Question[S, R], S, R any](name string, options ...Option) Part[S] {
	return handle(name, collect(options), signature{gives: reflect.TypeFor[R]()}, func(m M, t *Turn[S], _ *place) (any, error) {
		reply, err := m.Answer(t)
		return &reply, err // a pointer, so that it is encoded as an R even if that is an interface
	})
}

// signature has the type of the reply that a question gives, or that a sequel takes.
type signature struct{ gives, takes reflect.Type }

// handle registers a handler. That of a sequel is also given the place of its reply.
func handle[M, S any](name string, o options, sig signature, handler func(M, *Turn[S], *place) (any, error)) Part[S] {
	return Part[S]{func(k *kind[S]) error {
		if o.flags&KeepID != 0 && o.flags&ForgetID != 0 {
			return fmt.Errorf("message %q: it has both KeepID and ForgetID; give it one", name)
		}
		h := &app.Handler{Open: o.flags&Internal == 0, ForgetID: o.flags&ForgetID != 0, Message: reflect.TypeFor[M](), Reply: sig.gives}
		if err := k.checkHandler(name, h); err != nil {
			return fmt.Errorf("message %q: %w", name, err)
		}
		message, err := newPlace(h.Message, o.conversions, "the stored message", "its actor.On, OnQuestion or OnAnswer")
		var reply, result *place
		if err == nil && sig.gives != nil {
			reply, err = newPlace(sig.gives, nil, "", "")
		} else if err == nil && sig.takes != nil {
			result, err = newPlace(sig.takes, o.conversions, "the sequel's reply", "actor.OnAnswer")
		}
		if err := cmp.Or(err, o.conversions.check(h.Message, sig.takes), checkOpen(h, message), o.takeForeignJSON(h)); err != nil {
			return fmt.Errorf("message %q: %w", name, err)
		}
		readsBodies(h, message)
		identifier := newIdentifier[M](message, h.IgnoresUnknown)
		h.Identify, h.RewriteBody = identifier.identify, message.rewriteMessage
		if identifier.isPlain() {
			h.ReadAhead = identifier.readAhead
		}
		h.Run = func(in app.Input) (app.Output, error) {
			m, identity, err := identifier.read(in)
			if err != nil {
				return app.Output{}, err
			}
			out, err := run(k, m, func(m M, t *Turn[S]) (any, error) { return handler(m, t, result) }, in)
			out.Identity = identity
			return out, err
		}
		passOverAddress(h, message)
		k.handlers[name], k.places = h, append(k.places, message.listed("message/"+name))
		k.program.sent[[2]reflect.Type{reflect.TypeFor[S](), h.Message}] = message
		k.program.sequels[[2]reflect.Type{reflect.TypeFor[S](), h.Message}] = result != nil
		if reply != nil {
			k.program.replies[sig.gives], k.places = reply, append(k.places, reply.listed("reply/"+name))
		} else if result != nil {
			h.RewriteResult, k.places = result.rewriteMessage, append(k.places, result.listed("result/"+name))
			k.program.noteConverted(result)
		}
		return nil
	}}
}

func (p *program) noteConverted(result *place) {
	p.results = append(p.results, result)
	for _, c := range result.earlier {
		if !slices.ContainsFunc(p.converted.to(c.To), func(other values.Conversion) bool { return other.From == c.From }) {
			p.converted = append(p.converted, Conversion{c})
		}
	}
}

func (k *kind[S]) checkHandler(name string, h *app.Handler) error {
	if err := checkName(name); err != nil {
		return err
	}
	if h.Message.Kind() == reflect.Pointer {
		return fmt.Errorf("%v is a pointer: register %v, and give its method a value receiver", h.Message, h.Message.Elem())
	}
	for other, o := range k.handlers {
		if other == name {
			return fmt.Errorf("both %v and %v have this name: rename one", o.Message, h.Message)
		}
		if o.Message == h.Message {
			return fmt.Errorf("%v is already registered as %q: give each name a Go type of its own", h.Message, other)
		}
	}
	return nil
}

var validName = regexp.MustCompile(`^[a-z][a-z0-9_.-]*$`)

func checkName(name string) error {
	if len(name) > limits.Name || !validName.MatchString(name) {
		return errors.New("bad name: use a lower-case letter and then up to 63 lower-case letters, digits, '_', '-' or '.'")
	}
	return nil
}

// Registry checks definitions and compiles them for the runtime. Programs need
// not call it: whatever takes definitions, such as keelhaul.Main, does.
func Registry(definitions ...Definition) (app.Registry, error) {
	var (
		registry = app.Registry{}
		states   = map[reflect.Type]string{}
		whole    = &program{sent: map[[2]reflect.Type]*place{}, replies: map[reflect.Type]*place{}, sequels: map[[2]reflect.Type]bool{}}
		errs     []error
		worker   *workerProgram
	)
	for _, d := range definitions {
		if d.worker != nil {
			worker = d.worker
			continue
		} else if d.compile == nil {
			errs = append(errs, errors.New("empty actor.Definition: make it with actor.Define"))
			continue
		}
		t, err := d.compile(whole, d.parts)
		errs = append(errs, err)
		if registry[t.Name] != nil {
			errs = append(errs, fmt.Errorf("actor type %q is given twice: drop or rename one", t.Name))
		} else if other, ok := states[t.State]; ok {
			errs = append(errs, fmt.Errorf("actor types %q and %q both have the state %v, so a key cannot tell them apart: give each a Go type of its own", other, t.Name, t.State))
		}
		registry[t.Name], states[t.State] = t, t.Name
	}
	for t := range whole.replies {
		if len(whole.converted.to(t)) > 0 {
			var err error
			whole.replies[t], err = newPlace(t, whole.converted, "", "")
			errs = append(errs, err)
		}
	}
	if err := errors.Join(append(errs, whole.checkResults())...); err != nil {
		return nil, err
	}
	whole.names = registry.Names()
	if err := worker.addTo(registry, whole); err != nil {
		return nil, err
	}
	return registry, nil
}
