package actor_test

import (
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/test/must"
)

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
