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
