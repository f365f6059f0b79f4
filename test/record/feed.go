package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"sort"
)

// A follower reads the feed, and takes each cursor to any node.
type follower struct {
	part   string
	states bool

	cursor   string
	turns    []fedTurn
	caughtUp []claim
}

type fedTurn struct {
	turn
	Type, Key     string
	State         map[string]any
	StatePosition int64 `json:"state_position"`
}

func (t fedTurn) actor() string { return t.Type + "/" + t.Key }

// A claim is a page that said caught_up: when it was asked for, and how many turns its reader then had.
type claim struct {
	asked float64
	turns int
}

// Each team must get every turn once among its followers.
var teams = [][]*follower{
	{{part: "1/1"}},
	{{part: "1/2", states: true}, {part: "3/4", states: true}, {part: "4/4"}},
}

// next asks for one page, and reports whether that has caught up.
func (f *follower) next() bool {
	request := fmt.Sprintf(`{"types":["shipment","account"],"part":%q,"cursor":%q,"states":%v,"limit":%d,"wait_ms":%d}`,
		f.part, f.cursor, f.states, pick([]int{7, 300, 5000, 5000}), pick([]int{0, 10}))
	a := ask(pick(all()), "POST", "/v1/feed", request, timeout())
	if a.Status != 200 {
		if !a.mayRetry() {
			violation("feed", "part %s got %d %s", f.part, a.Status, a.raw)
		}
		return false
	}
	var page struct {
		Turns    []fedTurn
		Cursor   string
		CaughtUp bool `json:"caught_up"`
	}
	must(json.Unmarshal(a.raw, &page))
	for _, t := range page.Turns {
		checkErased(t, a.Start)
		if f.states {
			noteState(t, a.End)
		}
		t.State = nil
		f.turns = append(f.turns, t)
	}
	if f.cursor = page.Cursor; page.CaughtUp {
		f.caughtUp = append(f.caughtUp, claim{a.Start, len(f.turns)})
	}
	return page.CaughtUp
}

// noteState records a state as a read without a start: it must be that of its position, and no later read may be behind it.
func noteState(t fedTurn, at float64) {
	if t.StatePosition < t.Position {
		violation("feed", "%s: turn %d came with the state of %d", t.actor(), t.Position, t.StatePosition)
	}
	rec.Lock()
	defer rec.Unlock()
	rec.reads = append(rec.reads, read{Actor: t.actor(), State: t.State, answer: answer{Via: "the feed", End: at, Position: t.StatePosition}})
}

func (f *follower) finish() {
	for end := now() + 60000; !f.next(); {
		if now() > end {
			violation("feed", "part %s has not caught up a minute after the end", f.part)
			return
		}
	}
}

// checkFeed holds what each team has read against the final histories.
func checkFeed() {
	acknowledged := map[string]float64{}
	for _, s := range rec.sends {
		acknowledged[s.ID] = s.Done
	}
	for _, team := range teams {
		reached, turns, claims := map[string]int64{}, 0, 0
		for _, f := range team {
			f.finish()
			f.checkTurns(reached)
			f.checkClaims(acknowledged)
			turns, claims = turns+len(f.turns), claims+len(f.caughtUp)
		}
		for actor, history := range journals {
			if reached[actor] < int64(len(history)) {
				violation("feed", "%s: the feed ends at turn %d of %d", actor, reached[actor], len(history))
			}
		}
		say("checked a feed in %d parts: %d turns, and %d pages that had caught up", len(team), turns, claims)
	}
}

func (f *follower) checkTurns(reached map[string]int64) {
	for _, t := range f.turns {
		actor := t.actor()
		if t.Position != reached[actor]+1 {
			violation("feed", "%s: part %s got turn %d after %d", actor, f.part, t.Position, reached[actor])
		}
		if reached[actor] = t.Position; t.Position > int64(len(journals[actor])) {
			journals[actor] = fetch(actor)
		}
		if history := journals[actor]; t.Position > int64(len(history)) || !t.became(history[t.Position-1]) {
			violation("feed", "%s: part %s got %+v, which is not in the final history", actor, f.part, t.turn)
		}
	}
}

// became reports whether final is the same turn, though it may have lost its body since.
func (t turn) became(final turn) bool {
	return t.Token == final.Token && t.ID == final.ID && t.From == final.From && t.Message == final.Message &&
		t.Outcome == final.Outcome && t.Time == final.Time && (final.Erased || bytes.Equal(t.Body, final.Body))
}

func (f *follower) checkClaims(acknowledged map[string]float64) {
	for i, t := range f.turns {
		without := sort.Search(len(f.caughtUp), func(c int) bool { return f.caughtUp[c].turns > i })
		if at := acknowledged[t.ID]; at > 0 && without > 0 && f.caughtUp[without-1].asked > at {
			violation("caught_up", "%s: part %s lacked turn %d, %.0f ms after it was acknowledged", t.actor(), f.part, t.Position, f.caughtUp[without-1].asked-at)
		}
	}
}
