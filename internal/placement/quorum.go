package placement

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// A node holds the lease while it is in touch with a quorum of the roster. Two sides of a cut may
// have different versions of the roster, so any two quorums must have a member in common even then:
//
//   - The roster changes by one member at a time, and the next change waits until a quorum has
//     saved this one ([Settings.Changing]). So only two rosters can have a quorum that goes by them,
//     and their majorities overlap.
//   - A replacement is two changes in one, so the new disk counts only afterwards ([Table.Provisional]).
//   - Exactly half is a quorum only if it is one particular half ([Table.Tiebreakers]). That need not
//     overlap the majority of the roster before, so it too counts only afterwards. Nor that of the
//     roster after; but it keeps most of the directory, and so learns of any change that commits.

// Quorum reports whether the members for which ok holds would have the lease.
func (t *Table) Quorum(ok func(ident.Node) bool) bool {
	provisional := t.Provisional()
	if 2*count(t.Members, func(m Member) bool { return m.ID != provisional && ok(m.ID) }) > len(t.Members) {
		return true
	}
	half := t.Tiebreakers()
	return len(half) > 0 && count(half, ok) == len(half)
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

// Tiebreakers are the half of the roster that is a quorum by itself, if there is one. If one of three
// or more machines, or failing that zones, has exactly half of the members, they are all the others.
// Placement gives those the majority of every group, so they can carry on when it is lost.
func (t *Table) Tiebreakers() []ident.Node {
	provisional := t.Provisional()
	if t.Changing != provisional {
		return nil
	}
	for _, domain := range []func(*Member) string{(*Member).machine, (*Member).zone} {
		sizes := t.domains(domain)
		for name, size := range sizes { // of three, only one can have half
			if len(sizes) < 3 || 2*size != len(t.Members) {
				continue
			}
			outside := func(n ident.Node) bool { return t.Seated(n) && domain(t.Member(n)) != name }
			goal := Shard{Replicas: t.Directory.Goal()}
			if !t.Directory.Quorate(outside) || !goal.Quorate(outside) || provisional != 0 && outside(provisional) {
				return nil
			}
			var half []ident.Node
			for _, m := range t.Members {
				if outside(m.ID) {
					half = append(half, m.ID)
				}
			}
			return half
		}
	}
	return nil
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
