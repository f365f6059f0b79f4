package placement

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	// When more than a fifth of the members vanish, the likelier cause is a cut or
	// a zone without power, and their disks will be back. Copying all of that would
	// load the survivors when they have least to spare, so the grace is stretched.
	massAbsenceShare = 5  // one member in so many
	massAbsenceLeast = 3  // members
	massAbsenceGrace = 10 // times the usual

	// A node that was only to receive a replica has nothing worth waiting long for.
	targetPatience = 10 * time.Second
)

// graceNow is the grace period, given how many members are absent with replicas.
func (p *planner) graceNow() time.Duration {
	vanished := count(p.table.Members, func(m Member) bool { return !p.present(m.ID) && p.sites[m.ID].replicas > 0 })
	if (vanished >= massAbsenceLeast || p.zoneVanished()) && vanished*massAbsenceShare > len(p.table.Members) {
		return massAbsenceGrace * p.Grace
	}
	return p.Grace
}

// zoneVanished reports whether a zone has several members, and all are absent.
func (p *planner) zoneVanished() bool {
	absent, present := map[string]int{}, map[string]bool{}
	for _, m := range p.table.Members {
		if p.present(m.ID) {
			present[m.Zone] = true
		} else {
			absent[m.Zone]++
		}
	}
	return slices.ContainsFunc(p.table.Members, func(m Member) bool { return absent[m.Zone] > 1 && !present[m.Zone] })
}

// repair aims the group at the right number of replicas, none of them on a node
// that is gone or leaving. A replacement inherits its place in the order of
// preference. Where there is no replacement yet, the old replica stays.
func (p *planner) repair(s *Shard) {
	size := p.table.copies(s.ID, p.active)
	goal := p.lookup(s.Goal())
	for len(goal) > size {
		goal = without(goal, p.mostDispensable(goal))
	}
	for i, old := range goal {
		if p.mustLeave(s, old) {
			goal[i] = cmp.Or(p.replace(s, old, without(goal, i), size), p.reprieved(s, old, goal), old)
		} else if p.lacksRoom(s, old) {
			next := p.recruit(s, without(goal, i), size)
			if next != nil && (!p.lacksRoom(s, next) || slices.Contains(s.Replicas, next.ID) && !slices.Contains(s.Replicas, old.ID)) {
				goal[i] = next
			}
		}
	}
	if s.ID == ident.Directory {
		goal = p.withoutIrreplaceable(goal)
	}
	for len(goal) < size {
		next := p.recruit(s, goal, size)
		if next == nil {
			break
		}
		goal = append(goal, next)
	}
	p.aim(s, goal)
}

// reprieved is the replica that stays after all, if a newcomer was to relieve it and has been removed with no node
// left to take its place. The move could never end otherwise. It is nil if old is no such newcomer.
func (p *planner) reprieved(s *Shard, old *site, goal []*site) *site {
	if old.State != Retired || slices.Contains(s.Replicas, old.ID) {
		return nil
	}
	for _, r := range p.lookup(s.Replicas) {
		if r.State == Draining && !slices.Contains(goal, r) {
			return r
		}
	}
	return nil
}

// withoutIrreplaceable lets a drain end when every working node keeps the directory already. That would like five
// replicas while five members take a share, dead ones too, and can do with three.
func (p *planner) withoutIrreplaceable(goal []*site) []*site {
	working := slices.DeleteFunc(slices.Clone(goal), func(s *site) bool { return p.troubled(s.ID) })
	if len(working) >= 3 && len(working) == len(p.eligible) && slices.ContainsFunc(goal, func(s *site) bool { return s.State == Draining }) {
		return slices.DeleteFunc(goal, func(s *site) bool { return p.mustLeave(&p.table.Directory, s) })
	}
	return goal
}

// mustLeave reports whether a site is draining or retired, or has been absent for too long.
func (p *planner) mustLeave(s *Shard, site *site) bool {
	patience := p.Grace
	if !slices.Contains(s.Replicas, site.ID) {
		patience = min(patience, targetPatience)
	}
	absence, absent := p.Absent[site.ID]
	return site.State != Active || absent && absence >= patience
}

// lacksRoom reports whether a site may be unable to take a replica of the group, or to bring its own up to date.
// One that the group cannot reach is treated like one whose disk is full.
func (p *planner) lacksRoom(s *Shard, site *site) bool {
	return p.Stuck[site.ID] || (p.LowDisk[site.ID] || p.Unreached[Newcomer{s.ID, site.ID}]) && !slices.Contains(s.Replicas, site.ID)
}

// remaining lists the group's replicas that are not lost. Some may be on their way out, or briefly absent.
func (p *planner) remaining(s *Shard) []*site {
	return slices.DeleteFunc(p.lookup(s.Replicas), func(r *site) bool {
		absence, absent := p.Absent[r.ID]
		return !p.table.Seated(r.ID) || absent && absence >= p.Grace
	})
}

// roomiest is the safest sites for one more replica, without those that lack room. If all do, a less safe
// site must be no worse than keeping a replica that was to leave. Failing that, a whole group waits for room.
// One that has lost a replica keeps the leaver, since a move that waits would keep the dead voter in.
func (p *planner) roomiest(s *Shard, set []*site, size int) []*site {
	safest := p.safest(set, size)
	if len(p.LowDisk)+len(p.Unreached) == 0 {
		return safest
	}
	lacksRoom := func(c *site) bool { return p.lacksRoom(s, c) }
	roomy := slices.DeleteFunc(slices.Clone(safest), lacksRoom)
	if len(roomy) == 0 {
		remaining := p.remaining(s)
		roomy = p.safestOf(slices.Concat(remaining, slices.DeleteFunc(slices.Clone(p.eligible), lacksRoom)), set, size)
		if len(remaining) >= max(size, len(s.Replicas)) {
			roomy = slices.DeleteFunc(roomy, func(c *site) bool { return lacksRoom(c) || p.troubled(c.ID) })
		}
	}
	if len(roomy) == 0 {
		return safest
	}
	return roomy
}

