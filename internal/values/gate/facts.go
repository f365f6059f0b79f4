package gate

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/values"
)

// Two releases can have one schema and mean different things by it. This file records what tells them apart, and judges by that.

// Meaning is what a program has said of a conversion whose result has a [values.Overlap] with an earlier schema. It only ever rises.
type Meaning int

// These are part of the disk format.
const (
	Unstated Meaning = iota + 1
	Same
	// Unknown marks a conversion in a backup from before [LeavesVersion], until a release has run on it.
	Unknown Meaning = -1
)

// Restored is the record that a cluster begins with, given its backup's. One from before [LeavesVersion] does not say which
// release ran last. An upgrade shows that, since it changes no stored type, but a backup may be given to any release.
func Restored(record string, version uint32) string {
	r, err := Parse(record)
	if err != nil || record == "" || version >= LeavesVersion { // each node reports a damaged one
		return record
	}
	for i, e := range r.Schemas {
		if e.Meaning == 0 && !e.ReadOnly && len(values.IDs(e.Schema)) > 1 {
			r.Schemas[i].Meaning = Unknown
		}
	}
	return r.String()
}

// before lists the written schemas of an entry's place that were recorded before it, which is all of them if it is new.
func (r Record) before(e Entry) []Entry {
	entries := r.at(e.Place)
	if i := slices.IndexFunc(entries, e.equals); i >= 0 {
		entries = entries[:i]
	}
	return slices.DeleteFunc(entries, func(e Entry) bool { return e.ReadOnly })
}

// follows reports whether an entry is recorded, and was admitted after another.
func (r Record) follows(e, earlier Entry) bool {
	return slices.ContainsFunc(r.Schemas, e.equals) && slices.ContainsFunc(r.before(e), earlier.equals)
}

// meaningOf is what a release's entry says of its conversions from some schemas. It is 0 if there is nothing to record.
func meaningOf(own Entry, earlier []Entry) (m Meaning) {
	for _, e := range earlier {
		if overlap, from, to := own.codec.Converts(e.Schema); overlap != values.Apart && !values.SameMeaning(from, to) || own.codec.ConvertsLater(e.Schema) {
			return Unstated
		} else if overlap != values.Apart {
			m = Same
		}
	}
	return m
}

// informed is a recorded entry with the facts that a release's entry knows of it.
func (r Record) informed(e, own Entry) (_ Entry, changed bool) {
	if own.codec == nil || e.ReadOnly || e.Place != own.Place {
		return e, false
	}
	e, changed = withReadings(e, own)
	e, hides := withHidden(e, own)
	changed = changed || hides
	if e.Unmarked == nil {
		e.Unmarked = own.codec.Unmarked(e.Schema)
		changed = changed || e.Unmarked != nil
	}
	if e.Meaning == Unknown {
		e.Meaning, changed = 0, true
	}
	// A release that has since added a field still speaks for the conversion that it has kept.
	if e.Meaning != Same && own.codec.Continues(e.Schema) && !r.skips(e, own, values.Alike) {
		if m := meaningOf(own, r.before(e)); m > e.Meaning {
			e.Meaning, changed = m, true
		}
	}
	return e, changed
}

const keepConvert = "keep that Convert, or if it changes no meaning, first deploy it with actor.SameMeaning"

// misreadings is what the recorded facts show of a schema's values. No read could notice those, so they refuse even a recorded schema.
func (r Record) misreadings(recorded, own Entry) []values.Misfit {
	misfits := own.codec.CompareUnmarked(recorded.Schema, recorded.Unmarked)
	if recorded.Meaning == Unstated && r.skips(recorded, own, values.Alike) {
		misfits = append(misfits, values.Misfit{Refused: true, Why: "has an actor.Convert that may have given stored fields another meaning, and this release would read the values from before and after it alike: " + keepConvert})
	} else if recorded.Meaning == Unknown && r.skips(recorded, own, values.Alike) && !r.follows(own, recorded) && !own.codec.Precedes(recorded.Schema) {
		misfits = append(misfits, values.Misfit{Refused: true, Why: "has an actor.Convert that may have given stored fields another meaning, and the backup does not say whether its cluster had deleted that: " +
			"restore under a release that has the Convert, and if it changes no meaning, actor.SameMeaning"})
	}
	return slices.Concat(misfits, r.refoldings(recorded, own), otherReadings(recorded, own), r.lostHidden(recorded, own))
}

// refoldings refuses a release that would begin to convert the values from before a recorded entry's fold.
// That holds for a recorded release too, which cluster version 11 may have admitted without asking what it meant.
func (r Record) refoldings(recorded, own Entry) []values.Misfit {
	if len(values.IDs(recorded.Schema)) < 2 {
		return nil
	}
	same, isRecorded := recorded.Meaning == Same, slices.ContainsFunc(r.Schemas, own.equals)
	for _, earlier := range r.before(recorded) {
		from, to, refolds := own.codec.Refolds(earlier.Schema, recorded.Schema, same)
		if refolds && !(isRecorded && same && values.SameMeaning(from, to)) { // which is a rollback between two that have declared it
			return []values.Misfit{{Refused: true, Why: "has an actor.Convert that this release would begin to apply to the values from before a field that it folds in: " + values.AskRefold(from, to)}}
		}
	}
	return nil
}

// meaningMisfits adds to [Record.misreadings] those that refuse only a new schema.
func (r Record) meaningMisfits(recorded, own Entry) []values.Misfit {
	misfits := r.misreadings(recorded, own)
	if slices.ContainsFunc(r.Schemas, own.equals) {
		return misfits
	}
	if recorded.Meaning != Same && r.skips(recorded, own, values.Readable) {
		misfits = append(misfits, values.Misfit{Refused: true, Why: "has an actor.Convert that takes the values of an earlier schema, and this release would read those unconverted: " + keepConvert})
	}
	if overlap, from, to := own.codec.Converts(recorded.Schema); overlap == values.Alike && !values.SameMeaning(from, to) {
		misfits = append(misfits, values.Misfit{Refused: true, Why: "has just the stored fields that an actor.Convert of this release leaves, so the two could be taken for each other: " + values.AskMeaning(from, to)})
	}
	return misfits
}

// skips reports whether a release's entry lacks a conversion of a recorded one, which has that overlap with an earlier schema.
func (r Record) skips(recorded, own Entry, overlap values.Overlap) bool {
	return len(values.IDs(recorded.Schema)) > 1 && slices.ContainsFunc(r.before(recorded), func(earlier Entry) bool {
		return values.Skipped(earlier.Schema, recorded.Schema, own.codec) == overlap
	})
}
