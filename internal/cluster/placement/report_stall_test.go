package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A swap cannot be undone, and any newcomer may wait for room for ever. So each step of a move
// from one safe set to another must itself be able to lose a machine, or a zone.
func TestAMoveThatStallsAnywhereKeepsItsMajority(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		members, machines, zones := nodes(7+r.IntN(8), 1), 3+r.IntN(8), 1+r.IntN(4)
		for i := range members {
			members[i].Machine, members[i].Zone = node(1+i%machines).Machine, fmt.Sprint("z", i%machines%zones)
		}
		size := 3 + 2*r.IntN(2)
		w := newWorld(t, members, Charter{Shards: 1, Replicas: size})
		p := newPlanner(w.table, Outlook{})
		safeSet := func() []ident.Node {
			for range 50 {
				r.Shuffle(len(p.eligible), func(i, j int) { p.eligible[i], p.eligible[j] = p.eligible[j], p.eligible[i] })
				if p.risk(p.eligible[:size]) < riskZoneMajority {
					return ids(p.eligible[:size])
				}
			}
			return nil
		}
		row := &Shard{Replicas: safeSet(), Target: safeSet()}
		if row.Replicas == nil || row.Target == nil {
			continue
		}
		w.lowDisk = make(map[ident.Node]bool)
		for _, n := range row.Target {
			w.lowDisk[n] = true
		}
		g := &steered{Report: Report{Voters: row.Replicas}}
		for _, i := range r.Perm(size) {
			for w.lowDisk[row.Target[i]] = false; g.step(w, row); {
				voters := p.lookup(slices.DeleteFunc(slices.Clone(g.Voters), func(n ident.Node) bool { return n == g.outgoing }))
				for _, v := range voters {
					machine := count(voters, func(o *site) bool { return o.machine == v.machine })
					zone := count(voters, func(o *site) bool { return o.zone == v.zone })
					if 2*machine >= len(voters) || 2*zone >= len(voters) && (p.zones > 2 || p.zones == 2 && v.zone != p.larger) {
						t.Fatalf("seed %d: between %v and %v, the voters %v need the machine or zone of %v", seed, row.Replicas, row.Target, ids(voters), v.ID)
					}
				}
			}
		}
		if len(g.Voters) != size || !containsAll(g.Voters, row.Target) {
			t.Fatalf("seed %d: the move to %v ends on %v", seed, row.Target, g.Voters)
		}
	}
}
