package placement

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A grey node is alive, but its machine serves it far worse than the other nodes' machines serve them. It loses
// all its shards within seconds, as a dead one would, and that includes those for which it stands in.
//
// To act so soon is safe only on evidence that load cannot produce, or a busy cluster would pass its shards round.
// So queues and rates of turns do not count here. Two things do, and each is held against the median node:
//
//   - Its threads wait long for each moment that they run, and yet it gets no more processor time than others.
//     One that is throttled for being the busiest waits as long, but gets more.
//   - Its syncs are slow. The replicas of a shard sync the same entries, whichever hosts it.

const (
	// A pause spoils one sample. A disk gets longer, since a flush can hold it up for a moment.
	starvedSamples, slowDiskSamples = 2, 3

	// A node is grey if it is worse by these factors, and bad enough to do harm.
	greySlowdown, greySyncs = 3, 10
	greyWaiting, greySync   = 0.5, 100 * time.Millisecond

	// robbedSlowdown is that of a node with a third of its time stolen.
	robbedSlowdown = 1.5
)

// starved reports whether a node is slowed down so many times as much as the median, and not for doing more work.
func (s judged) starved(n ident.Node, factor float64) bool {
	h := s.Health[n]
	return h.Waiting >= greyWaiting && h.slowdown() > factor*s.median.slowdown() && h.Running <= 1.25*s.median.Running
}

func (ss samples) grey(n ident.Node) bool { return ss.starved(n) || ss.slowDisk(n) }

func (ss samples) starved(n ident.Node) bool {
	last := ss[max(0, len(ss)-starvedSamples):]
	return count(last, func(s judged) bool { return s.starved(n, greySlowdown) }) == starvedSamples
}

// robbed reports whether a node is lastingly starved, though perhaps not enough to be grey.
func (ss samples) robbed(n ident.Node) bool {
	return count(ss, func(s judged) bool { return s.starved(n, robbedSlowdown) }) >= window-1
}

// slowDisk allows for one sample in which no sync has ended.
func (ss samples) slowDisk(n ident.Node) bool {
	slow := 0
	for _, s := range ss[max(0, len(ss)-slowDiskSamples):] {
		switch h, reported := s.Health[n]; {
		case h.Sync >= max(greySync, greySyncs*s.median.Sync):
			slow++
		case h.Sync > 0 || !reported:
			return false
		}
	}
	return len(ss) >= slowDiskSamples && slow >= slowDiskSamples-1
}

// sound reports whether a node is in the latest sample, and far from grey in the last few.
func (ss samples) sound(n ident.Node) bool {
	return ss.reports(n, 1) == 1 && !slices.ContainsFunc(ss[max(0, len(ss)-slowDiskSamples):], func(s judged) bool {
		return s.starved(n, 2) || s.Health[n].Sync >= max(greySync, 2*s.median.Sync)
	})
}

// evacuate moves each shard of a grey host to the least loaded replica that is sound.
func (r *round) evacuate() {
	latest := r.samples.latest().Health
	for _, from := range r.nodes {
		grey := r.samples.grey(from.id)
		if !grey && !(emptiesRobbed && r.samples.robbed(from.id)) {
			continue
		}
		for _, s := range slices.Clone(from.hosted) {
			var best *hostLoad
			for _, n := range s.Replicas {
				to := r.byID[n]
				takes := to != nil && to != from && slices.Contains(s.Goal(), n) && to.sound &&
					(latest[from.id].Overloaded || !latest[n].Overloaded)
				if takes && !grey {
					takes = r.mayTake(from, to) && s.weight <= to.room && !latest[n].Overloaded
				}
				if takes && (best == nil || to.with(s.weight) < best.with(s.weight)) {
					best = to
				}
			}
			if best != nil && !r.evacuations.resting(s.ID, r.now) {
				r.move(s, best)
				r.evacuations.note(s.ID, r.now)
			}
		}
	}
}

// emptiesRobbed leaves up to a third fewer shards on robbed nodes, for half as many moves again: journal 571.
const emptiesRobbed = false
