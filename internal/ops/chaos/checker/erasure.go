package checker

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Glimpse is one answer about an actor that gets erased. Each message to such an actor carries its own id as its data.
type Glimpse struct {
	Actor  string        `json:"actor"`
	Via    string        `json:"via"` // reply, state, items, history or feed
	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`
	// The answer speaks of the turns from one position to another. It has the data of those in Shown, and says that those in Erasures erase.
	From     ident.Position `json:"from"`
	To       ident.Position `json:"to"`
	Shown    []string       `json:"shown,omitempty"`
	Erasures []string       `json:"erasures,omitempty"`

	// Of a reply: its message, and whether that asks for an erasure.
	ID     string `json:"id,omitempty"`
	Erases bool   `json:"erases,omitzero"`
	// Last says that it was asked for after every message had been answered.
	Last bool `json:"last,omitzero"`
}

// Glimpse records one.
func (r *Recorder) Glimpse(g Glimpse) {
	r.mu.Lock()
	r.history.Erasing = true
	r.mu.Unlock()
	record(r, &r.history.Glimpses, g)
}

func checkErasure(x *index, v *Verdict) {
	byActor := map[string][]Glimpse{}
	for _, g := range x.Glimpses {
		byActor[g.Actor] = append(byActor[g.Actor], g)
	}
	for _, glimpses := range byActor {
		turns := turnsOfErased(glimpses, v)
		for _, g := range glimpses {
			v.Checked++
			turns.judge(g, v)
		}
	}
}

// erasedTurns has the first answer to each of an actor's messages.
type erasedTurns struct {
	byID     map[string]Glimpse
	erasures []Glimpse
}

func turnsOfErased(glimpses []Glimpse, v *Verdict) erasedTurns {
	turns := erasedTurns{byID: map[string]Glimpse{}}
	for _, g := range glimpses {
		switch first, repeated := turns.byID[g.ID]; {
		case g.ID == "":
		case !repeated:
			if turns.byID[g.ID] = g; g.Erases {
				turns.erasures = append(turns.erasures, g)
			}
		case first.To != g.To:
			v.violate(g.Actor, "%s was applied at %d, and again at %d", g.ID, first.To, g.To)
		}
	}
	return turns
}

func (turns erasedTurns) judge(g Glimpse, v *Verdict) {
	if g.Last && g.Via != "items" && int(g.To) != len(turns.byID) {
		v.violate(g.Actor, "it was sent %d messages, and its %s ends at %d", len(turns.byID), g.Via, g.To)
	}
	var mustHide, mayHide ident.Position
	for _, e := range turns.erasures {
		if e.Return < g.Call || e.To <= g.To && g.Via == "state" {
			mustHide = max(mustHide, e.To)
		}
		if e.Call <= g.Return && (e.To <= g.To || g.Via != "state") {
			mayHide = max(mayHide, e.To)
		}
	}
	for id, turn := range turns.byID {
		shown, covered := slices.Contains(g.Shown, id), g.From <= turn.To && turn.To <= g.To
		switch {
		case shown && turn.To <= mustHide:
			v.violate(g.Actor, "the %s at %v shows turn %d, though the erasure at %d was done", g.Via, g.Call, turn.To, mustHide)
		case !shown && covered && turn.To > mayHide:
			v.violate(g.Actor, "the %s at %v lacks the data of turn %d, which nobody had asked to erase", g.Via, g.Call, turn.To)
		case covered && (g.Via == "history" || g.Via == "feed") && turn.Erases != slices.Contains(g.Erasures, id):
			v.violate(g.Actor, "the %s at %v is wrong about whether turn %d erases", g.Via, g.Call, turn.To)
		}
	}
}
