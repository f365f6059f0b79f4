package placement

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// Exposure tells what the loss of one machine or zone would stop. It is for clusters that are
// meant to survive that: those with three or more of them, and more than one replica.
type Exposure struct {
	table  *Table
	active map[string]int // living members that take replicas, by machine
}

// Exposure surveys the roster.
func (t *Table) Exposure(alive func(ident.Node) bool) Exposure {
	e := Exposure{t, make(map[string]int)}
	for _, m := range t.Members {
		if m.State == Active && alive(m.ID) {
			e.active[m.Machine]++
		}
	}
	return e
}

// Misplaced reports whether a group would lose its majority with one machine, now or after its
// move, although it could be placed so that it would not. The planner will mend that.
func (e Exposure) Misplaced(s *Shard) bool {
	t := e.table
	if !t.hasPivot(s.Replicas, (*Member).machine) && !t.hasPivot(s.Target, (*Member).machine) {
		return false
	}
	size, places := len(s.Goal()), 0
	for _, n := range e.active {
		places += min(n, (size-1)/2)
	}
	return places >= size
}

// hasPivot reports whether one machine or zone has half of the nodes, or more.
func (t *Table) hasPivot(nodes []ident.Node, domain func(*Member) string) bool {
	return slices.ContainsFunc(nodes, func(a ident.Node) bool {
		name := domain(t.Member(a))
		return 2*count(nodes, func(b ident.Node) bool { return domain(t.Member(b)) == name }) >= len(nodes)
	})
}

// Machine names a machine that has too many of the nodes for the others to carry on without it, if there is one.
func (e Exposure) Machine() string { return e.indispensable((*Member).machine) }

// Zone is like Machine.
func (e Exposure) Zone() string { return e.indispensable((*Member).zone) }

func (e Exposure) indispensable(domain func(*Member) string) string {
	t := e.table
	sizes := t.domains(domain)
	if len(sizes) < 3 || t.Replicas == 1 {
		return ""
	}
	for name, size := range sizes {
		if 2*size >= len(t.Members) { // of three, only one can
			return name
		}
	}
	return ""
}
