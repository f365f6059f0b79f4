package checker

import (
	"cmp"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Reading is one reader of the feed, from its first cursor to its last.
type Reading struct {
	Name   string        `json:"name"`
	Types  []string      `json:"types"`
	Part   ident.Range   `json:"part"`
	Start  api.FeedStart `json:"start"`
	States bool          `json:"states,omitzero"`
	// Pages leaves out the requests that the reader was to repeat.
	Pages []Page `json:"pages"`
}

// Page is one answer to a reader.
type Page struct {
	Exchange
	Copied   []Change `json:"copied,omitzero"`
	Turns    []Change `json:"turns,omitzero"`
	CaughtUp bool     `json:"caught_up,omitzero"`
}

// Change is a record of the feed, as the route gives it.
type Change struct {
	Type string `json:"type"`
	Key  string `json:"key"`
	Turn
	State         State          `json:"state,omitzero"`
	StatePosition ident.Position `json:"state_position,omitzero"`
}

// Reading records a reader that has ended.
func (r *Recorder) Reading(reading Reading) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Feed, r.history.Readings = true, append(r.history.Readings, reading)
}

// checkFeed wants each reader to have, of each actor in its part, an unbroken piece of the journal. That must begin
// where the reader asked, and whenever the reader is told that it has caught up, reach all that anybody had been shown.
func checkFeed(x *index, v *Verdict) {
	for i := range x.Readings {
		r := &reader{index: x, Reading: &x.Readings[i], verdict: v, of: map[string]*followed{}}
		for i := range r.Pages {
			if !r.takes(&r.Pages[i]) {
				break // all that follows would be the same violation
			}
		}
	}
}

// reader is a [Reading] as far as it has been checked.
type reader struct {
	*index
	*Reading
	verdict *Verdict
	of      map[string]*followed
}

// followed is what a reader has of one actor.
type followed struct {
	copied, turn, state ident.Position // the last of each
}

func (r *reader) violate(actor, format string, args ...any) bool {
	r.verdict.violate(actor, "reader "+r.Name+" "+format, args...)
	return false
}

func (r *reader) takes(p *Page) bool {
	if p.Status != http.StatusOK {
		return r.violate("feed", "got %d %s from %s at %v", p.Status, p.Code, p.Node, p.Return)
	}
	for _, c := range p.Copied {
		name, f := r.find(c)
		if f == nil || f.copied != 0 || f.turn != 0 || r.Start != api.FeedCopy {
			return r.violate(name, "got a copy that is not its own, twice, or after a turn")
		} else if f.copied = c.StatePosition; !r.takesState(p, name, f, c) {
			return false
		}
	}
	for _, c := range p.Turns {
		name, f := r.find(c)
		if f == nil {
			return r.violate(name, "got turn %d, which is another part's or type's", c.Position)
		} else if !r.takesTurn(name, f, c) || r.States && !r.takesState(p, name, f, c) {
			return false
		}
	}
	return !p.CaughtUp || r.hasAll(p)
}

// find is nil for an actor that the reader did not ask for.
func (r *reader) find(c Change) (name string, _ *followed) {
	name = c.Type + "/" + c.Key
	if r.verdict.Checked++; r.of[name] == nil && r.wants(name) {
		r.of[name] = new(followed)
	}
	return name, r.of[name]
}

func (r *reader) wants(name string) bool {
	a, _ := ident.ParseActor(name)
	return slices.Contains(r.Types, a.Type) && r.Part.Contains(a.Slice())
}

// journalOf is nil unless the actor's journal was collected after it had come to that position. Other loads may share the cluster.
func (r *reader) journalOf(name string, p ident.Position) *actor {
	if a := r.byName[name]; a != nil && a.final != nil && (p <= a.final.Position || a.final.At > r.Pages[len(r.Pages)-1].Return) {
		return a
	}
	return nil
}

func (r *reader) takesTurn(name string, f *followed, c Change) bool {
	a, last := r.journalOf(name, c.Position), f.turn
	switch f.turn = c.Position; {
	case last != 0 && c.Position != last+1:
		return r.violate(name, "got turn %d after turn %d", c.Position, last)
	case a == nil:
	case a.turn(c.Position) == nil || *a.turn(c.Position) != c.Turn:
		return r.violate(name, "got %s in place of the journal's %s", show(c.Turn), show(a.turn(c.Position)))
	case last == 0 && !r.excused(a, f, c.Position-1):
		return r.violate(name, "began at turn %d, and so missed the one before", c.Position)
	case last == 0 && r.Start != api.FeedOldest && a.shownAt(c.Position) < r.Pages[0].Call:
		return r.violate(name, "got turn %d, which is from before it began", c.Position)
	}
	return true
}

// excused reports whether the reader has no need of an actor's turns up to a position.
func (r *reader) excused(a *actor, f *followed, p ident.Position) bool {
	switch {
	case p == 0:
		return true
	case r.Start == api.FeedOldest || a.turn(p) == nil || r.offset(a.turn(p).TimeMs)-r.ClockError > r.Pages[0].Return:
		return false
	}
	return r.Start == api.FeedNow || p <= f.copied || a.states[p] == State{} // one without state is in no copy
}

func (r *reader) takesState(p *Page, name string, f *followed, c Change) bool {
	a, last := r.journalOf(name, c.StatePosition), f.state
	switch f.state = c.StatePosition; {
	case c.StatePosition < max(last, c.Position, 1):
		return r.violate(name, "got the state of position %d after that of %d, with turn %d", c.StatePosition, last, c.Position)
	case a == nil:
	case a.turn(c.StatePosition) == nil || a.states[c.StatePosition] != c.State:
		return r.violate(name, "got the state %s, which is not that of position %d", show(c.State), c.StatePosition)
	case a.shownAt(c.StatePosition+1) < p.Call:
		return r.violate(name, "got the stale state of position %d at %v", c.StatePosition, p.Return)
	}
	return true
}

func (r *reader) hasAll(p *Page) bool {
	for _, a := range r.actors {
		if !r.wants(a.name) {
			continue
		}
		f, shown := cmp.Or(r.of[a.name], new(followed)), a.shownBefore(p.Call)
		if f.turn < shown && (f.turn != 0 || !r.excused(a, f, shown)) {
			return r.violate(a.name, "was told by %s at %v that it had caught up, and lacked turn %d", p.Node, p.Return, shown)
		}
	}
	return true
}

// shownBefore is the furthest position that an answer had shown before a time.
func (a *actor) shownBefore(t time.Duration) (p ident.Position) {
	if i := sort.Search(len(a.furthest), func(i int) bool { return a.furthest[i].Return >= t }); i > 0 {
		p = a.furthest[i-1].Position
	}
	return p
}
