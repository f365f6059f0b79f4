package actor_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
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

// Two types with methods, which have one shape and do not read each other's text.
type (
	euros int64
	marks int64
)

func (e euros) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "EUR %d", int64(e)), nil }
func (m marks) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "DEM %d", int64(m)), nil }

func (e *euros) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "EUR %d", (*int64)(e))
	return err
}

func (m *marks) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "DEM %d", (*int64)(m))
	return err
}

type (
	roadFee[Amount, Axles any] struct {
		Amount Amount
		Axles  Axles
	}
	notedFee struct {
		Amount euros
		Axles  int
		Note   string `json:",omitzero"`
	}
)

func TestBugAddedFieldSendsValuesToOldConvert(t *testing.T) {
	t.Run("from a number", afterRetypeFrom[int64])
	t.Run("from a type with methods", afterRetypeFrom[marks])
}

// afterRetypeFrom has a first release with some Amount, a second with euros, and two third ones with changes that are free.
func afterRetypeFrom[Amount ~int64](t *testing.T) {
	type first = roadFee[Amount, int]
	d := &depot{t: t}
	for _, save := range []func(){
		func() { put(d, first{10, 2}) },
		func() {
			put(d, roadFee[euros, int]{5, 2}, actor.Convert(func(first) (roadFee[euros, int], error) { return roadFee[euros, int]{}, nil }))
		},
	} {
		save()
		noted, err := get[notedFee](d, actor.Convert(func(old first) (notedFee, error) {
			return notedFee{Amount: euros(old.Amount / 2), Axles: old.Axles}, nil
		}))
		if err != nil || noted != (notedFee{Amount: 5, Axles: 2}) {
			t.Errorf("with a new field it is read as %+v, %v", noted, err)
		}
		pointed, err := get[roadFee[euros, *int]](d, actor.Convert(func(old first) (roadFee[euros, *int], error) {
			return roadFee[euros, *int]{euros(old.Amount / 2), &old.Axles}, nil
		}))
		if err != nil || pointed.Amount != 5 {
			t.Errorf("with a pointer it is read as %+v, %v", pointed, err)
		}
	}
}

func TestStampStillChoosesAFormBesideMethods(t *testing.T) {
	d := &depot{t: t}
	put(d, roadFee[euros, *int]{5, new(2)})
	read, err := get[roadFee[euros, int]](d, actor.Convert(func(old roadFee[euros, *int]) (roadFee[euros, int], error) {
		return roadFee[euros, int]{old.Amount, *old.Axles + 1}, nil
	}))
	if err != nil || read.Axles != 3 {
		t.Errorf("it is read as %+v, %v", read, err)
	}
}

func TestBugAddedFieldStopsValuesBesideAConvert(t *testing.T) {
	d := &depot{t: t}
	put(d, bareInvoice{"812"}, actor.Convert(func(old centsInvoice) (bareInvoice, error) { return bareInvoice{old.Number}, nil }))
	if got, err := get[feeInvoice](d, fromCents); err != nil || got != (feeInvoice{Number: "812"}) {
		t.Errorf("after a field was added: %v, %v", got, err)
	}
}

// A client that still sends a field's old name gets the Convert, as stored mail does, also
// where that field lies inside a type with its own marshaler.

type (
	dutyOwed struct{ Total int }
	dutySum  struct{ Amount int }

	dutyV1 struct{ Fee struct{ Cents int } }
	dutyV2 struct{ Fee dutySum }
)

func init() {
	actor.ByFields[dutySum]()
	actor.UnchangedMarshalers[dutySum]()
}

func (s dutySum) MarshalJSON() ([]byte, error) {
	type plain dutySum
	return json.Marshal(plain(s))
}

func (s *dutySum) UnmarshalJSON(data []byte) error {
	type plain dutySum
	return json.Unmarshal(data, (*plain)(s))
}

func (m dutyV2) Apply(t *actor.Turn[dutyOwed]) error { t.State.Total += m.Fee.Amount; return nil }

func TestBugConvertMissesClientBody(t *testing.T) {
	registry, err := actor.Registry(actor.Define("owed", actor.On[dutyV2]("duty",
		actor.Convert(func(old dutyV1) (dutyV2, error) { return dutyV2{dutySum{old.Fee.Cents}}, nil }))))
	if err != nil {
		t.Fatalf("the conversion is refused at start-up: %v", err)
	}
	for from, stored := range map[string]bool{"an actor": true, "a client": false} {
		out, err := registry["owed"].Handlers["duty"].Run(app.Input{Body: []byte(`{"Fee":{"Cents":900}}`), Stored: stored})
		if got := shown(t, registry["owed"], out.State); err != nil || got != `{"Total":900}` {
			t.Errorf("a fee of 900 in the old form, from %s, is applied and leaves %s, %v", from, got, err)
		}
	}
}

// After a rename with a Convert, an old value is converted even if the renamed field was left out
// (omitempty) or null: it lacks a field that the new type always writes, and so is not of that type.

