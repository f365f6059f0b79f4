package actor_test

import (
	"cmp"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/test/must"
)

// A crate's weight was net. The second release added a tare, and the third folded that in. Said tells the test's programs apart.
type (
	crate[Said any]      struct{ Weight int }
	taredCrate[Said any] struct{ Weight, Tare int }
	lidCrate[Said any]   struct{ Weight, Lid int }
	scales               struct{}
	saysNothing          struct{}
	saysSame             struct{}
	saysEarlier          struct{}
	saysBoth             struct{}
	saysEach             struct{}
	saysOne              struct{}
)

var weighed int

func (c crate[Said]) Apply(t *actor.Turn[scales]) error {
	weighed = c.Weight
	actor.Send(t, actor.Key[scales]("b"), c)
	return nil
}

func foldTare[Said any]() actor.Conversion {
	return actor.Convert(func(old taredCrate[Said]) (crate[Said], error) {
		return crate[Said]{old.Weight + cmp.Or(old.Tare, 2200)}, nil
	})
}

func foldLid[Said any]() actor.Conversion {
	return actor.Convert(func(old lidCrate[Said]) (crate[Said], error) {
		return crate[Said]{old.Weight + cmp.Or(old.Lid, 50)}, nil
	})
}

// weightRead gives a release a message of the first. It returns 0 if that is refused.
func weightRead[Said any](t *testing.T, earlier ...actor.Conversion) int {
	run := func(body []byte, stored bool, earlier ...actor.Conversion) (app.Output, error) {
		var options []actor.Option
		for _, c := range earlier {
			options = append(options, c)
		}
		types := must.Get(actor.Registry(actor.Define("scales", actor.On[crate[Said]]("weigh", options...))))
		return types["scales"].Handlers["weigh"].Run(app.Input{Actor: ident.Actor{Type: "scales", Key: "a"}, Position: 1, Body: body, Stored: stored})
	}
	out, err := run(must.Get(run([]byte(`{"Weight":1000}`), false)).Sends[0].Body, true, earlier...)
	if err != nil {
		return 0
	}
	first := weighed
	if _, err := run(out.Sends[0].Body, true, earlier...); err != nil || weighed != first {
		t.Errorf("%d was saved again, and is read as %d, %v", first, weighed, err)
	}
	return first
}

func TestBugValueFromBeforeAFoldCanBeRead(t *testing.T) {
	actor.SameMeaning[taredCrate[saysSame], crate[saysSame]]()
	actor.EarlierMeaning[taredCrate[saysEarlier], crate[saysEarlier]]()
	actor.SameMeaning[taredCrate[saysBoth], crate[saysBoth]]()
	actor.EarlierMeaning[taredCrate[saysBoth], crate[saysBoth]]()
	actor.SameMeaning[taredCrate[saysEach], crate[saysEach]]()
	actor.EarlierMeaning[lidCrate[saysEach], crate[saysEach]]()
	actor.SameMeaning[taredCrate[saysOne], crate[saysOne]]()
	for said, c := range map[string]struct{ got, want int }{
		"nothing":                {weightRead[saysNothing](t, foldTare[saysNothing]()), 0},
		"the same":               {weightRead[saysSame](t, foldTare[saysSame]()), 1000},
		"earlier":                {weightRead[saysEarlier](t, foldTare[saysEarlier]()), 3200},
		"both":                   {weightRead[saysBoth](t, foldTare[saysBoth]()), 0},
		"one of each":            {weightRead[saysEach](t, foldTare[saysEach](), foldLid[saysEach]()), 1050},
		"nothing of a later one": {weightRead[saysOne](t, foldTare[saysOne](), foldLid[saysOne]()), 0},
	} {
		if c.got != c.want {
			t.Errorf("the program says %s, and reads %d for %d", said, c.got, c.want)
		}
	}
}

// A program that lacks the provider does not list its conversions, and so may have come after them.
func TestRequestFromBeforeAFold(t *testing.T) {
	type (
		first  struct{ Weight int }
		tared  struct{ Weight, Tare int }
		same   first
		folded first
	)
	actor.SameMeaning[tared, same]()
	actor.EarlierMeaning[tared, folded]()
	request := refundsOf[first](t).request
	reader := refundsOf[same](t, actor.Convert(func(old tared) (same, error) { return same{old.Weight + cmp.Or(old.Tare, 2200)}, nil }))
	if err := reader.readRequest(request); err != nil {
		t.Errorf("a value from before the fold is refused: %v", err)
	}
	reader = refundsOf[folded](t, actor.Convert(func(old tared) (folded, error) { return folded{old.Weight + cmp.Or(old.Tare, 2200)}, nil }))
	wantNoError(t, "a request that says what its writer knew", reader.readRequest(request))
	if reader.readRequest(must.Get(must.Get(values.ForUnknownReader(reflect.TypeFor[first]())).Encode(nil, &first{}))) == nil {
		t.Error("a request that may have been converted is converted again")
	}
}
