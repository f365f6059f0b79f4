package check

import (
	"slices"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// A recovery may lose the turns that only the lost disks had. A client cannot see
// which those are, so we take it that a sound replica is never further behind than this.
const mostLag = 5 * record.Second

// recovered finds a record's recovery, if it has one, and the actors of the shards that it listed.
func recovered(events []*record.Event) (recovery *record.Event, listed map[string]bool) {
	i := slices.IndexFunc(events, func(e *record.Event) bool { return e.Kind == record.Recovery })
	if i < 0 {
		return nil, nil
	}
	recovery, listed = events[i], map[string]bool{}
	for _, e := range events {
		if e.Kind == record.Placement && slices.Contains(recovery.Loss.Shards, e.Shard) {
			listed[e.Actor] = true
		}
	}
	return recovery, listed
}

// adopted reports whether the laggard ran a turn after it was cut off and before it
// had to know that. Such a turn became history only by the recovery, at a position
// where clients may have been shown another.
func adopted(loss *record.Loss, t *record.Turn) bool {
	return t.Node == loss.Laggard && t.Time() >= loss.Lagging && t.Time() < loss.Lagging+stopWithin
}

// lessRecovered takes back the answers that showed turns which a recovery was
// allowed to lose, and did. Every other answer binds the cluster as ever.
func lessRecovered(events []*record.Event) []*record.Event {
	recovery, listed := recovered(events)
	if recovery == nil {
		return events
	}
	loss, survived := recovery.Loss, map[string]int64{}
	for _, e := range byKind(events)[record.Journal] {
		for _, t := range e.Turns {
			if t.Time() < loss.At && !adopted(loss, &t) {
				survived[e.Actor] = t.Position
			}
		}
	}
	var kept []*record.Event
	for _, e := range events {
		lost := listed[e.Actor] && e.Settled() && e.End > loss.Lagging-mostLag && e.Start < loss.At && shown(e) > survived[e.Actor]
		if !lost {
			kept = append(kept, e)
		} else if e.Kind == record.Send {
			kept = append(kept, unanswered(e))
		}
	}
	return kept
}

// lettersInDoubt are those to or from a recovered shard that were sent as its turns were being lost.
func (f *facts) lettersInDoubt() (serials []int64) {
	recovery, listed := f.recovery, f.listed
	if recovery == nil {
		return nil
	}
	for m, attempts := range f.attempts {
		body, sent := attempts[0].Body.Fields(), f.firstSent(m)
		if (listed[m.actor] || listed["locker/"+body.To]) && sent > recovery.Loss.Lagging-mostLag && sent < recovery.Loss.At {
			serials = append(serials, body.Serial)
		}
	}
	return serials
}

// awaitsRelease reports whether a list may have a message because the operator has yet to release the recovered shards' mail.
func (f *facts) awaitsRelease(stuck record.Stuck, list *record.Event) bool {
	return stuck.Doubt == "unreleased" && f.listed[stuck.From] && list.End > f.recovery.Start && list.Start < f.recovery.End+resumeWithin
}

// recovery: the plan lists just the shards that lost their majority. They refuse
// until it is confirmed, and then go on under tokens that were never given out.
func recovery(j *judge) {
	recovery, listed := j.recovery, j.listed
	if recovery == nil {
		return
	}
	loss := recovery.Loss
	for _, e := range j.of[record.Placement] {
		left := slices.DeleteFunc(slices.Clone(e.Names), func(node string) bool { return slices.Contains(loss.Nodes, node) })
		j.that(listed[e.Actor] == (2*len(left) <= len(e.Names)), "the plan is wrong about this actor's shard", e, loss)
	}
	for _, e := range j.requests() {
		if listed[e.Actor] && e.Start > loss.At && e.End < recovery.Start {
			j.that(!e.Settled(), "a lost shard answered by itself", e)
		}
	}
	highest, anyLost := map[string]int64{}, false
	for _, e := range j.recorded {
		if e.Kind == record.Send && e.OK() && e.Start < loss.At {
			highest[e.Actor] = max(highest[e.Actor], e.Token)
			s := j.turnOf[message{e.Actor, e.ID}]
			anyLost = anyLost || s == nil || s.Time() > recovery.Start
		}
	}
	j.that(anyLost, "the run lost no turn, so it shows little")
	for s := range j.steps {
		if listed[s.Actor] && s.Time() > loss.At && !adopted(loss, &s.Turn) {
			j.that(s.TimeMs >= recovery.Start.Ms() && s.Token > highest[s.Actor], "a turn of a lost shard, or a token given out again", s)
		}
	}
	adoptedUnseen(j)
}

// adoptedUnseen: a turn that ran behind the cut had no majority, so the laggard
// showed it to nobody before the recovery. No other check would notice if it had,
// since [lessRecovered] takes back the answers about those positions.
func adoptedUnseen(j *judge) {
	loss, first := j.recovery.Loss, map[string]*step{}
	for s := range j.steps {
		if j.listed[s.Actor] && first[s.Actor] == nil && adopted(loss, &s.Turn) && s.Time() > loss.Cut {
			first[s.Actor] = s
		}
	}
	for _, e := range j.recorded {
		s := first[e.Actor]
		if s != nil && e.End < j.recovery.Start && (e.Node == loss.Laggard || e.Token == s.Token) {
			j.that(!e.Settled() || shown(e) < s.Position, "a cut-off host showed a turn that it could not commit", e, s)
		}
	}
}
