package directory

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// crampMemory is how long a disk counts as nearly full after it was last seen so. A copy
// that does not fit is thrown away, and until the next try the disk may seem to have room.
const crampMemory = 5 * time.Minute

// cramps has the members whose disks have lately been nearly full. A new leader
// of the directory starts without, which costs one more try of such a copy.
type cramps map[ident.Node]cramp

type cramp struct {
	seen   time.Time // last, with half of its reserve gone
	behind time.Time // since when it has been both cramped and behind, or zero
}

// observe notes who is cramped now, and returns what [placement.Outlook] wants to know.
func (c *cramps) observe(t *placement.Table, view *membership.View, grace time.Duration) (cramped, stuck map[ident.Node]bool) {
	if len(*c) == 0 && !view.AnyShort() {
		return nil, nil
	}
	now, next := time.Now(), make(cramps)
	cramped, stuck = make(map[ident.Node]bool), make(map[ident.Node]bool)
	for _, row := range t.Members {
		m, _ := view.Member(row.ID)
		was := (*c)[row.ID]
		if m.Room >= ident.RoomSpent {
			was.seen = now
		} else if now.Sub(was.seen) >= crampMemory {
			continue
		}
		switch {
		case !m.Willing || !m.Behind:
			was.behind = time.Time{}
		case was.behind.IsZero():
			was.behind = now
		case now.Sub(was.behind) >= grace:
			stuck[row.ID] = true
		}
		next[row.ID], cramped[row.ID] = was, true
	}
	*c = next
	return cramped, stuck
}
