package gate

import (
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/values"
)

// A worker's model may be stored as a dictionary, since a serializer writes it. Its releases then have one schema
// whatever their fields. So each list of those is recorded too, and judged as a schema is: a new one must keep all the
// recorded fields, and a recorded one is a rollback's, whose worker refuses a value that it would lose a part of.

// withHidden adds a release's list to the entry of its schema.
func withHidden(recorded, own Entry) (_ Entry, changed bool) {
	if own.hidden == nil || !recorded.equals(own) || recorded.hasHidden(own.hidden) {
		return recorded, false
	}
	recorded.Hidden = append(slices.Clip(recorded.Hidden), own.hidden)
	return recorded, true
}

func (e Entry) hasHidden(paths []string) bool {
	return slices.ContainsFunc(e.Hidden, func(had []string) bool { return slices.Equal(had, paths) })
}

// lostHidden lists the recorded fields that a new release lacks.
func (r Record) lostHidden(recorded, own Entry) (misfits []values.Misfit) {
	if own.hidden == nil || slices.ContainsFunc(r.at(own.Place), func(e Entry) bool { return e.equals(own) && e.hasHidden(own.hidden) }) {
		return nil
	}
	isDropped := func(path string) bool { return strings.HasSuffix(path, ".") }
	for _, path := range slices.Concat(recorded.Hidden...) {
		if !isDropped(path) && !slices.ContainsFunc(own.hidden, func(kept string) bool {
			return kept == path || isDropped(kept) && strings.HasPrefix(strings.ReplaceAll(path, "[]", "."), strings.ReplaceAll(kept, "[]", "."))
		}) {
			misfits = append(misfits, values.Misfit{Path: path, Refused: true, Why: "is not in this release: keep it, or convert"})
		}
	}
	return misfits
}
