package checker

import (
	"net/http"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A desk's messages. A forward causes one letter, by mail or by a timer, which may jam.
const (
	Forward = "forward"
	Letter  = "letter"
)

// Action is what an operator does about a parked message.
type Action string

// The actions. A list is recorded for each message that it shows.
const (
	List  Action = "list"
	Retry Action = "retry"
	Skip  Action = "skip"
)

// Intervention is an operator's request about a letter that has been seen parked.
type Intervention struct {
	Exchange
	Action Action      `json:"action"`
	Letter string      `json:"letter"` // its name
	Token  ident.Token `json:"token,omitzero"`
}

// checkParking pairs each forward off with one turn of its letter, in the order sent,
// whether that was parked on the way or not. And all that an operator was told of a
// letter must have been so at some moment of the request.
func checkParking(x *index, v *Verdict) {
	type letter struct{ actor, name string }
	turns, orders := map[letter][]*Turn{}, map[letter][]*Intervention{}
	for i := range x.Interventions {
		o := &x.Interventions[i]
		orders[letter{o.Actor, o.Letter}] = append(orders[letter{o.Actor, o.Letter}], o)
	}
	for _, a := range x.actors {
		for i, t := range a.turns {
			if l := (letter{a.name, t.Body.Name}); t.Message == Letter {
				turns[l] = append(turns[l], &a.turns[i])
			}
		}
	}

	for _, a := range x.actors {
		latest := map[string]ident.Position{} // of this sender's mail, by receiver
		for _, forward := range a.turns {
			if forward.Message != Forward {
				continue
			}
			l, mailed := letter{a.name, forward.Body.Name}, forward.Body.To != ""
			if mailed {
				l.actor = "desk/" + forward.Body.To
			}
			had := turns[l]
			delete(turns, l)
			if len(orders[l]) > 0 {
				v.Checked++
			}
			if len(had) != 1 {
				v.violate(l.actor, "letter %q had %d turns", l.name, len(had))
				continue
			}
			if mailed {
				if had[0].Position < latest[l.actor] {
					v.violate(l.actor, "letter %q was overtaken by the one at position %d", l.name, latest[l.actor])
				}
				latest[l.actor] = had[0].Position
			}
			checkOrders(x.byName[l.actor], had[0], orders[l], v)
		}
	}

	for _, a := range x.actors {
		for _, t := range a.turns {
			if t.Message == Letter && turns[letter{a.name, t.Body.Name}] != nil {
				v.violate(a.name, "no committed forward explains the letter %s", show(t))
			}
		}
	}
}

// checkOrders holds what an operator did and was told against the turn that a letter had.
func checkOrders(a *actor, t *Turn, orders []*Intervention, v *Verdict) {
	// A skip can find nothing parked because its own earlier try, at another host, did the work.
	if t.Outcome == api.Skipped && !slices.ContainsFunc(orders, func(o *Intervention) bool {
		return o.Action == Skip && (o.Served() || o.Uncertain() || o.Code == api.CodeNotFound)
	}) {
		v.violate(a.name, "no operator skipped %s", show(t))
	}
	done := 0
	for _, o := range orders {
		switch {
		case o.Action == List || o.Code == api.CodeHandlerFailed:
			if at := a.shownAt(t.Position); at < o.Call {
				v.violate(a.name, "%s has a letter still parked, though its turn had been shown at %v", show(o), at)
			}
		case o.Code == api.CodeNotFound:
			if i := slices.IndexFunc(a.reads, func(r *Read) bool { return r.Call > o.Return && r.Position < t.Position }); i >= 0 {
				v.violate(a.name, "%s finds nothing parked, though the letter had had no turn by %v", show(o), a.reads[i].Call)
			}
		case o.Status == http.StatusOK:
			if done++; done > 1 || o.Position != t.Position || o.Token != t.Token || (o.Action == Skip) != (t.Outcome == api.Skipped) {
				v.violate(a.name, "%s is not what caused the turn %s", show(o), show(t))
			}
		}
	}
}
