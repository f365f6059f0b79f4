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

// Rollback lists what would stop a return from a release to the one that is running. The order of the record does not
// say which that is, since a rollback records nothing. So without [Record.Running] it may be any, and each new schema
// is compared with all. A problem names the latest schema that has it.
func (r Record) Rollback(release Release) (problems []Problem) {
	compared := []Entry(release)
	if r.Running == nil {
		compared = r.Lacks(release)
	}
	for _, own := range compared {
		var said []string
		for _, before := range slices.Backward(r.Schemas) {
			if !release.takesOver(own, before) || r.Running != nil && !slices.Contains(r.Running, before.Name()) {
				continue
			}
			for _, detail := range rollbackDetails(own, before) {
				if !slices.Contains(said, detail) {
					said = append(said, detail)
					problems = append(problems, Problem{Schema: before.Name(), Build: before.Build, Detail: detail})
				}
			}
		}
	}
	return problems
}

// takesOver reports whether the release rewrites a recorded schema's values in one of its own.
func (r Release) takesOver(own, before Entry) bool {
	reader, reads := r.At(before.Place)
	if reads && reader.ReadOnly {
		reader, _ = r.state(before.Place)
	}
	return reads && !before.ReadOnly && reader.equals(own)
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
