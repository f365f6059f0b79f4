package disk

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// depthOf is the most tables of level 0 that lie over one key, which is what Pebble compacts by. Its count
// of sublevels can be far higher: tables that each overlap only the one before make stairs, which are no debt.
func depthOf(level tables) (depth int) {
	slices.SortFunc(level, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var over []Span
	for _, t := range level {
		over = append(slices.DeleteFunc(over, func(s Span) bool { return !s.Contains(t.Smallest.UserKey) }), spanOf(t))
		depth = max(depth, len(over))
	}
	return depth
}
