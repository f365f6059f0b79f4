package check

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// collections: a page is the collection as of its position. What handlers saw of
// it is in their replies, which answers judges.
func collections(j *judge) {
	pages := slices.Clone(j.of[record.Shelf])
	slices.SortFunc(pages, func(a, b *record.Event) int {
		return cmp.Or(strings.Compare(a.Actor, b.Actor), cmp.Compare(a.Position, b.Position))
	})
	var m model
	var actor string
	var ahead []*step
	for _, e := range pages {
		if !e.OK() {
			continue
		}
		if e.Actor != actor {
			m, actor, ahead = model{}, e.Actor, j.journals[e.Actor]
		}
		for ; len(ahead) > 0 && ahead[0].Position <= e.Position; ahead = ahead[1:] {
			if ahead[0].applied() {
				m.apply(ahead[0], nil)
			}
		}
		var rest []record.Item
		for _, key := range slices.Sorted(maps.Keys(m.slots)) {
			if key > e.After {
				rest = append(rest, record.Item{Key: key, Value: m.slots[key]})
			}
		}
		want := rest[:min(e.Limit, len(rest))]
		j.that(e.Position <= int64(len(j.journals[actor])) && e.Length == len(m.slots) && slices.Equal(e.Items, want), "not the collection at its position", e, want)
		j.that(len(want) == len(rest) || e.Next == want[len(want)-1].Key, "does not say where to go on", e)
	}
}

// watch: a watcher's streams add up to its actor's journal, whole and once.
func watch(j *judge) {
	type watcher struct{ Library, Actor string }
	seen := map[watcher]int64{}
	for _, e := range j.of[record.Watch] {
		w := watcher{e.Library, e.Actor}
		j.that(e.OK() || e.Doubtful() || e.Status == http.StatusTooManyRequests, "turned away", e)
		for i, t := range e.Turns {
			j.that(j.holds(e.Actor, seen[w]+int64(i)+1, e.Turns[i:i+1]), "not the next turn", w, t)
		}
		seen[w] += int64(len(e.Turns))
	}
	for w, n := range seen {
		j.that(n == int64(len(j.journals[w.Actor])), "did not see every turn", w, n)
	}
}

// list: a listing has each standing actor, and none twice.
func list(j *judge) {
	for _, e := range j.of[record.Listing] {
		times := map[string]int{}
		for _, key := range e.Names {
			times["shipment/"+key]++
		}
		j.that(len(times) == len(e.Names), "lists an actor twice", e)
		j.that(!slices.ContainsFunc(j.setup.Standing, func(actor string) bool { return times[actor] == 0 }), "leaves an actor out", e)
	}
}

// retention: turns last as long as the retention and then go, but every id
// stays. It judges the actors that have a Total.
func retention(j *judge) {
	span := j.setup.Retention
	if span == 0 {
		return
	}
	totals := map[string]*record.State{}
	for _, e := range j.of[record.Total] {
		totals[e.Actor] = new(record.State)
	}
	var charges, late, trimmed int64
	acknowledged := map[string][]*record.Event{} // the first answers, as if to the first attempts
	for m, attempts := range j.attempts {
		var first *record.Event
		for _, e := range attempts {
			refusedRightly := e.Status == http.StatusUnprocessableEntity && e.Body.Fields().Cents <= 0
			j.that(e.OK() || e.Doubtful() || e.Status == http.StatusTooManyRequests || refusedRightly, "an answer that this load cannot earn", e)
			switch {
			case !e.OK() || totals[m.actor] == nil:
			case first == nil:
				first = new(*e)
				first.Start = j.firstSent(m)
				acknowledged[m.actor] = append(acknowledged[m.actor], first)
			default:
				remembered := e.Duplicate && e.Position == first.Position && e.Token == first.Token && e.Reply == first.Reply
				j.that(remembered, "an id was forgotten", first, e)
				if e.Message == "carrier_event" && e.Start-first.End > span*8/5 { // no id that expires lasts so long
					late++
				}
			}
		}
		switch {
		case first == nil:
		case first.Message == "payment":
			totals[m.actor].PaidCents++
		case first.Message == "customs_fee":
			totals[m.actor].Fees++
			charges++
		}
	}
	for _, page := range j.of[record.Page] {
		if !page.OK() {
			continue
		}
		ids := map[int64]string{}
		for i, t := range page.Turns {
			ids[t.Position] = t.ID
			j.that(t.Position == page.Turns[0].Position+int64(i), "a gap", page)
		}
		if len(page.Turns) > 0 && page.Turns[0].Position > 1 {
			trimmed++
		}
		for _, e := range acknowledged[page.Actor] {
			if e.End < page.Start && e.Start > page.End-span && len(page.Turns) < 1000 {
				j.that(ids[e.Position] == e.ID, "left the history early", e, page)
			}
		}
	}
	for _, e := range j.of[record.Total] {
		want := totals[e.Actor]
		if strings.HasPrefix(e.Actor, "account/") {
			want.Charges = charges
		}
		j.that(e.State != nil && e.State.PaidCents == want.PaidCents && e.State.Fees == want.Fees && e.State.Charges == want.Charges, "the wrong totals", e, want)
	}
	j.that(trimmed > 0, "nothing expired")
	j.that(late > 0, "no repeat came late enough to show that ids are kept")
}
