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
