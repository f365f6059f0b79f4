package checker

import (
	"net/http"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Search is a query of one of the shipments' indexes, for the values from From to To.
type Search struct {
	Index string `json:"index"`
	From  string `json:"from"`
	To    string `json:"to"`
	// Pages leaves out the requests that were to be repeated.
	Pages []SearchPage `json:"pages"`
}

// SearchPage is one answer to a [Search], as the route gives it.
type SearchPage struct {
	Exchange
	Actors []Found `json:"actors,omitzero"`
	Cursor string  `json:"cursor,omitzero"`
	Count  *int    `json:"count,omitzero"`
}

// Found is an actor in a [SearchPage].
type Found struct {
	Key      string         `json:"key"`
	Position ident.Position `json:"position"`
}

// The indexes. Nearly every shipment has a status of its own, and many share its last digit.
const ByStatus, ByDigit = "status", "digit"

// DigitOf is the function of [ByDigit].
func DigitOf(status string) (string, bool) {
	return status[max(len(status)-1, 0):], strings.HasPrefix(status, "scan-")
}

// Search records a query that has had an answer.
func (r *Recorder) Search(s Search) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Indexes, r.history.Searches = true, append(r.history.Searches, s)
}

// valueOf is empty for a state that the search is not for.
func (s *Search) valueOf(state State) string {
	value, has := state.Status, true
	if s.Index == ByDigit {
		value, has = DigitOf(value)
	}
	if !has || value < s.From || value > s.To {
		return ""
	}
	return value
}

// checkIndexes holds each search against the states that its actors may have had while it lasted.
func checkIndexes(x *index, v *Verdict) {
	for i := range x.Searches {
		s := &x.Searches[i]
		first, last := &s.Pages[0], &s.Pages[len(s.Pages)-1]
		violate := func(actor, format string, args ...any) {
			v.violate(actor, "the search of %s from %q to %q at %v "+format, append([]any{s.Index, s.From, s.To, first.Call}, args...)...)
		}
		if v.Checked++; last.Status != http.StatusOK {
			violate("index", "got %d %s from %s", last.Status, last.Code, last.Node)
			continue
		}
		found := s.checkPages(x, violate)
		least, most := 0, len(x.missing)
		for _, a := range x.actors {
			always, ever := s.matches(x, a)
			if ever {
				most++
			}
			if always {
				least++
			}
			if always && last.Count == nil && last.Cursor == "" && !found[a.name] {
				violate(a.name, "has missed it")
			}
		}
		if n := last.Count; n != nil && (*n < least || *n > most) {
			violate("index", "has counted %d, and there were %d to %d", *n, least, most)
		}
	}
}

func (s *Search) checkPages(x *index, violate func(actor, format string, args ...any)) map[string]bool {
	found, under, previous := map[string]bool{}, map[string]string{}, ""
	for _, p := range s.Pages {
		for _, f := range p.Actors {
			a := x.byName["shipment/"+f.Key]
			if found["shipment/"+f.Key] = true; a == nil || a.final == nil || f.Position > a.final.Position && a.final.At < p.Return {
				continue // other loads may share the cluster
			} else if a.turn(f.Position) == nil {
				violate(a.name, "has it at position %d, which was not committed", f.Position)
				continue
			}
			switch value := s.valueOf(a.states[f.Position]); {
			case value == "":
				violate(a.name, "has it at position %d, where it had no such value", f.Position)
			case a.shownAt(f.Position+1) < p.Call:
				violate(a.name, "has it at the stale position %d", f.Position)
			case under[a.name] == value:
				violate(a.name, "has it twice")
			case value < previous:
				violate(a.name, "has %q after %q", value, previous)
			default:
				under[a.name], previous = value, value
			}
		}
	}
	return found
}

// matches reports whether an actor surely kept one of the search's values while that lasted, and whether it may have had any.
func (s *Search) matches(x *index, a *actor) (always, ever bool) {
	from, to := min(int(a.shownBefore(s.Pages[0].Call)), len(a.turns)), len(a.turns)
	for to > from && x.offset(a.turns[to-1].TimeMs)-x.ClockError > s.Pages[len(s.Pages)-1].Return {
		to--
	}
	first := s.valueOf(a.states[from])
	always = first != ""
	for _, state := range a.states[from : to+1] {
		value := s.valueOf(state)
		always, ever = always && value == first, ever || value != ""
	}
	return always, ever
}