// mostDispensable is the index of the replica that the set would miss least.
func (p *planner) mostDispensable(set []*site) (worst int) {
	if i := slices.IndexFunc(set, func(s *site) bool { return s.State != Active }); i >= 0 {
		return i
	}
	if i := slices.IndexFunc(set, func(s *site) bool { return !p.present(s.ID) }); i >= 0 {
		return i
	}
	for i := range set {
		if p.risk(without(set, i)) <= p.risk(without(set, worst)) {
			worst = i
		}
	}
	return worst
}

// replace finds the site to stand in for old beside rest, or nil for not yet.
//
// A disk that was replaced under its name hands everything to its successor. That
// restores the layout exactly, and is not throttled here: the node has no other
// work, and replication paces the snapshots that its peers send.
func (p *planner) replace(s *Shard, old *site, rest []*site, size int) *site {
	if old.State == Retired {
		if m := p.table.Named(old.Name); m != nil {
			if successor := p.sites[m.ID]; !slices.Contains(rest, successor) && !p.mustLeave(s, successor) {
				if !p.present(successor.ID) {
					return nil // it was admitted a moment ago
				}
				return successor
			}
		}
	}
	candidates := p.roomiest(s, rest, size)
	if old.State == Active {
		candidates = p.affordable(s, candidates, rest, size)
	}
	return p.choose(s, candidates, rest)
}

// recruit finds one more site for set, or nil for not yet. It would rather wait
// for a safe site that is busy than take a less safe one that is free.
func (p *planner) recruit(s *Shard, set []*site, size int) *site {
	return p.choose(s, p.roomiest(s, set, size), set)
}

// choose takes the emptiest of some equally safe candidates that is not busy, or nil.
func (p *planner) choose(s *Shard, candidates, set []*site) *site {
	if i := slices.IndexFunc(candidates, func(c *site) bool { return slices.Contains(s.Replicas, c.ID) }); i >= 0 {
		return candidates[i] // it was to leave, and still has the data
	}
	candidates = slices.DeleteFunc(candidates, func(c *site) bool { return c.incoming >= p.Moves })
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(a, b *site) int {
		return cmp.Or(cmp.Compare(a.replicas, b.replicas), cmp.Compare(b.familiarity(set), a.familiarity(set)))
	})
}

// respread moves one replica of each group that could be safer than it is, as
// after a repair while a zone was down, or when a new machine or zone arrives.
func (p *planner) respread() {
	least := make(map[int]int) // risk, by size of group
	for _, s := range p.groups {
		size := len(s.Replicas)
		if busy(s) || size > len(p.eligible) {
			continue
		}
		if _, known := least[size]; !known {
			least[size] = p.risk(p.freshSet(size))
		}
		set := p.lookup(s.Replicas)
		if p.risk(set) <= least[size] {
			continue
		}
		for _, old := range heaviestFirst(set) {
			i := slices.Index(set, old)
			rest := without(set, i)
			safer := slices.DeleteFunc(p.roomiest(s, rest, size), func(c *site) bool {
				return p.lacksRoom(s, c) || p.addedRisk(rest, c, size) >= p.addedRisk(rest, old, size) || s.ID != ident.Directory && p.wouldFill(c)
			})
			if next := p.choose(s, safer, rest); next != nil {
				set[i] = next
				p.aim(s, set)
				break
			}
		}
	}
}

// maxSplits is how many shards may be splitting at a time. Each split costs its
// actors an election.
const maxSplits = 8

// split halves shards until a calm cluster that has grown has enough of them, and a standby has its primary's.
func (p *planner) split(calm bool) {
	for calm && p.settings.Pieces < min(min(p.settings.PiecesPerNode, p.active-1)*p.active, ident.Slices) {
		p.settings.Pieces = min(2*p.settings.Pieces, ident.Slices)
	}
	widest := ident.Slice((ident.Slices + p.settings.Pieces - 1) / p.settings.Pieces)

	var last ident.Shard
	for _, s := range p.shards {
		last = max(last, s.ID, s.SplitTo)
	}
	recovered := p.table.Directory.Epoch > 0 || last > ident.Slices
	taken := func(n ident.Shard) bool {
		return slices.ContainsFunc(p.shards, func(s *Shard) bool { return s.ID == n || s.SplitTo == n })
	}
	begun := count(p.shards, splitting)
	for _, s := range p.shards {
		tooWide := calm && s.Range.End-s.Range.Start > widest || p.settings.Standby.Divides(s.Range) && s.Quorate(p.present)
		if begun < maxSplits && !busy(s) && tooWide {
			last++
			begun++
			if recovered {
				s.SplitTo = numberAt(s.Middle(), taken)
			} else {
				s.SplitTo = last
			}
		}
	}
}

// numberAt is the number that a recovery, or a table after one, gives a new shard whose first slice is at.
//
// A table that was never recovered counts up from 1. A recovered one cannot know what the lost tables
// gave out, and a silent voter may yet commit it. So it goes by the slice, at which only one shard ever
// starts, and keeps above all that counting can reach. With the bits reversed, halves get close numbers.
func numberAt(at ident.Slice, taken func(ident.Shard) bool) ident.Shard {
	n := ident.Slices + ident.Shard(bits.Reverse32(uint32(at))>>(32-bits.Len(ident.Slices-1)))
	for taken(n) { // by an earlier release, which always counts up
		n--
	}
	return n
}
