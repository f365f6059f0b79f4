package actor_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

type Gauge struct{ Level float64 }

type Fill struct{ By float64 }

func (m Fill) Answer(t *actor.Turn[Gauge]) (float64, error) {
	t.State.Level += m.By
	return t.State.Level, nil
}

type Ping struct{ Text string }

func (Ping) Apply(*actor.Turn[Gauge]) error { return nil }

type Unregistered struct{}

func (Unregistered) Apply(*actor.Turn[Gauge]) error { return nil }

// Script runs whatever the test has put in script.
type Script struct{}

var script func(*actor.Turn[Gauge]) error

func (Script) Apply(t *actor.Turn[Gauge]) error { return script(t) }

var gauges = actor.Define("gauge",
	actor.OnQuestion[Fill]("fill", actor.ForgetID),
	actor.On[Ping]("ping", actor.Internal),
	actor.On[Script]("script"),
)

func compile(t testing.TB, d actor.Definition) *app.Type {
	t.Helper()
	registry, err := actor.Registry(d)
	if err != nil {
		t.Fatal(err)
	}
	return registry["gauge"]
}

func input(body string, state app.State) app.Input {
	return app.Input{Actor: ident.Actor{Type: "gauge", Key: "g"}, Position: 1, Now: time.UnixMilli(1000), Body: []byte(body), State: state}
}

// ending names the way that the host would take an error.
func ending(err error) string {
	if _, ok := errors.AsType[*app.Refusal](err); ok {
		return "refused: " + err.Error()
	}
	if _, ok := errors.AsType[*app.BadMessage](err); ok {
		return "bad: " + err.Error()
	}
	return fmt.Sprint("failed: ", err)
}

// shown is a state as a reader gets it.
func shown(t *testing.T, typ *app.Type, state app.State) string {
	t.Helper()
	view, err := typ.View(state)
	wantNoError(t, "showing", err)
	return string(view)
}

func TestOptions(t *testing.T) {
	h := compile(t, gauges).Handlers
	if !h["fill"].Open || !h["fill"].ForgetID || h["ping"].Open || h["ping"].ForgetID {
		t.Errorf("fill = %+v, ping = %+v", h["fill"], h["ping"])
	}
}

func TestEffects(t *testing.T) {
	script = func(t *actor.Turn[Gauge]) error {
		t.State.Level = float64(t.Position())
		actor.Send(t, "other", Ping{"first"})
		actor.Send(t, t.Key(), &Ping{"second"})
		t.CancelTimer("a")
		t.SetTimer("a", time.Microsecond, Ping{})
		t.SetTimer("b", time.Hour, Ping{})
		t.CancelTimer("b")
		return nil
	}
	typ := compile(t, gauges)
	got, err := typ.Handlers["script"].Run(input(`{}`, app.State{}))
	got.State.Data = []byte(shown(t, typ, got.State))
	for i := range got.Sends {
		got.Sends[i].Body = app.Unstamped(got.Sends[i].Body)
	}
	for i := range got.Timers {
		got.Timers[i].Body = app.Unstamped(got.Timers[i].Body)
	}
	want := app.Output{
		Identity: got.Identity,
		State:    app.State{Version: 1, Data: []byte(`{"Level":1}`)},
		Sends: []app.Send{
			{To: ident.Actor{Type: "gauge", Key: "other"}, Message: "ping", Body: []byte(`{"Text":"first"}`)},
			{To: ident.Actor{Type: "gauge", Key: "g"}, Message: "ping", Body: []byte(`{"Text":"second"}`)},
		},
		Timers: []app.Timer{{Name: "a", DueMs: 1001, Message: "ping", Body: []byte(`{"Text":""}`)}, {Name: "b"}},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v\nwant %+v", got, err, want)
	}
}

func TestSpoiltTurns(t *testing.T) {
	for want, spoil := range map[string]func(*actor.Turn[Gauge]){
		"refused: cannot send":                   func(t *actor.Turn[Gauge]) { actor.Send(t, "\xff", Ping{}) },
		"refused: cannot set the timer":          func(t *actor.Turn[Gauge]) { t.SetTimer("", 0, Ping{}) },
		"refused: the message actor_test.Ping w": func(t *actor.Turn[Gauge]) { actor.Send(t, "k", Ping{strings.Repeat("x", 1<<20)}) },
		"failed: the message actor_test.Unregis": func(t *actor.Turn[Gauge]) { actor.Send(t, "k", Unregistered{}) },
		"failed: no actor type has the state":    func(t *actor.Turn[Gauge]) { actor.Send(t, "k", Tick{}) },
		"failed: cannot encode the state":        func(t *actor.Turn[Gauge]) { t.State.Level = math.NaN() },
	} {
		script = func(t *actor.Turn[Gauge]) error {
			actor.Send(t, "k", Ping{})
			spoil(t)
			return nil
		}
		out, err := compile(t, gauges).Handlers["script"].Run(input(`{}`, app.State{}))
		if !strings.HasPrefix(ending(err), want) || !reflect.DeepEqual(out, app.Output{Identity: out.Identity}) {
			t.Errorf("got %q and %+v, want %q and nothing", ending(err), out, want)
		}
	}
}

