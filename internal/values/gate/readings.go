package gate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
)

// A worker's type says more than its stored schema: a field that a value lacks is read as its default, and a list may
// be read as a set. If a release changed that, values would change with no turn, and no read could notice. So the first
// reading of each path is recorded beside the schema of those values, and holds until that is retired.

// ReadingsVersion is the cluster version from which a cluster's record has [Entry.Readings] and [Entry.Hidden].
const ReadingsVersion = 14

// readingsOf is [app.Place.Readings] for a recorded entry of the same place.
func (e Entry) readingsOf(recorded Entry) map[string]string {
	if e.readings == nil || recorded.ReadOnly {
		return nil
	}
	return e.readings(recorded.Schema)
}

// withReadings adds those that a recorded entry lacks.
func withReadings(recorded, own Entry) (_ Entry, changed bool) {
	all := own.readingsOf(recorded)
	if len(all) == 0 {
		return recorded, false
	}
	maps.Copy(all, recorded.Readings)
	changed, recorded.Readings = len(all) > len(recorded.Readings), all
	return recorded, changed
}

// otherReadings lists the paths that a release reads otherwise than is recorded. A migration may read a set as a
// list, which drops nothing: that is the way out for a value with repeats, which no set can load.
func otherReadings(recorded, own Entry) (misfits []values.Misfit) {
	now := own.readingsOf(recorded)
	for _, path := range slices.Sorted(maps.Keys(now)) {
		migratesList := own.ReadOnly && now[path] == app.ReadAsList
		if was, known := recorded.Readings[path]; known && was != now[path] && !migratesList {
			misfits = append(misfits, values.Misfit{Path: path, Refused: true, Why: fmt.Sprintf(
				"has been read as %s, and this release would read it as %s: keep it as it was, or convert", was, now[path],
			)})
		}
	}
	return misfits
}

// withoutReadings is the release as a cluster records it before [ReadingsVersion].
func (r Release) withoutReadings() Release {
	r = slices.Clone(r)
	for i := range r {
		r[i].readings, r[i].hidden = nil, nil
	}
	return r
}
