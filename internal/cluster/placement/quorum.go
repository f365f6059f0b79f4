package placement

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A node holds the lease while it is in touch with a quorum: more than half of the roster. Two sides of a cut may
// have different versions of the roster, so any two quorums must have a member in common even then:
//
//   - The roster changes by one member at a time, and the next change waits until a quorum has
//     saved this one ([Settings.Changing]). So only two rosters can have a quorum that goes by them,
//     and their majorities overlap.
//   - A node counts no member towards its quorum that goes by a later roster than its own.
//   - A replacement is two changes in one, so the new disk counts only afterwards ([Table.Provisional]).

// Quorum reports whether the members for which ok holds would have the lease.
func (t *Table) Quorum(ok func(ident.Node) bool) bool {
	provisional := t.Provisional()
	return 2*count(t.Members, func(m Member) bool { return m.ID != provisional && ok(m.ID) }) > len(t.Members)
}

// Provisional is the member that has replaced a disk of which a quorum may not know yet, or zero.
func (t *Table) Provisional() ident.Node {
	if !t.Seated(t.Changing) {
		return 0
	}
	m := t.Member(t.Changing)
	if !slices.ContainsFunc(t.Retired, func(old Member) bool { return old.Name == m.Name && old.Stamp == m.Admitted }) {
		return 0
	}
	return m.ID
}

func (m *Member) machine() string { return m.Machine }
func (m *Member) zone() string    { return m.Zone }

// domains counts the members on each machine, or in each zone.
func (t *Table) domains(domain func(*Member) string) map[string]int {
	sizes := make(map[string]int)
	for i := range t.Members {
		sizes[domain(&t.Members[i])]++
	}
	return sizes
}
