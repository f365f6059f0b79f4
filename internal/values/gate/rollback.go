package gate

import (
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/values"
)

// obstacles are the [Release.misfits] for which a value may wait.
func (r Release) obstacles(written Entry) (*Entry, []values.Misfit) {
	own, misfits := r.misfits(written)
	if own == nil {
		return nil, misfits
	}
	return own, slices.DeleteFunc(misfits, own.codec.Carries)
}

// Rollback lists what would stop a return from a release to the one before: for each place at which its
// schema is new, what the latest recorded one could not read. The problems name that one.
func (r Record) Rollback(release Release) (problems []Problem) {
	for _, own := range r.Lacks(release) {
		if own.ReadOnly {
			continue
		}
		before, found := r.lastWritten(own.Place)
		if !found {
			continue
		}
		for _, detail := range rollbackDetails(own, before) {
			problems = append(problems, Problem{Schema: before.Name(), Build: before.Build, Detail: detail})
		}
	}
	return problems
}

// lastWritten finds the latest schema of a place. For a version of a state that is new, it finds that of an earlier one.
func (r Record) lastWritten(p Place) (last Entry, found bool) {
	actorType, isState := p.stateOf()
	for _, e := range r.Schemas {
		of, ok := e.Place.stateOf()
		if !e.ReadOnly && (e.Place == p || isState && ok && of == actorType && last.Place != p) {
			last, found = e, true
		}
	}
	return last, found
}

func rollbackDetails(own, before Entry) (details []string) {
	if own.Place != before.Place {
		return []string{"it cannot read a state that has been migrated"}
	}
	_, isState := own.Place.stateOf()
	misfits, _ := values.Compare(own.Schema, before.Schema) // a release has made both
	for _, m := range misfits {
		name := strings.TrimPrefix(m.Path, ".")
		switch {
		case m.Marked:
		case m.Unknown && isState && !strings.ContainsAny(name, ".[{"):
			details = append(details, "it cannot read a state in which \""+name+"\" is set; if the field "+
				"may stay as it is through that build's turns, tag it `store:\",carry\"`")
		case m.Unknown:
			details = append(details, "it cannot read a value in which \""+name+"\" is set, and only a state's own "+
				"fields can be carried; deploy the field first, and set it in a later build")
		case name == "":
			details = append(details, "it may not read these values, which have been converted or retyped")
		default:
			details = append(details, "it may not read \""+name+"\", which has changed")
		}
	}
	return details
}
