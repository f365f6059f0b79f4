package directory

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// lowDiskMemory is how long a disk counts as nearly full after it was last seen so. A copy
// that does not fit is thrown away, and until the next try the disk may seem to have room.
const lowDiskMemory = 5 * time.Minute

// lowDisks has the members whose disks have lately been nearly full. A new leader
// of the directory starts without, which costs one more try of such a copy.
type lowDisks map[ident.Node]lowDisk

type lowDisk struct {
	seen   time.Time // last, with half of its reserve gone
	behind time.Time // since when it has been both nearly full and behind, or zero
}

// observe notes whose disk is nearly full now, and returns what [placement.Outlook] wants to know.
func (l *lowDisks) observe(t *placement.Table, view *membership.View, grace time.Duration) (low, stuck map[ident.Node]bool) {
	if len(*l) == 0 && !view.AnyShort() {
		return nil, nil
	}
	now, next := time.Now(), make(lowDisks)
	low, stuck = make(map[ident.Node]bool), make(map[ident.Node]bool)
	for _, row := range t.Members {
		m, _ := view.Member(row.ID)
		was := (*l)[row.ID]
		if m.Room >= ident.RoomSpent {
			was.seen = now
		} else if now.Sub(was.seen) >= lowDiskMemory {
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
		next[row.ID], low[row.ID] = was, true
	}
	*l = next
	return low, stuck
}
