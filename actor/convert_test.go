package actor_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// Earlier forms of Fill.
type (
	fillLitres struct{ Litres float64 }
	fillText   struct{ By string }
)

func fromLitres(old fillLitres) (Fill, error) { return Fill{old.Litres}, nil }

func fromText(old fillText) (m Fill, err error) {
	_, err = fmt.Sscan(old.By, &m.By)
	return m, err
}

func TestEarlierFormsOfAMessage(t *testing.T) {
	fill := compile(t, actor.Define("gauge", actor.OnQuestion[Fill]("fill", actor.Convert(fromLitres), actor.Convert(fromText)))).Handlers["fill"]
	for _, c := range []struct{ body, fromClient, stored string }{
		{`{"By":2}`, "2", "2"},
		{`{"Litres":2}`, "2", "2"},
		{`{"By":"2"}`, "2", "2"},
		{`{"by":2}`, "2", "failed: cannot read the stored message"},
		{`{"litres":2}`, "2", "failed: cannot read the stored message"},
		{`{"litres":2,"Note":"n"}`, `bad: the message has no place for the field "Note"`, "failed: cannot read the stored message"},
		{`{"By":2,"Litres":3}`, "bad: the message has no place", "failed: cannot read the stored message"},
		{`{"By":true}`, "bad: ", "failed: cannot read the stored message"},
		{`{"Litres":"2"}`, "bad: ", "failed: cannot read the stored message"},
		{`{"By":"two"}`, "bad: ", "failed: cannot convert"},
	} {
		for stored, want := range map[bool]string{false: c.fromClient, true: c.stored} {
			in := input(c.body, app.State{})
			in.Stored = stored
			out, err := fill.Run(in)
			if string(app.Unstamped(out.Reply)) != want && !strings.HasPrefix(ending(err), want) {
				t.Errorf("%s, stored %v: got %s, %s; want %s", c.body, stored, out.Reply, ending(err), want)
			}
		}
	}
}

func TestConversionThatWouldNeverRunIsRefused(t *testing.T) {
	type inMillilitres struct{ By int }
	for want, options := range map[string][]actor.Option{
		"a new name in JSON":   {actor.Convert(func(old inMillilitres) (Fill, error) { return Fill{float64(old.By) / 1000}, nil })},
		"earliest type first":  {actor.Convert(fromLitres), actor.Convert(fromLitres)},
		"nothing of that type": {actor.Convert(func(fillLitres) (Ping, error) { return Ping{}, nil })},
	} {
		if _, err := actor.Registry(actor.Define("gauge", actor.OnQuestion[Fill]("fill", options...))); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestOldTypeOfAMigrationMustHoldAllThatWasStored(t *testing.T) {
	typ := compile(t, actor.Define("gauge", actor.Migrate(1, func(old fillLitres) (Gauge, error) { return Gauge{old.Litres}, nil })))
	view, err := typ.View(app.State{Version: 1, Data: []byte(`{"Litres":1,"Spilt":2}`)})
	if !strings.Contains(fmt.Sprint(err), "the type as it was stored") || errors.Is(err, app.ErrNewer) {
		t.Errorf("got %s, %v", view, err)
	}
}
