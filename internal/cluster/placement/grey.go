package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A grey node is alive, but its machine serves it far worse than the other nodes' machines serve them. It loses
// all its shards within seconds, as a dead one would, and that includes those for which it stands in.
//
// To act so soon is safe only on evidence that load cannot produce, or a busy cluster would pass its shards round.
// So queues, idle time and rates of turns do not count here. Two things do, and each is held against the median node:
//
//   - Its threads wait long for each moment that they run, and yet it gets no more processor time than others.
//     One that is throttled for being the busiest waits as long, but gets more.
//   - Its syncs are slow. The replicas of a shard sync the same entries, whichever hosts it.

const (
	// GlanceEvery is how often [HostBalancer.Glance] must be called.
	GlanceEvery = time.Second

	// A pause spoils one glance. A disk gets longer, since a flush can hold it up for a moment.
	starvedGlances, slowDiskGlances = 2, 3

	// A node is grey if it is worse by these factors, and bad enough to do harm.
	greySlowdown, greySyncs = 3, 10
	greyWaiting, greySync   = 0.5, 100 * time.Millisecond

	// A shard may be evacuated freeEvacuations times in a row. Then it rests between them, for twice
	// as long each time, in case it is what makes its hosts grey after all.
	freeEvacuations = 3
	firstRest       = int(30 * time.Second / SampleEvery)
)

// evacuations is how often a shard has left a grey host, with no more than [relapseWithin] between any two.
type evacuations struct{ count, last int }

func (e evacuations) resting(now int) bool {
	return e.count >= freeEvacuations && now-e.last < firstRest<<min(e.count-freeEvacuations, 2*maxRelapses)
}

// glances are the latest reports of the nodes that are willing and answered, oldest first.
type glances []glance

type glance struct {
	of     healths
	median Health
}

func glanceOf(of healths) glance {
	median := func(figure func(Health) float64) float64 {
		var known []float64
		for _, h := range of {
			if f := figure(h); f > 0 {
				known = append(known, f)
			}
		}
		if slices.Sort(known); known == nil {
			return 0
		}
		return known[(len(known)-1)/2]
	}
	running := median(func(h Health) float64 { return h.Running })
	return glance{of, Health{
		Running: running, Waiting: running * (median(Health.slowdown) - 1),
		Sync: time.Duration(median(func(h Health) float64 { return float64(h.Sync) })),
	}}
}

func (gs glances) grey(n ident.Node) bool { return gs.starved(n) || gs.slowDisk(n) }

func (gs glances) starved(n ident.Node) bool {
	return len(gs) >= starvedGlances && !slices.ContainsFunc(gs[len(gs)-starvedGlances:], func(g glance) bool {
		return g.of[n].Waiting < greyWaiting || !g.of[n].starvedBeside(g.median, greySlowdown)
	})
}

// slowDisk allows for one glance in which no sync has ended.
func (gs glances) slowDisk(n ident.Node) bool {
	slow := 0
	for _, g := range gs {
		switch h, reported := g.of[n]; {
		case h.Sync >= max(greySync, greySyncs*g.median.Sync):
			slow++
		case h.Sync > 0 || !reported:
			return false
		}
	}
	return len(gs) == slowDiskGlances && slow >= slowDiskGlances-1
}

// sound reports whether a node is in the latest glance, and far from grey in all.
func (gs glances) sound(n ident.Node) bool {
	_, reported := gs[len(gs)-1].of[n]
	return reported && !slices.ContainsFunc(gs, func(g glance) bool {
		h := g.of[n]
		return h.Waiting >= greyWaiting && h.starvedBeside(g.median, wide.slowness) || h.Sync >= max(greySync, 2*g.median.Sync)
	})
}

// Glance takes the nodes' health over the last [GlanceEvery], and returns what takes the shards off those that are grey.
func (b *HostBalancer) Glance(t *Table, of map[ident.Node]Health) StandIns {
	b.glances = append(b.glances[max(0, len(b.glances)+1-slowDiskGlances):], glanceOf(of))
	b.decisions = make(decisions)
	if len(b.samples) == 0 || !slices.ContainsFunc(t.Members, func(m Member) bool { return b.glances.grey(m.ID) }) {
		return nil
	}
	h, changes := b.survey(t), make(StandIns)
	for i := range t.Shards {
		s := &t.Shards[i]
		if from := Host(s, func(n ident.Node) bool { _, there := of[n]; return there }); b.glances.grey(from) {
			b.evacuate(s, from, RuleGrey, of, h, changes, func(to ident.Node) bool {
				return b.glances.sound(to) && (of[from].Overloaded || !of[to].Overloaded)
			})
		}
	}
	return changes
}

// evacuate moves a shard from its host to the least busy replica that can take it, which may be its first.
func (b *HostBalancer) evacuate(s *Shard, from ident.Node, rule Rule, of healths, h hosting, changes StandIns, takes func(ident.Node) bool) {
	takers := slices.DeleteFunc(slices.Clone(s.Replicas), func(to ident.Node) bool { return to == from || !slices.Contains(s.Goal(), to) || !takes(to) })
	past := b.evacuated[s.ID]
	if len(takers) == 0 || past.resting(b.now) {
		return
	}
	to := slices.MinFunc(takers, func(x, y ident.Node) int { return cmp.Compare(h.load[x], h.load[y]) })
	if changes[s.ID] = to; to == s.Replicas[0] {
		changes[s.ID] = 0
	}
	b.decisions.add(s, rule, from, to, of)
	h.move(s, from, to)
	b.evacuated[s.ID], b.slow[from] = evacuations{past.count + 1, b.now}, true
	delete(b.calm, s.ID)
	clear(b.back)
	b.noteLoss(from)
}

// relieveStandIns evacuates the shards of a stand-in that is not grey, but lastingly slower than another
// replica. Here too its machine must be to blame, since mere load would go wherever the shards do.
func (b *HostBalancer) relieveStandIns(t *Table, h hosting, changes StandIns) {
	for i := range t.Shards {
		s := &t.Shards[i]
		if _, dismissed := changes[s.ID]; s.StandIn == 0 || dismissed || busy(s) {
			continue
		}
		b.evacuate(s, s.StandIn, RuleMachine, b.latest(), h, changes, func(to ident.Node) bool {
			return b.mayTake(s.StandIn, to) && b.machineSlower(s, s.StandIn, to)
		})
	}
}

// machineSlower reports whether one of a shard's replicas has been lastingly slower than another, in a way that load does not explain.
func (b *HostBalancer) machineSlower(s *Shard, node, than ident.Node) bool {
	return b.always(slowSamples, func(of healths) bool {
		h, other := of[node], of[than]
		// The other may run little because it hosts nothing.
		starved := h.slowdown() > narrow.slowness*other.slowdown() &&
			slices.ContainsFunc(s.Replicas, func(n ident.Node) bool { return h.starvedBeside(of[n], narrow.slowness) })
		return wide.slower(h, other) && (starved || wide.slowDisk(h, other))
	})
}
