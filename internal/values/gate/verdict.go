package gate

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/values"
)

// Problem is something that a release could not read, of the values that have a recorded schema.
type Problem struct {
	Schema string `json:"schema"` // its [Entry.Name]
	Build  string `json:"build,omitempty"`
	Detail string `json:"detail"` // the field, what has become of it, and the remedy
	// ofClients says that it is of JSON, which no conversion can mend.
	ofClients bool
}

func (p Problem) String() string {
	if p.Build == "" {
		return fmt.Sprintf("%s: %s", p.Schema, p.Detail)
	}
	return fmt.Sprintf("%s, of build %s: %s", p.Schema, p.Build, p.Detail)
}

// Verdict is the gate's word on a release.
type Verdict struct {
	Refusals []Problem `json:"refusals"`
	// Warnings are of values that may wait, although the release is admitted.
	Warnings []Problem `json:"warnings"`
}

// ErrRefused is the error of a release that is not admitted.
var ErrRefused = errors.New("this release is refused, since it could not read what earlier ones may have stored")

// Err is nil if the release is admitted. It names the command that retires a schema, if there is one.
func (v Verdict) Err(forget string) error {
	if len(v.Refusals) == 0 {
		return nil
	}
	var text strings.Builder
	for _, p := range v.Refusals {
		fmt.Fprintf(&text, "\n  %v", p)
	}
	if first := v.Refusals[0]; !first.ofClients {
		text.WriteString("\nTo convert, keep the old type, and give it to actor.Migrate for a state or to actor.Convert for all else")
		if forget != "" {
			fmt.Fprintf(&text, ". If no value has a schema any longer, `%s %s` retires it", forget, first.Schema)
		}
	}
	if i := slices.IndexFunc(v.Refusals, func(p Problem) bool { return p.ofClients }); i >= 0 {
		text.WriteString("\nClients get JSON, which no conversion changes. Give the changed message a new name, or if no client sends it, mark it actor.Internal")
		if forget != "" {
			fmt.Fprintf(&text, ". If no node or client has that form any longer, and no id of its time will be sent again, `%s %s` retires it", forget, v.Refusals[i].Schema)
		}
	}
	return fmt.Errorf("%w:%s", ErrRefused, text.String())
}

// Judge gives a cluster's verdict, in which a recorded schema gets only warnings.
func (r Record) Judge(release Release) Verdict {
	return r.judge(release, func(own Entry) bool { return r.knows(release, own) })
}

// JudgeAsNew takes no schema for a rollback's. A field that is added and later removed
// leaves a type as it once was, and only the order of the commits tells that from going back.
func (r Record) JudgeAsNew(release Release) Verdict {
	return r.judge(release, func(Entry) bool { return false })
}

func (r Record) judge(release Release, known func(Entry) bool) Verdict {
	v := Verdict{[]Problem{}, []Problem{}}
	for _, recorded := range r.Schemas {
		if recorded.ReadOnly {
			continue
		}
		own, misfits := release.misfits(recorded)
		if own != nil && own.Place == recorded.Place {
			misfits = slices.Concat(misfits, r.leafMisfits(recorded, *own), r.meaningMisfits(recorded, *own), r.discards(recorded, *own))
			if own.Place.isShown() && !own.ReadOnly {
				misfits = append(misfits, own.codec.Unshowable(recorded.Schema)...)
			}
		}
		if !r.Swept && own != nil && !known(*own) && !slices.Contains(values.IDs(own.Schema), values.ID(recorded.Schema)) &&
			!slices.ContainsFunc(misfits, func(m values.Misfit) bool { return m.Refused }) {
			misfits = append(misfits, unswept)
		}
		for _, m := range misfits {
			if m.Marked && own.codec.Carries(m) && known(*own) { // a new release must still say that it drops the field
				continue
			}
			list, p := &v.Warnings, Problem{Schema: recorded.Name(), Build: recorded.Build, Detail: m.Error()}
			if m.Refused && !known(*own) {
				list = &v.Refusals
			}
			if !slices.ContainsFunc(*list, func(q Problem) bool { return q.Schema == p.Schema && q.Detail == p.Detail }) {
				*list = append(*list, p)
			}
		}
	}
	v.Refusals = append(v.Refusals, r.clientProblems(release)...)
	return v
}

// discards is for a name that a release stores after another has dropped it. That one discards whatever has the name,
// whoever wrote it, and may run again at any time: in a rollback, or on the old nodes of a deploy. No read could notice.
func (r Record) discards(recorded, own Entry) (misfits []values.Misfit) {
	if own.ReadOnly {
		return nil
	}
	for _, path := range values.Discards(own.Schema, recorded.Schema) {
		misfits = append(misfits, values.Misfit{Path: path, Refused: true, Why: "is dropped by that build, " +
			"which would erase what this release stores there: give it a name that was never dropped"})
	}
	if r.follows(recorded, own) {
		for _, path := range values.Discards(recorded.Schema, own.Schema) {
			misfits = append(misfits, values.Misfit{Path: path, Why: "is dropped by this release, " +
				"which erases what that later build has stored there"})
		}
	}
	return misfits
}

// leafMisfits is what only the types of leaves show, of a recorded schema and the release's own at that place.
func (r Record) leafMisfits(recorded, own Entry) []values.Misfit {
	ever := r.leavesEver(own.Place)
	if recorded.ReadOnly || ever == nil {
		return nil
	}
	return own.codec.CompareLeaves(recorded.Schema, recorded.Leaves, ever)
}

// leavesEver has the types that have written any schema of a place.
func (r Record) leavesEver(p Place) (ever values.LeafTypes) {
	for _, e := range r.at(p) {
		ever = ever.With(e.Leaves)
	}
	return ever
}

// An old value has no schema, so the table cannot say what a changed type would make of it.
var unswept = values.Misfit{Refused: true, Why: "has changed while values from before cluster version 11 are left: " +
	"deploy this once `keelhaul status` no longer shows the sweep, or convert from the type as it was"}

// misfits compares a schema that values may have with the one that would read them, or would have to. That is nil if the release has no such place.
func (r Release) misfits(written Entry) (own *Entry, _ []values.Misfit) {
	if e, ok := r.At(written.Place); ok {
		misfits, err := values.Compare(written.Schema, e.Schema)
		if err != nil {
			misfits = []values.Misfit{{Why: "cannot be compared: " + err.Error(), Refused: true}}
		}
		return &e, misfits
	} else if e, ok := r.state(written.Place); ok {
		return &e, []values.Misfit{{Why: "is a later version of the state than this release has: keep every actor.Migrate", Refused: true}}
	}
	// To retire a message, a collection or a whole type is plainly meant, and has no declaration.
	return nil, []values.Misfit{{Why: "is not in this release, and whatever is stored there waits"}}
}
