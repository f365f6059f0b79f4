package pairs

import (
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/test/pairs/play"
)

// openBug is one that test/bugs/open.txt lists. Its faults are counted under its name, and fail only its own test.
type openBug struct {
	name    string
	fault   string
	seeds   []uint64 // that show it, among those that CI plays
	matches func(p Pair, example string) bool
}

var openBugs = []openBug{
	{"wire_struct_hides_a_retype", play.SilentLoss, []uint64{259}, func(p Pair, _ string) bool {
		return p.has(hidden) && p.edited("pointer", "retype", "quote")
	}},
	{"zero_struct_is_refused", play.FalseRefusal, nil, func(p Pair, example string) bool {
		return p.has(aliased, derived, clocked, hidden) && strings.Contains(example, "has no field for the stored") &&
			(strings.Contains(example, "read back from its own JSON") || p.edited("omit", "drop"))
	}},
}

// openBugOf names the bug that a fault looks like, or returns "". A likeness could hide a new bug, so in CI the seed must be listed too.
func openBugOf(p Pair, fault, example string) string {
	for _, b := range openBugs {
		if b.fault == fault && b.matches(p, example) && (p.Seed >= inCI || slices.Contains(b.seeds, p.Seed)) {
			return b.name
		}
	}
	return ""
}

func (p Pair) has(forms ...form) bool {
	return slices.ContainsFunc(append(p.old.structs(), p.new.structs()...), func(t *typ) bool { return slices.Contains(forms, t.form) })
}

func (p Pair) edited(edits ...string) bool {
	return slices.ContainsFunc(p.Edits, func(e string) bool { return slices.Contains(edits, e) })
}
