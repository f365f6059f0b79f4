package checker

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// change is the shipment's turn at a position, or a copy if that is 0, with its state at another.
func (s *story) change(turn, state ident.Position) Change {
	c := Change{Type: "shipment", Key: "box", State: replay(s.final(box).Turns)[state], StatePosition: state}
	if turn > 0 {
		c.Turn = s.final(box).Turns[turn-1]
	}
	return c
}

// goodFeed has a payment every ten seconds from 10 s to 40 s, and a reader of each kind.
func goodFeed() *story {
	s := newStory()
	for i, id := range []string{"a", "b", "c", "d"} {
		s.send(time.Duration(i+1)*10*sec, id, Payment, Body{Cents: 1})
	}
	page := func(at time.Duration, caughtUp bool, turns ...Change) Page {
		return Page{Exchange: Exchange{Node: "n1", Call: at, Return: at + ms, Status: 200}, Turns: turns, CaughtUp: caughtUp}
	}
	reader := func(start api.FeedStart, pages ...Page) Reading {
		return Reading{Name: string(start), Types: []string{"shipment"}, Part: ident.Range{End: ident.Slices}, Start: start, States: true, Pages: pages}
	}
	copied := page(35*sec, false)
	copied.Copied = []Change{s.change(0, 3)}
	s.Feed, s.Readings = true, []Reading{
		reader(api.FeedOldest, page(25*sec, false, s.change(1, 2)), page(26*sec, true, s.change(2, 2)), page(45*sec, true, s.change(3, 4), s.change(4, 4))),
		reader(api.FeedNow, page(25*sec, true), page(45*sec, true, s.change(3, 4), s.change(4, 4))),
		reader(api.FeedCopy, page(25*sec, false), copied, page(45*sec, true, s.change(3, 4), s.change(4, 4))),
	}
	return s
}

func feedVerdict(s *story) Verdict {
	verdicts := Check(&s.History)
	return verdicts[slices.IndexFunc(verdicts, func(v Verdict) bool { return v.Name == Feed })]
}

func TestGoodFeed(t *testing.T) {
	s := goodFeed()
	if v := feedVerdict(s); v.Result() != Held || v.Checked != 9 {
		t.Error(v)
	}
	var file bytes.Buffer
	if err := s.Save(&file); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(&file); err != nil || !reflect.DeepEqual(got, &s.History) {
		t.Errorf("got %s, %v\nwant %s", show(got), err, show(s.History))
	}
}

func TestBadFeeds(t *testing.T) {
	const oldest, now, copier = 0, 1, 2
	for _, bad := range []struct {
		name, evidence string
		reader         int
		spoil          func(*story, []Page)
	}{
		{"a turn is skipped", "got turn 4 after turn 2", oldest, func(_ *story, p []Page) { p[2].Turns = p[2].Turns[1:] }},
		{"a turn is repeated", "got turn 1 after turn 1", oldest, func(_ *story, p []Page) { p[1].Turns = p[0].Turns }},
		{"two turns change places", "got turn 4 after turn 2", oldest, func(_ *story, p []Page) { slices.Reverse(p[2].Turns) }},
		{"the first turn is missing", "missed the one before", oldest, func(_ *story, p []Page) { p[0].Turns = nil }},
		{"the last turn is missing", "lacked turn 4", oldest, func(_ *story, p []Page) { p[2].Turns = p[2].Turns[:1] }},
		{"an actor is missing", "lacked turn 2", oldest, func(_ *story, p []Page) { p[0].Turns, p[1].Turns = nil, nil }},
		{"a turn was never committed", "in place of", oldest, func(_ *story, p []Page) { p[1].Turns[0].ID = "forked" }},
		{"a turn is another type's", "another part's or type's", oldest, func(_ *story, p []Page) { p[0].Turns[0].Type = "account" }},
		{"a turn is another part's", "another part's or type's", oldest, func(s *story, _ []Page) { s.Readings[oldest].Part.End = 1 }},
		{"a sound cursor is refused", "410 expired", oldest, func(_ *story, p []Page) { p[1].Status, p[1].Code = 410, api.CodeExpired }},
		{"a state is not that of its position", "not that of position 2", oldest, func(_ *story, p []Page) { p[0].Turns[0].State.PaidCents++ }},
		{"a state is stale", "stale", oldest, func(s *story, p []Page) { p[0].Turns[0] = s.change(1, 1) }},
		{"a state is older than its turn", "with turn 2", oldest, func(s *story, p []Page) { p[1].Turns[0] = s.change(2, 1) }},
		{"a new reader misses a later turn", "missed the one before", now, func(_ *story, p []Page) { p[1].Turns = p[1].Turns[1:] }},
		{"a new reader gets no later turn", "lacked turn 4", now, func(_ *story, p []Page) { p[1].Turns = nil }},
		{"a new reader gets an earlier turn", "before it began", now, func(s *story, p []Page) { p[0].Turns = []Change{s.change(2, 2)} }},
		{"the turns begin where a copy ends", "missed the one before", copier, func(_ *story, p []Page) { p[2].Turns = p[2].Turns[1:] }},
		{"a copy leaves an actor out", "missed the one before", copier, func(_ *story, p []Page) { p[1].Copied = nil }},
		{"a copy has an actor twice", "twice", copier, func(_ *story, p []Page) { p[2].Copied = p[1].Copied }},
	} {
		s := goodFeed()
		bad.spoil(s, s.Readings[bad.reader].Pages)
		if v := feedVerdict(s); v.Violations != 1 || !strings.Contains(v.Evidence[0], bad.evidence) {
			t.Errorf("%s: %v", bad.name, v)
		}
	}
}