type (
	clientBook struct{}

	termsV1 struct {
		Name    string `json:"name"`
		Blocked bool   `json:"blocked,omitempty"`
		Limit   *int   `json:"limit"` // nil for none
	}
	termsV2 struct {
		Name    string `json:"name"`
		MayShip bool   `json:"may_ship"`
		Ceiling int    `json:"ceiling"` // -1 for none
	}
)

func convertTerms(old termsV1) (termsV2, error) {
	terms := termsV2{Name: old.Name, MayShip: !old.Blocked, Ceiling: -1}
	if old.Limit != nil {
		terms.Ceiling = *old.Limit
	}
	return terms, nil
}

const (
	termsBefore actor.Collection[clientBook, string, termsV1] = "terms"
	termsAfter  actor.Collection[clientBook, string, termsV2] = "terms"
)

type agreeTerms struct{ Terms termsV1 }

func (m agreeTerms) Apply(t *actor.Turn[clientBook]) error {
	termsBefore.Put(t, m.Terms.Name, m.Terms)
	return nil
}

func TestBugConvertSkipped(t *testing.T) {
	const book actor.Key[clientBook] = "b"
	w := actortest.New(t, actor.Define("book", actor.On[agreeTerms]("agree"), actor.Holds(termsBefore)))
	stored := []termsV1{{Name: "limited", Limit: new(900)}, {Name: "blocked", Blocked: true}, {Name: "in good standing"}}
	for _, terms := range stored {
		if err := actortest.Send(w, book, agreeTerms{terms}); err != nil {
			t.Fatal(err)
		}
	}
	w.Advance(time.Hour)

	next := actor.Define("book", actor.Holds(termsAfter, actor.Convert(convertTerms)))
	if _, err := actor.Registry(next); err != nil {
		t.Fatalf("the conversion is refused at start-up: %v", err)
	}
	w.Deploy(next)
	items := actortest.Items(w, book, termsAfter)
	for _, old := range stored {
		if want, _ := convertTerms(old); items[old.Name] != want {
			t.Errorf("the Convert gives %+v, and the stored value is read as %+v", want, items[old.Name])
		}
	}
}

// Three releases of a label.
type (
	looseLabel struct{ To map[string]string }
	label      struct{ To struct{ City string } }
	flatLabel  struct{ To struct{ City, Flat string } }
)

func TestBugOldConvertTakesNewerMessage(t *testing.T) {
	kept := actor.Convert(func(old looseLabel) (l label, _ error) {
		l.To.City = old.To["City"] + old.To["Zip"]
		return l, nil
	})
	d := &depot{t: t, old: true}
	put(d, flatLabel{struct{ City, Flat string }{"Oslo", "4B"}})
	_, err := get[label](d, kept)
	wantNewer(t, "a new field", err)

	put(d, looseLabel{map[string]string{"City": "Oslo", "Zip": " 0150"}})
	if l, err := get[label](d, kept); err != nil || l.To.City != "Oslo 0150" {
		t.Errorf("the earlier form is read as %+v, %v", l, err)
	}
}

func TestBugAddedFieldMakesConvertedItemsUnreadable(t *testing.T) {
	type (
		onePhone struct {
			Phone string `json:",omitempty"`
		}
		phones      struct{ Phones []string }
		notedPhones struct {
			Phones []string
			Note   string
		}
	)
	d := &depot{t: t, old: true}
	put(d, phones{}, actor.Convert(func(old onePhone) (phones, error) { return phones{[]string{old.Phone}}, nil }))
	p, err := get[notedPhones](d, actor.Convert(func(old onePhone) (notedPhones, error) { return notedPhones{Phones: []string{old.Phone}}, nil }))
	if err != nil || p.Phones != nil {
		t.Errorf("it is read as %+v, %v", p, err)
	}
}

func TestBugOpenRequestIsConvertedTwice(t *testing.T) {
	type (
		first struct {
			Status string
			Active bool `json:",omitempty"`
		}
		second struct{ Status string }
		third  struct{ Status, Holder string }
	)
	fold := actor.Convert(func(old first) (third, error) {
		return third{Status: map[bool]string{true: old.Status, false: "closed"}[old.Active]}, nil
	})
	try := func(request any, earlier ...actor.Conversion) string {
		echo := func(_ context.Context, _ string, r third) (string, error) { return r.Status, nil }
		services, err := actor.Services(actor.Service[third, string]("cards").Provide(echo, actor.Limits{}, earlier...))
		wantNoError(t, "providing", err)
		codec, _ := values.ForUnknownReader(reflect.TypeOf(request).Elem())
		data, _ := codec.Encode(nil, request)
		result, err := services["cards"].Try(t.Context(), "key", data)
		if err != nil {
			return err.Error()
		}
		return string(app.Unstamped(result.Data))
	}
	asItIs := actor.Convert(func(old second) (third, error) { return third{Status: old.Status}, nil })
	for _, c := range [][2]string{
		{try(&second{"open"}, fold), "add a Convert from the type that wrote it"},
		{try(&second{"open"}, fold, asItIs), `"open"`},
		{try(&first{Status: "open"}, fold), `"closed"`},
		{try(&third{Status: "open"}, fold), `"open"`},
	} {
		if !strings.Contains(c[0], c[1]) {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}
