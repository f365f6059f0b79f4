package membership

import (
	"maps"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A node that wakes from a pause refutes its death with the profile that it had before,
// and only then finds that it was away and says that it is behind. Taken at its word, it
// would have caught up for a moment. So its peers assume the worse, until that can have arrived.

// returnTime is for how long they do.
const returnTime = 2 * time.Second

// returns has the seats that are missing from the view, at [never], and those that have just come back.
type returns map[ident.Node]instant

// recent reports whether any node has just come back, so that the view will change by itself.
func (r returns) recent() bool {
	for _, at := range r {
		if at != never {
			return true
		}
	}
	return false
}

// mark calls those members behind that have just come back.
func (r returns) mark(members []Member, now instant) {
	for i, m := range members {
		at, ok := r[m.ID]
		if ok && at == never {
			at, r[m.ID] = now, now
		}
		if ok && now.since(at) < returnTime {
			members[i].Behind = true
		} else {
			delete(r, m.ID)
		}
	}
}

// miss notes who has left the view, and forgets those who have no seat to come back to.
func (r returns) miss(old, current *View, seats map[ident.Node]int) {
	for _, m := range old.members {
		if !current.Alive(m.ID) {
			r[m.ID] = never
		}
	}
	maps.DeleteFunc(r, func(id ident.Node, _ instant) bool {
		_, seated := seats[id]
		return !seated
	})
}
