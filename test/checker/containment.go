package checker

import (
	"cmp"
	"hash/crc32"
	"net/http"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// These checks judge the hostile workload by promise 7: nothing that a client may
// send, and no bug in a handler or a provider, loses data or stops other actors.

const (
	// MaxDeaths is how many nodes one fatal message may kill in the whole cluster.
	MaxDeaths = 3
	// turnTimeout is how long a handler may run. On a machine that stalls for that long, a sound one fails too.
	turnTimeout = 2 * time.Second
)

// checkStatuses holds every conclusive answer to a client against the message's fate and its turn.
func checkStatuses(x *index, v *Verdict) {
	for _, t := range x.trials {
		if len(t.Attempts) == 0 {
			continue
		}
		concluded, firsts := false, 0
		for i := range t.Attempts {
			a := &t.Attempts[i]
			if !a.Conclusive() || t.mayFailOnTheWay(a) {
				continue
			}
			v.Checked++
			concluded = true
			if a.Status == http.StatusOK && !a.Duplicate {
				firsts++
			}
			switch {
			case !slices.Contains(t.statuses(), a.Status):
				v.violate(label(t.Actor), "%v should get %v, and got %s", t, t.statuses(), show(a))
			case a.Status == http.StatusOK && a.Reply != t.Reply:
				v.violate(label(t.Actor), "%v got another reply than its handler gave: %s", t, show(a))
			case a.Served() && t.audit != nil && !slices.Contains(t.positions, a.Position):
				v.violate(label(t.Actor), "%v has the turns %v, yet was answered %s", t, t.positions, show(a))
			}
		}
		if !concluded {
			v.violate(label(t.Actor), "%v had no conclusive answer in %d attempts, of which the last was %s", t, len(t.Attempts), show(t.Attempts[len(t.Attempts)-1]))
		}
		if firsts > 1 {
			v.violate(label(t.Actor), "%v got %d answers that each claimed to be the first", t, firsts)
		}
	}
}

// statuses lists the answers that may conclude a client's message.
func (t *Trial) statuses() []int {
	switch t.Fate {
	case Rejected:
		return []int{t.Status}
	case Refused:
		return []int{http.StatusUnprocessableEntity}
	case Fails:
		return []int{http.StatusInternalServerError}
	}
	return []int{http.StatusOK}
}

// mayFailOnTheWay reports whether an attempt is a 500 that need not be the message's last word.
func (t *Trial) mayFailOnTheWay(a *Attempt) bool {
	if a.Status != http.StatusInternalServerError {
		return false
	}
	overran := a.Return-t.Attempts[0].Call >= turnTimeout
	return t.Fate == Recovers || (t.Fate == Applied || t.Fate == Refused) && overran
}

// checkFates pairs each message off with the turns that it must have had, in their order.
func checkFates(x *index, v *Verdict) {
	for _, t := range x.trials {
		if t.audit == nil {
			continue // checkReadBack has that to say
		}
		v.Checked++
		want, outcome := t.owed()
		if len(t.positions) != want {
			v.violate(label(t.Actor), "%v should have had %d turns, and had %d", t, want, len(t.positions))
			continue
		}
		for i := range t.positions {
			turn := t.turn(i)
			if turn.Outcome != outcome || turn.Copy != i || turn.ID != t.ID || turn.Body != t.Body || turn.Result != cmp.Or(t.Result, turn.Result) {
				v.violate(label(t.Actor), "turn %d of %v should be %s with the id %q, body %d and result %q, and is %s", i, t, outcome, t.ID, t.Body, t.Result.Outcome, show(turn))
				break
			}
		}
		if ahead := x.trialNamed[t.Behind]; ahead != nil && want > 0 && (len(ahead.positions) == 0 || slices.Max(ahead.positions) > t.positions[0]) {
			v.violate(label(t.Actor), "%v overtook %v", t, ahead)
		}
	}
	for _, a := range x.Audits {
		for _, turn := range a.Turns {
			if t := x.trialNamed[turn.Name]; t == nil || t.Actor != a.Actor {
				v.violate(label(a.Actor), "no saved turn and no client sent %s", show(turn))
			}
		}
	}
}

// owed returns how many turns a message must have had by the end, and their outcome.
func (t *Trial) owed() (int, api.Outcome) {
	switch fate := t.Fate; {
	case fate == Rejected, fate == Fails && (t.ID != "" || t.Skips == 0):
		return 0, ""
	case fate == Fails && !t.Call:
		return 1, api.Skipped
	case fate == Refused:
		return 1, api.Refused
	}
	return max(t.Copies, 1), api.Applied
}

// checkReadBack replays each journal, and compares the outcome with the state and
// the collection that a client reads. Only applied turns may have left a trace.
func checkReadBack(x *index, v *Verdict) {
	for _, a := range x.Audits {
		v.Checked++
		if a.Unreadable != "" {
			v.violate(label(a.Actor), "it cannot be read: %s", a.Unreadable)
			continue
		}
		var trail uint32
		var want Remains
		for _, turn := range a.Turns {
			if t := x.trialNamed[turn.Name]; t != nil && turn.Outcome == api.Applied {
				trail = crc32.Update(trail, crc32.IEEETable, []byte(turn.Name))
				want = Remains{cmp.Or(t.Leaves.Blob, want.Blob), want.Depth + t.Leaves.Depth, cmp.Or(t.Leaves.Items, want.Items)}
			}
		}
		if a.Trail != trail || a.Remains != want {
			v.violate(label(a.Actor), "its %d turns leave the trail %d and %s, but it has %d and %s", len(a.Turns), trail, show(want), a.Trail, show(a.Remains))
		}
	}
}

// checkBlame wants every message parked that always fails and has no client to tell,
// and no other but those that fail for a time. A client's message is never parked.
func checkBlame(x *index, v *Verdict) {
	for _, t := range x.trials {
		if t.ID == "" && t.Fate != Rejected {
			v.Checked++
		}
		switch {
		case t.Fate == Fails && t.ID == "":
			// A host that is too old for a message parks it without running its handler. If
			// no other was seen to try it, there is only that sighting to go by.
			tried := max(0, slices.IndexFunc(t.Sightings, func(s Sighting) bool { return s.Crash || !s.Outdated || !x.upgrading(s.At) }))
			if len(t.Sightings) == 0 {
				v.violate(label(t.Actor), "%v always fails, and was never parked", t)
			} else if t.Sightings[tried].Crash != t.Fatal {
				v.violate(label(t.Actor), "%v should be shown with a crash if and only if it is fatal: %s", t, show(t.Sightings[tried]))
			}
		case t.Fate != Recovers:
			for _, s := range t.Sightings {
				if !s.Outdated || !x.upgrading(s.At) {
					v.violate(label(t.Actor), "%v is innocent, and was parked: %s", t, show(s))
					break
				}
			}
		}
	}
}

// checkDeaths counts the nodes that each message has killed.
func checkDeaths(x *index, v *Verdict) {
	deaths := map[string]int{}
	for _, f := range x.Faults {
		if f.Culprit == "" {
			continue
		}
		if deaths[f.Culprit]++; x.trialNamed[f.Culprit] == nil || !x.trialNamed[f.Culprit].Fatal {
			v.violate("cluster", "%v died at %v of %q, which is not a fatal message", f.Nodes, f.Start, f.Culprit)
		}
	}
	for _, t := range x.trials {
		if !t.Fatal {
			continue
		}
		if v.Checked++; deaths[t.Name] > MaxDeaths {
			v.violate(label(t.Actor), "%v killed %d nodes", t, deaths[t.Name])
		}
	}
}

// checkNeighbours times the messages that stand beside hostile ones, as checkResumption would.
func checkNeighbours(x *index, v *Verdict) {
	for _, t := range x.trials {
		if !t.Neighbour || len(t.Attempts) == 0 {
			continue
		}
		v.Checked++
		from, to := t.Attempts[0].Call, t.Attempts[len(t.Attempts)-1].Return
		for _, a := range t.Attempts {
			if a.Outdated && x.upgrading(a.Call) {
				from = a.Return // an actor that has been migrated waits for a host that can read it
			}
		}
		wait := x.unexcused(from, to, t.Actor)
		v.WorstMs = max(v.WorstMs, wait.Milliseconds())
		if wait > ResumeWithin {
			v.violate(label(t.Actor), "%v waited from %v to %v; no fault excuses %v of that", t, from, to, wait)
		}
	}
}

// checkHealthyDisks lets a node condemn its disk only between a fault that damaged
// that disk and the cluster's recovery from it. Each fault of a node is a chance to get this wrong.
func checkHealthyDisks(x *index, v *Verdict) {
	for _, f := range x.Faults {
		v.Checked += len(f.Nodes)
	}
	for _, c := range x.Condemnations {
		if !slices.ContainsFunc(x.Faults, func(f Fault) bool {
			return f.LostDisk && slices.Contains(f.Nodes, c.Node) && f.Start <= c.At && c.At <= cmp.Or(f.Whole, never)
		}) {
			v.violate("cluster", "%s condemned a disk that no fault had touched, by %v: %s", c.Node, c.At, c.Why)
		}
	}
}
