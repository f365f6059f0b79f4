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

// notedCrate is [crate] once it has gained a field.
type notedCrate[Note any] struct {
	Weight int
	Note   Note `json:",omitzero"`
}

func (c notedCrate[Note]) Apply(*actor.Turn[scales]) error { weighed = c.Weight; return nil }

// weightAfterGrowth gives such a release a message that some codec has saved. It returns 0 if that is refused.
func weightAfterGrowth[Old, Note, Written any](fold func(Old) int, codec func(reflect.Type) (*values.Codec, error), written Written) int {
	convert := actor.Convert(func(old Old) (notedCrate[Note], error) { return notedCrate[Note]{Weight: fold(old)}, nil })
	types := must.Get(actor.Registry(actor.Define("scales", actor.On[notedCrate[Note]]("weigh", convert))))
	body := must.Get(must.Get(codec(reflect.TypeFor[Written]())).Encode(nil, &written))
	if _, err := types["scales"].Handlers["weigh"].Run(app.Input{Actor: ident.Actor{Type: "scales", Key: "a"}, Position: 1, Body: body, Stored: true}); err != nil {
		return 0
	}
	return weighed
}

func TestBugAddedFieldUndoesSameMeaning(t *testing.T) {
	type (
		first   struct{ Weight int }
		same    struct{ Weight, Tare int }
		earlier same
		both    same
		// Here the folded field is the note.
		noted struct{ Weight, Note int }
		wider struct{ Weight, Note, Lid int }
	)
	actor.SameMeaning[same, notedCrate[string]]()
	actor.EarlierMeaning[earlier, notedCrate[string]]()
	actor.SameMeaning[both, notedCrate[string]]()
	actor.EarlierMeaning[both, notedCrate[string]]()
	actor.SameMeaning[wider, notedCrate[actor.Dropped]]()
	fold := func(old same) int { return old.Weight + cmp.Or(old.Tare, 2200) }
	plain := func(t reflect.Type) (*values.Codec, error) { return values.For(t) }
	for name, c := range map[string]struct{ got, want int }{
		"the same meaning":      {weightAfterGrowth[same, string](fold, plain, first{1000}), 1000},
		"that in a request":     {weightAfterGrowth[same, string](fold, values.ForUnknownReader, first{1000}), 1000},
		"a value with the tare": {weightAfterGrowth[same, string](fold, plain, same{1000, 0}), 3200},
		"an earlier meaning":    {weightAfterGrowth[earlier, string](func(old earlier) int { return fold(same(old)) }, plain, first{1000}), 3200},
		"both":                  {weightAfterGrowth[both, string](func(old both) int { return fold(same(old)) }, plain, first{1000}), 0},
		"a folded field that is kept as Dropped": {
			weightAfterGrowth[wider, actor.Dropped](func(old wider) int { return old.Weight + old.Note }, plain, noted{1000, 7}), 1007},
	} {
		if c.got != c.want {
			t.Errorf("%s: %d is read for %d", name, c.got, c.want)
		}
	}
}

type (
	crateWithTare         struct{ Weight, Tare int }
	flaggedCrate[Tag any] struct {
		Weight  int
		Fragile bool
	}
)

// weightAfterTwoConverts gives a message to a release that has folded in a tare, and later converted a flag.
// The first conversion adds 20, and the second 3. It returns 0 if the message is refused.
func weightAfterTwoConverts[Tag any](codec *values.Codec) int {
	actor.SameMeaning[crateWithTare, notedCrate[uint8]]()
	types := must.Get(actor.Registry(actor.Define("scales", actor.On[notedCrate[uint8]]("weigh",
		actor.Convert(func(old crateWithTare) (notedCrate[uint8], error) {
			return notedCrate[uint8]{Weight: old.Weight + 20}, nil
		}),
		actor.Convert(func(old flaggedCrate[Tag]) (notedCrate[uint8], error) {
			return notedCrate[uint8]{Weight: old.Weight + 3}, nil
		})))))
	body := must.Get(codec.Encode(nil, &firstCrate{1000}))
	if _, err := types["scales"].Handlers["weigh"].Run(app.Input{Actor: ident.Actor{Type: "scales", Key: "a"}, Position: 1, Body: body, Stored: true}); err != nil {
		return 0
	}
	return weighed
}

type firstCrate struct{ Weight int }

func TestBugLaterConvertStopsReadsUnderSameMeaning(t *testing.T) {
	type (
		undeclared struct{}
		same       struct{}
		earlier    struct{}
		both       struct{}
	)
	actor.SameMeaning[flaggedCrate[same], notedCrate[uint8]]()
	actor.EarlierMeaning[flaggedCrate[earlier], notedCrate[uint8]]()
	actor.SameMeaning[flaggedCrate[both], notedCrate[uint8]]()
	actor.EarlierMeaning[flaggedCrate[both], notedCrate[uint8]]()
	first := must.Get(values.For(reflect.TypeFor[firstCrate]()))
	request := must.Get(values.ForUnknownReader(reflect.TypeFor[firstCrate]()))
	for name, c := range map[string]struct{ got, want int }{
		"a later Convert":             {weightAfterTwoConverts[undeclared](first), 1003},
		"one with the same meaning":   {weightAfterTwoConverts[same](first), 1000},
		"one with an earlier meaning": {weightAfterTwoConverts[earlier](first), 1003},
		"one with both":               {weightAfterTwoConverts[both](first), 0},
		"a request that may be later": {weightAfterTwoConverts[undeclared](request), 0},
	} {
		if c.got != c.want {
			t.Errorf("%s: %d is read for %d", name, c.got, c.want)
		}
	}
}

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
