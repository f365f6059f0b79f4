package check

import (
	"slices"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// eras splits a record into the events of a cluster and those of the one restored
// from its backup. They are nil if there was no such thing.
func eras(events []*record.Event) (old, restored []*record.Event) {
	i := slices.IndexFunc(events, func(e *record.Event) bool { return e.Kind == record.Rebirth })
	if i < 0 || !slices.ContainsFunc(events, func(e *record.Event) bool { return e.Kind == record.Restore }) {
		return nil, nil
	}
	return events[:i], events[i:]
}

// lessRestored makes one cluster's record of the two. The restored cluster answers
// for all that the old one said before the backup began, and may or may not have
// what it was sent later. So every other check also judges the restore.
func lessRestored(events []*record.Event) []*record.Event {
	old, restored := eras(events)
	if old == nil {
		return events
	}
	after := byKind(restored)
	backup, restore := byKind(old)[record.Backup][0], after[record.Restore][0]
	calls := map[string]bool{}
	for _, e := range after[record.Journal] {
		for _, t := range e.Turns {
			calls[t.Exchange] = true
		}
	}
	var kept []*record.Event
	for _, e := range old {
		switch e.Kind {
		case record.Begin:
			kept = append(kept, e)
		case record.Debit:
			if e.End < backup.Start || calls[e.ID] {
				kept = append(kept, e)
			}
		case record.Send, record.Read, record.Page, record.Shelf, record.Parked:
			if e.End < backup.Start {
				kept = append(kept, e)
			} else if e.Kind == record.Send && (e.Settled() || e.Doubtful()) {
				kept = append(kept, unanswered(e))
			}
		}
	}
	gap := &record.Event{Kind: record.Outage, Start: restore.End, End: restore.End, Fault: &record.Fault{Name: "restore", Began: backup.Start, Blocks: true}}
	return slices.Concat(kept, []*record.Event{gap}, restored)
}

// mayBeLost reports whether an event came between a backup's start and its restore's.
func (f *facts) mayBeLost(e *record.Event) bool {
	old, restored := eras(f.recorded)
	first := func(events []*record.Event, kind record.Kind) *record.Event {
		return events[slices.IndexFunc(events, func(e *record.Event) bool { return e.Kind == kind })]
	}
	return old != nil && e.Start >= first(old, record.Backup).Start && e.Start < first(restored, record.Restore).Start
}

// restore: each history is a start of the old one and goes on under higher tokens,
// and the cluster does nothing until a restore has run to its end.
func restore(j *judge) {
	old, restored := eras(j.recorded)
	if old == nil {
		return
	}
	was, highest := map[string][]record.Turn{}, int64(0)
	for _, e := range byKind(old)[record.Journal] {
		was[e.Actor] = e.Turns
		for _, t := range e.Turns {
			highest = max(highest, t.Token)
		}
	}
	opened := j.of[record.Restore][0].Start
	for s := range j.steps {
		if s.Time() < opened {
			j.that(s.Position <= int64(len(was[s.Actor])) && was[s.Actor][s.Position-1] == s.Turn, "not the old cluster's turn", s)
		} else {
			j.that(s.Token > highest, "a token that the old cluster had passed", s)
		}
	}
	for _, e := range restored {
		switch e.Kind {
		case record.Send, record.Read, record.Status, record.Debit:
			if e.End < opened {
				j.that(e.Kind != record.Debit && !e.Settled(), "worked before it was restored", e)
			}
		}
	}
}

// Before lets the old cluster of a restore be judged too: it returns that
// cluster's record, or nil if there was only one cluster.
func Before(events []*record.Event) []*record.Event {
	old, _ := eras(events)
	return old
}
