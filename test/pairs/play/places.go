package play

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/values/gate"
)

// Release is a program that keeps values of one type in one place. It is declared through package actor, and run as a host runs it.
type Release struct {
	typ      reflect.Type
	err      error // it would not start
	migrated bool  // its state is of a later version, which the other must refuse
	save     func(value any) (stored, error)
	read     func(stored) error // leaves the value in got
	// change, for a state, takes a turn that replaces it with a value.
	change func(stored, any) (stored, error)
	// replace, if not nil, has the ways to overwrite or delete the value without reading it.
	replace map[string]func(stored) error

	schema []byte // of its place
	blind  bool   // before cluster version 11, its writer knew of no conversion
	sweep  func(stored) (stored, error)

	definition actor.Definition
	entries    gate.Release
	asReply    gate.Release // of a program that gives such a state to clients as a reply, if there can be one
	typedReads typedReads   // of a state
}

// stored is what a cluster keeps between two releases.
type stored struct {
	state  app.State
	rows   []*app.Row
	body   []byte
	result app.Result
}

// value returns where the value under test lies. The slices of a copy are its own.
func (s *stored) value() *[]byte {
	switch {
	case s.state.Version != 0:
		return &s.state.Data
	case s.rows != nil: // the length, and then the item
		s.rows = []*app.Row{{Name: s.rows[0].Name, Value: []byte("1")}, new(*s.rows[1])}
		return &s.rows[1].Value
	case s.result.Data != nil && string(s.body) == "{}":
		return &s.result.Data
	}
	return &s.body
}

// at finds a release's place among those of its program, and takes the function that rewrites an old value there.
func (r *Release) at(places []app.Place, name string, rewrite func([]byte) ([]byte, error)) {
	r.schema = places[slices.IndexFunc(places, func(p app.Place) bool { return p.Name == name })].Schema
	r.sweep = func(s stored) (_ stored, err error) {
		value := s.value()
		*value, err = rewrite(*value)
		return s, err
	}
}

// Handlers are plain data, so they get their work and leave their findings here. One turn runs at a time.
var (
	onErrand func(*actor.Turn[Desk])
	given    any // for a handler to save
	got      any // what a handler has read
)

// Got is the body of a generated type's handler.
func Got(value any) error { got = value; return nil }

// Desk is the state of the actor, where that is not the type under test.
type Desk struct{}

type (
	errand          struct{}
	visit[S any]    struct{}
	question[R any] struct{}
	answered[R any] struct{}
)

func (errand) Apply(t *actor.Turn[Desk]) error { onErrand(t); return nil }

func (visit[S]) Apply(t *actor.Turn[S]) error {
	if got = t.State; given != nil {
		t.State = given.(S)
	}
	return nil
}

func (question[R]) Answer(*actor.Turn[Desk]) (R, error) { return given.(R), nil }

func (answered[R]) Resume(_ *actor.Turn[Desk], reply R, err error) error {
	return errors.Join(err, Got(reply))
}

// program is one actor type. Its handler "read" is given what was stored.
type program struct {
	types app.Registry
	typ   *app.Type
}

func start(typ reflect.Type, d actor.Definition) (program, Release) {
	registry, err := actor.Registry(d)
	p := program{registry, registry["desk"]}
	r := Release{typ: typ, err: err, read: func(s stored) error { _, err := p.turn("read", s); return err }}
	r.definition, r.entries = d, gate.ReleaseOf(registry, nil, "")
	if err != nil || p.typ.Handlers["read"] == nil {
		return p, r
	} else if h := p.typ.Handlers["read"]; h.Message == typ {
		r.at(p.typ.Places, "message/read", h.RewriteBody)
	} else if h.RewriteResult != nil {
		r.at(p.typ.Places, "result/read", h.RewriteResult)
	}
	return p, r
}

func startDesk(typ reflect.Type, parts ...actor.Part[Desk]) (program, Release) {
	return start(typ, actor.Define("desk", append(parts, actor.On[errand]("errand"))...))
}

func (p program) turn(message string, s stored) (app.Output, error) {
	in := app.Input{
		Actor: ident.Actor{Type: "desk", Key: "a"}, Position: 1, Now: noon, Rand: rand.New(rand.NewPCG(0, 0)),
		Body: s.body, Stored: s.body != nil, State: s.state, Result: s.result,
	}
	if s.body == nil {
		in.Body = []byte("{}")
	}
	rows := &app.Overlay{}
	for _, r := range s.rows {
		rows.Set(r)
	}
	in.Rows = rows
	return p.typ.Handlers[message].Run(in)
}

func (p program) errand(s stored, do func(*actor.Turn[Desk])) (app.Output, error) {
	onErrand = do
	return p.turn("errand", s)
}

// saving makes a [Release.save] of an errand, and of where its output has the value.
func (p program) saving(do func(*actor.Turn[Desk], any), keep func(app.Output) stored) func(any) (stored, error) {
	return func(value any) (stored, error) {
		out, err := p.errand(stored{}, func(t *actor.Turn[Desk]) { do(t, value) })
		if err != nil {
			return stored{}, err
		}
		return keep(out), nil
	}
}