func TestBadMessages(t *testing.T) {
	for body, want := range map[string]string{
		`null`:         "bad: the message is null",
		`[]`:           "bad: the message cannot be a JSON array",
		`{"By":"ten"}`: `bad: the field "By" takes float64, not a JSON string`,
	} {
		if _, err := compile(t, gauges).Handlers["fill"].Run(input(body, app.State{})); !strings.HasPrefix(ending(err), want) {
			t.Errorf("%s: got %q, want %q", body, ending(err), want)
		}
	}
}

func TestVersions(t *testing.T) {
	type inMillimetres struct{ MM int }
	older := compile(t, gauges)
	newer := compile(t, actor.Define("gauge",
		actor.OnQuestion[Fill]("fill"),
		actor.Migrate(1, func(old inMillimetres) (Gauge, error) { return Gauge{float64(old.MM) / 1000}, nil }),
	))

	out, err := newer.Handlers["fill"].Run(input(`{"By":1}`, app.State{Version: 1, Data: []byte(`{"MM":500}`)}))
	if err != nil || out.State.Version != 2 || string(out.Reply) != "1.5" {
		t.Fatalf("migrating gave %+v, %v", out, err)
	}
	if _, err := older.Handlers["fill"].Run(input(`{"By":1}`, out.State)); !strings.HasPrefix(ending(err), "failed: the state is at version 2") {
		t.Errorf("old code on new state: %s", ending(err))
	}
	if view, err := older.View(out.State); err == nil {
		t.Errorf("old code read new state as %s", view)
	}
	if view, err := newer.View(app.State{}); string(view) != `{"Level":0}` {
		t.Errorf("an actor with no state reads as %s, %v", view, err)
	}
}

// Counter has a binary form.
type Counter struct{ N uint64 }

func (c Counter) MarshalBinary() ([]byte, error) { return binary.AppendUvarint(nil, c.N), nil }

func (c *Counter) UnmarshalBinary(data []byte) error {
	c.N, _ = binary.Uvarint(data)
	return nil
}

func init() {
	actor.ByMethods[Counter]("varint")
	actor.UnchangedMarshalers[Counter]()
}

type Tick struct{}

func (Tick) Apply(t *actor.Turn[Counter]) error {
	t.State.N++
	return nil
}

func TestBinaryState(t *testing.T) {
	typ := compile(t, actor.Define("gauge", actor.On[Tick]("tick")))
	out, err := typ.Handlers["tick"].Run(input(`{}`, app.State{Version: 1, Data: []byte{6}}))
	if v, _ := app.CutValue(out.State.Data); err != nil || !strings.HasSuffix(string(v.Fields), "\x07") {
		t.Fatalf("got %+v, %v", out, err)
	}
	if view, err := typ.View(out.State); string(view) != `{"N":7}` {
		t.Errorf("view = %s, %v", view, err)
	}
}

type halfBinary struct{}

func (halfBinary) MarshalBinary() ([]byte, error) { return nil, nil }

func TestDefinitionMistakes(t *testing.T) {
	type (
		secretive struct{ Inner []struct{ _, hidden int } }
		callback  struct{ Done func() }
		abstract  struct{ Err error }
		grid      struct{ Cells map[[2]int]bool }
	)
	for want, types := range map[string][]actor.Definition{
		`"a/b": bad name`:            {actor.Define[Gauge]("a/b")},
		`message "Ping": bad name`:   {actor.Define("g", actor.On[Ping]("Ping"))},
		"is given twice":             {gauges, actor.Define[Counter]("gauge")},
		"both have the state":        {gauges, actor.Define[Gauge]("dial")},
		"have this name":             {actor.Define("g", actor.On[Ping]("p"), actor.On[Script]("p"))},
		`already registered as "p"`:  {actor.Define("g", actor.On[Ping]("p"), actor.On[Ping]("q"))},
		"is a pointer":               {actor.Define("g", actor.On[*Ping]("p"))},
		"Inner.hidden is unexported": {actor.Define[secretive]("g")},
		"Done is a func":             {actor.Define[callback]("g")},
		"Err is an interface":        {actor.Define[abstract]("g")},
		"Cells has keys of type":     {actor.Define[grid]("g")},
		"half of a binary form":      {actor.Define[halfBinary]("g")},
		"expected Migrate(1, ...)":   {actor.Define("g", actor.Migrate(2, func(g Gauge) (Gauge, error) { return g, nil }))},
		"make it with actor.Define":  {{}},
	} {
		if _, err := actor.Registry(types...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzMessage(f *testing.F) {
	for _, seed := range []string{`{"By":1}`, `{"By":1e999}`, `null`, `{`, `"x"`} {
		f.Add(seed)
	}
	fill := compile(f, gauges).Handlers["fill"]
	f.Fuzz(func(t *testing.T, body string) {
		if _, err := fill.Run(input(body, app.State{})); err != nil && !strings.HasPrefix(ending(err), "bad: ") {
			t.Errorf("a body alone caused %q", ending(err))
		}
	})
}
