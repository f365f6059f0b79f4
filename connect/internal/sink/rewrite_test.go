package sink

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestListSaysWhatMustBeWrittenAgain(t *testing.T) {
	const part = "1/2"
	page, cursor, copied := place{"out", 3, 70}, place{"cursors", 0, 8}, place{"cursors", 0, 12}
	list := func(topicID, part string, p place) []*kgo.Record {
		text := must.Get(json.Marshal(hung{place: p, Part: part, Records: 1}))
		return []*kgo.Record{{Key: []byte(p.key(part)), Value: fmt.Appendf(nil, "%s %s", topicID, text)}}
	}
	strike := func(topicID string, p place) []*kgo.Record {
		return newHungList(topicID).strike("cursors", p.key(part))
	}
	for name, c := range map[string]struct {
		log  [][]*kgo.Record
		want []place
	}{
		"a page":                      {[][]*kgo.Record{list("id", part, page)}, []place{page}},
		"another part's":              {[][]*kgo.Record{list("id", "2/2", page)}, nil},
		"one that is done":            {[][]*kgo.Record{list("id", part, page), strike("id", page)}, nil},
		"one that is listed late":     {[][]*kgo.Record{strike("id", page), list("id", part, page)}, nil},
		"one of an earlier topic":     {[][]*kgo.Record{list("old", part, page)}, nil},
		"the same place in a new one": {[][]*kgo.Record{strike("old", page), list("id", part, page)}, []place{page}},
		"a copy that hung with its marks": {
			[][]*kgo.Record{list("id", part, page), list("id", part, cursor), list("id", part, copied)}, []place{copied},
		},
	} {
		l := newHungList("id")
		for _, r := range slices.Concat(c.log...) {
			if !must.Get(l.take(r)) {
				t.Errorf("%s: %q is taken for a cursor", name, r.Key)
			}
		}
		var got []place
		for _, entry := range l.next(part, "cursors") {
			got = append(got, entry.place)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

// Brokers keep these texts, so their names may never change.
func TestDecisionsAndEntriesKeepTheirForm(t *testing.T) {
	entry := hung{place: place{"out", 3, 70}, Part: "1/2", Producer: 4, Epoch: 5, Records: 6}
	for want, value := range map[string]any{
		`{"producer":4,"epoch":5,"state":"CompleteAbort","mending":"unknown"}`:                      decision{4, 5, "CompleteAbort", unknownEnd},
		`{"topic":"out","partition":3,"offset":70,"part":"1/2","producer":4,"epoch":5,"records":6}`: entry,
		`"1/2 hung out 3 70"`: entry.key(entry.Part),
	} {
		if got := must.Get(json.Marshal(value)); string(got) != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