// State keeps an S as an actor's state.
func State[S any](migrations ...actor.Part[S]) Release {
	p, r := start(reflect.TypeFor[S](), actor.Define("desk", append(migrations, actor.On[visit[S]]("read"))...))
	if r.err != nil {
		return r
	}
	r.migrated, r.schema = len(migrations) > 0, p.typ.Places[0].Schema
	r.typedReads = typedReadsOf[S]()
	if registry, err := actor.Registry(actor.Define("desk", actor.OnQuestion[question[S]]("ask"))); err == nil {
		r.asReply = gate.ReleaseOf(registry, nil, "")
	}
	r.sweep = func(s stored) (_ stored, err error) {
		s.state, err = p.typ.RewriteState(s.state)
		return s, err
	}
	r.change = func(s stored, value any) (stored, error) {
		given = value
		out, err := p.turn("read", s)
		return stored{state: out.State}, err
	}
	r.save = func(value any) (stored, error) { return r.change(stored{}, value) }
	return r
}

// Item keeps a V in a collection.
func Item[V any](earlier ...actor.Conversion) Release {
	items := actor.Collection[Desk, string, V]("items")
	p, r := startDesk(reflect.TypeFor[V](), actor.Holds(items, earlier...))
	if r.err == nil {
		r.at(p.typ.Places, "collection/items", func(data []byte) ([]byte, error) { return p.typ.RewriteItem("items", data) })
	}
	r.save = p.saving(func(t *actor.Turn[Desk], v any) { items.Put(t, "k", v.(V)) }, func(out app.Output) stored { return stored{rows: out.Rows} })
	r.read = p.doing(func(t *actor.Turn[Desk]) { got, _ = items.Get(t, "k") })
	r.replace = map[string]func(stored) error{
		"Delete": p.doing(func(t *actor.Turn[Desk]) { items.Delete(t, "k") }),
		"End":    p.doing((*actor.Turn[Desk]).End),
	}
	return r
}

func (p program) doing(do func(*actor.Turn[Desk])) func(stored) error {
	return func(s stored) error { _, err := p.errand(s, do); return err }
}

// Mail keeps an M as a message between actors.
func Mail[M actor.Message[Desk]](options ...actor.Option) Release {
	p, r := startDesk(reflect.TypeFor[M](), actor.On[M]("read", options...))
	r.save = p.saving(func(t *actor.Turn[Desk], v any) { actor.Send(t, actor.Key[Desk]("b"), v.(actor.Message[Desk])) },
		func(out app.Output) stored { return stored{body: out.Sends[0].Body} })
	return r
}

// Timer keeps an M as a timer's message.
func Timer[M actor.Message[Desk]](options ...actor.Option) Release {
	p, r := startDesk(reflect.TypeFor[M](), actor.On[M]("read", options...))
	r.save = p.saving(func(t *actor.Turn[Desk], v any) { t.SetTimer("due", time.Hour, v.(actor.Message[Desk])) },
		func(out app.Output) stored { return stored{body: out.Timers[0].Body} })
	return r
}

// Sequel keeps an M as the sequel of a call.
func Sequel[M actor.Sequel[Desk, int]](earlier ...actor.Conversion) Release {
	p, r := startDesk(reflect.TypeFor[M](), actor.OnAnswer[M]("read", earlier...))
	r.save = p.saving(func(t *actor.Turn[Desk], v any) {
		actor.Call(t, actor.Service[int, int]("bank"), 1, v.(actor.Sequel[Desk, int]))
	}, func(out app.Output) stored {
		return stored{body: out.Timers[0].Body, result: app.Result{Ending: app.Replied, Data: []byte("1")}}
	})
	return r
}

// Reply keeps an R as the answer to a question between actors.
func Reply[R any](earlier ...actor.Conversion) Release {
	p, r := startDesk(reflect.TypeFor[R](), actor.OnQuestion[question[R]]("ask", actor.Internal), actor.OnAnswer[answered[R]]("read", earlier...))
	r.save = func(value any) (stored, error) {
		given = value
		out, err := p.turn("ask", stored{body: []byte("{}")})
		return stored{body: []byte("{}"), result: app.Result{Ending: app.Replied, Data: out.Reply}}, err
	}
	return r
}

// Request keeps a Q as the request of a call.
func Request[Q any](earlier ...actor.Conversion) Release {
	bank := actor.Service[Q, int]("bank")
	p, r := startDesk(reflect.TypeFor[Q](), actor.OnAnswer[answered[int]]("answered"))
	services, err := actor.ServicesOf(p.types, bank.Provide(func(_ context.Context, _ string, q Q) (int, error) { return 1, Got(q) }, actor.Limits{}, earlier...))
	if r.err, r.blind = errors.Join(r.err, err), true; err == nil {
		r.entries = gate.ReleaseOf(p.types, services, "")
		r.at(services["bank"].Places, "request", services["bank"].RewriteRequest)
	}
	r.save = p.saving(func(t *actor.Turn[Desk], v any) { actor.Call(t, bank, v.(Q), answered[int]{}) },
		func(out app.Output) stored { return stored{body: out.Timers[0].Call.Request} })
	r.read = func(s stored) error { _, err := services["bank"].Try(context.Background(), "key", s.body); return err }
	return r
}

// Result keeps an R as the result of a call.
func Result[R any](earlier ...actor.Conversion) Release {
	p, r := startDesk(reflect.TypeFor[R](), actor.OnAnswer[answered[R]]("read", earlier...))
	services, err := actor.ServicesOf(p.types, actor.Service[int, R]("bank").Provide(func(context.Context, string, int) (R, error) { return given.(R), nil }, actor.Limits{}))
	r.err, r.blind = errors.Join(r.err, err), true
	r.save = func(value any) (stored, error) {
		given = value
		result, err := services["bank"].Try(context.Background(), "key", []byte("1"))
		return stored{body: []byte("{}"), result: result}, err
	}
	return r
}
