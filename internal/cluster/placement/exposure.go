package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Exposure tells what the loss of one machine or zone would stop. It is for clusters that are
// meant to survive that: those with several of them, and more than one replica.
type Exposure struct {
	table  *Table
	active map[string]int // living members that take replicas, by machine
	zoned  *layout        // nil if there is only one zone
	safer  map[int]bool   // by size of group, whether the planner would find one that no zone can stop
}

// Exposure surveys the roster.
func (t *Table) Exposure(alive func(ident.Node) bool) Exposure {
	e := Exposure{table: t, active: make(map[string]int), safer: make(map[int]bool)}
	for _, m := range t.Members {
		if m.State == Active && alive(m.ID) {
			e.active[m.Machine]++
		}
	}
	if len(t.domains((*Member).zone)) > 1 {
		e.zoned = newLayout(t, alive)
	}
	return e
}

// Misplaced reports whether a group would lose its majority with one machine or zone, now or after its
// move, although it could be placed so that it would not. The planner will mend that.
func (e Exposure) Misplaced(s *Shard) bool { return e.onOneMachine(s) || e.inOneZone(s) }

func (e Exposure) inOneZone(s *Shard) bool {
	l, size := e.zoned, len(s.Goal())
	if l == nil || size < 3 || size > len(l.eligible) || !l.zoneStops(l.lookup(s.Replicas)) && !l.zoneStops(l.lookup(s.Target)) {
		return false
	}
	if _, known := e.safer[size]; !known {
		e.safer[size] = !l.straddles() && !l.zoneStops(l.freshSet(size))
	}
	return e.safer[size]
}

// zoneStops reports whether a zone that may be lost has half of the set, or more. Of two, only the smaller may.
func (l *layout) zoneStops(set []*site) bool {
	return slices.ContainsFunc(set, func(a *site) bool {
		mayBeLost := l.zones > 2 || l.zones == 2 && a.zone != l.larger
		return mayBeLost && 2*count(set, func(b *site) bool { return b.zone == a.zone }) >= len(set)
	})
}

// straddles reports whether there are several machines, and one is said to be in two zones.
// Machines come first, so the planner may then never reach a layout that is safe for zones.
func (l *layout) straddles() bool {
	zones, found := make(map[int]int), false
	for _, s := range l.eligible {
		zone, seen := zones[s.machine]
		zones[s.machine], found = s.zone, found || seen && zone != s.zone
	}
	return found && len(zones) > 1
}

func (e Exposure) onOneMachine(s *Shard) bool {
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
// Of two it names none: one always has, and "status --check", which fails on a name, could then never pass.
func (e Exposure) Machine() string { return e.indispensable((*Member).machine, 3) }

// Zone is like Machine, but also names one of two.
func (e Exposure) Zone() string { return e.indispensable((*Member).zone, 2) }

func (e Exposure) indispensable(domain func(*Member) string, fewest int) string {
	t := e.table
	sizes := t.domains(domain)
	if len(sizes) < fewest || t.Replicas == 1 {
		return ""
	}
	largest := slices.MaxFunc(slices.Sorted(maps.Keys(sizes)), func(a, b string) int { return sizes[a] - sizes[b] })
	if 2*sizes[largest] < len(t.Members) {
		return ""
	}
	return cmp.Or(largest, "(unnamed)")
}
