package placement
import "github.com/keelhaul/keelhaul/internal/off"


import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	// SampleEvery is how often a [HostBalancer] must be given a sample. It has no other clock.
	SampleEvery = time.Second

	// followerCost is what a turn costs each of its replicas, as a share of what it costs its host besides.
	followerCost = 0.3
	// A shard leaves only for a node that will be less loaded than its host was, by this share of that.
	margin = 0.1
	// fewTurns is a difference, in turns a second, that is not worth a move between two sound nodes.
	fewTurns = 100
	// maxHops is how far load may be passed along, where a host's peers have no room.
	maxHops = 3
)

// A HostBalancer divides hosting by capacity. A slow follower is outvoted, but every turn waits for its host. So each
// second it predicts every node's load: the rates of its shards, over its cores less what is taken from them. A shard
// of a node that stands out gets a stand-in, which copies nothing. The same rule holds during an outage.
//
// Each move lowers the greater of two loads, and under steady conditions a shard leaves once and returns once: [stays].
// The table has the result, so a new leader of the directory can start with the zero value.
type HostBalancer struct {
	now      int // counts samples
	samples  samples
	speeds   map[ident.Node]float64
	ceilings ceilings

	stays      stays
	conditions lastConditions

	departures, evacuations rests
}

// StandIns are changes to [Shard.StandIn].
type StandIns map[ident.Shard]ident.Node

// Rows returns the rows of a table that change. It may be a later one than they were decided on.
func (changes StandIns) Rows(t *Table) (rows Rows) {
	for _, s := range t.Shards {
		if n, changed := changes[s.ID]; changed && n != s.StandIn && (n == 0 || slices.Contains(s.Goal(), n)) {
			s.StandIn = n
			rows.Shards = append(rows.Shards, s)
		}
	}
	return rows
}

// Next takes the latest sample, and returns what should change.
func (b *HostBalancer) Next(t *Table, sample Sample) StandIns {
	if b.now == 0 {
		b.departures, b.evacuations, b.ceilings = rests{}, rests{}, ceilings{}
		b.stays, b.conditions = stays{}, lastConditions{}
	}
	b.now++
	b.samples = b.samples.with(sample)
	b.departures.forget(b.now)
	b.evacuations.forget(b.now)
	b.stays.revise(t, b.samples, b.conditions.update(t, b.samples), b.now)
	b.reviseCapacities(t)

	r := b.newRound(t, false)
	r.evacuate()
	r.passOnUnreadable()
	r.undoHarm()
	displaced := slices.ContainsFunc(t.Shards, func(s Shard) bool { return s.StandIn != 0 })
	if displaced && b.newRound(t, true).isEven() {
		r.goHome(true)
	} else {
		r.goHome(false)
		r.level()
	}
	return r.changes
}

func (b *HostBalancer) reviseCapacities(t *Table) {
	latest := b.samples.latest()
	hosted, mean := map[ident.Node]float64{}, 0.0
	for i := range t.Shards {
		s := &t.Shards[i]
		hosted[Host(s, b.samples.present)] += latest.Rates[s.ID]
		mean += latest.Rates[s.ID] / float64(max(len(latest.Health), 1))
	}
	speeds := make(map[ident.Node]float64, len(t.Members))
	for _, m := range t.Members {
		speeds[m.ID] = cmp.Or(b.speeds[m.ID], 1)
		if _, reported := latest.Health[m.ID]; reported {
			speeds[m.ID] = b.samples.speed(m.ID, speeds[m.ID], hosted[m.ID] > 1.25*mean)
			b.ceilings.note(m.ID, hosted[m.ID], b.samples, b.now)
		}
	}
	b.speeds = speeds
}

// hostLoad is one node's part in a round.
type hostLoad struct {
	id            ident.Node
	speed         float64
	capacity      float64 // 1 for a sound node of the median size
	work          float64 // in hosted turns a second
	room          float64 // for more of those, under its ceiling
	hosted        []*hostedShard
	steady, sound bool
	moved         bool // a shard has come or gone in this round, which is enough for one second
}

// with is the node's load, if it had so much more work.
func (h *hostLoad) with(more float64) float64 { return (h.work + more) / h.capacity }

type hostedShard struct {
	*Shard
	weight  float64
	host    *hostLoad
	settled bool // it is not moving, and none of its replicas has just come or gone
}

// round is the decisions on one sample.
type round struct {
	now                     int
	samples                 samples
	departures, evacuations rests
	stays                   stays

	nodes   []*hostLoad // those that are present, the most loaded first
	byID    map[ident.Node]*hostLoad
	shards  map[ident.Shard]*hostedShard
	changes StandIns
}

// newRound divides the work as the table does, or as it would with every shard at home: on its first replica.
func (b *HostBalancer) newRound(t *Table, atHome bool) *round {
	r := &round{
		now: b.now, samples: b.samples, departures: b.departures, evacuations: b.evacuations, stays: b.stays,
		byID: map[ident.Node]*hostLoad{}, shards: map[ident.Shard]*hostedShard{}, changes: StandIns{},
	}
	unsettled := map[ident.Node]bool{}
	for _, m := range t.Members {
		unsettled[m.ID] = !b.samples.steady(m.ID) && b.samples.reports(m.ID, window) > 0
		if !b.samples.present(m.ID) {
			continue
		}
		h := &hostLoad{id: m.ID, speed: b.speeds[m.ID], capacity: b.speeds[m.ID] * b.samples.latest().size(m.ID)}
		h.steady, h.sound, h.room = b.samples.steady(m.ID), b.samples.sound(m.ID), b.ceilings.of(m.ID, b.now)
		r.nodes, r.byID[m.ID] = append(r.nodes, h), h
	}
	for i := range t.Shards {
		s := &hostedShard{Shard: &t.Shards[i], weight: b.samples.rate(t.Shards[i].ID) + 1} // idle ones are shared out too
		s.host = r.byID[Host(s.Shard, func(n ident.Node) bool { return r.byID[n] != nil })]
		if home := r.byID[s.Replicas[0]]; atHome && home != nil {
			s.host = home
		}
		if s.host == nil {
			continue
		}
		r.shards[s.ID], s.host.hosted = s, append(s.host.hosted, s)
		s.host.work += s.weight
		s.host.room -= s.weight
		s.settled = !busy(s.Shard)
		for _, n := range s.Replicas {
			s.settled = s.settled && !unsettled[n]
			if h := r.byID[n]; h != nil {
				h.work += followerCost * s.weight
			}
		}
	}
	slices.SortStableFunc(r.nodes, func(x, y *hostLoad) int { return cmp.Compare(y.with(0), x.with(0)) })
	return r
}

func (r *round) move(s *hostedShard, to *hostLoad) {
	from := s.host
	from.hosted = slices.DeleteFunc(from.hosted, func(other *hostedShard) bool { return other == s })
	from.work, to.work = from.work-s.weight, to.work+s.weight
	from.moved, to.moved = true, true
	s.host, to.hosted = to, append(to.hosted, s)
	r.stays.note(s.ID, from.id, r.now)
	r.changes[s.ID] = to.id
	if to.id == s.Replicas[0] {
		r.changes[s.ID] = 0
	}
}

// mayTake reports whether a node is fit to be given a shard of another's, and enough is known of both.
func (r *round) mayTake(from, to *hostLoad) bool {
	return to != nil && to != from && from.steady && to.steady && to.sound &&
		!r.samples.readsLess(to.id, from.id)
}

func (r *round) mayMove(s *hostedShard, to *hostLoad) bool {
	return r.mayTake(s.host, to) && s.weight <= to.room && !to.moved && s.settled && !r.departures.resting(s.ID, r.now)
}

// away returns a shard's first replica, if that is present and another stands in for it.
func (r *round) away(s *hostedShard) (home *hostLoad) {
	if home = r.byID[s.Replicas[0]]; home == s.host {
		return nil
	}
	return home
}

// isEven reports whether no node stands out, even by half the margin. The other half is the hysteresis.
func (r *round) isEven() bool {
	r.departures, r.stays = nil, nil // a move that must wait is still wanted
	return !slices.ContainsFunc(r.nodes, func(from *hostLoad) bool { return r.relief(from, 0.5) != nil })
}

// goHome dismisses stand-ins: all, a few at a time, or those whose shards would be no worse off at home.
func (r *round) goHome(all bool) {
	overload := r.samples.latest().anyOverloaded()
	for _, from := range r.nodes {
		for _, s := range from.hosted {
			if overload && r.stays.holds(s.ID) { // rates then show less than the demand
				continue
			}
			home := r.away(s)
			if !from.moved && r.mayMove(s, home) && (all || home.with(s.weight) <= from.with(0)) {
				r.move(s, home)
				break
			}
		}
	}
}

// level relieves the nodes that stand out. Each hand-over stops its shard for a moment, so few are made at once.
// But on a robbed node every commit is slower than a hand-over, so that one sheds all that its peers will take.
func (r *round) level() {
	for _, from := range r.nodes {
		if !off.Moves && r.samples.robbed(from.id) {
			for r.relieve(from) {
			}
		} else if !from.moved && len(r.changes) < max(4, len(r.nodes)/8) {
			r.relieve(from)
		}
	}
}

// relieve reports whether it has found a way to take load off a node.
func (r *round) relieve(from *hostLoad) bool {
	last := r.relief(from, 1)
	for h := last; h != nil && h.shard != nil; h = h.after {
		r.move(h.shard, h.to)
		r.departures.note(h.shard.ID, r.now)
	}
	return last != nil
}

// A hop passes a shard on, after the hop that brought its host another. The first has no shard.
type hop struct {
	shard *hostedShard
	to    *hostLoad
	after *hop

	left, reached float64 // the loads of its two nodes afterwards
}

// relief searches breadth first for a node that can take load off another, and returns the last hop of the way there.
// The nodes in between pass on about as much as they take. That costs several moves, so it is only for a node that
// stands out from the median: in a large cluster nearly every node stands out from some other within reach.
func (r *round) relief(from *hostLoad, strictness float64) *hop {
	load, least := from.with(0), r.nodes[len(r.nodes)-1].with(0)
	limit := load * (1 - strictness*margin)
	seen := map[*hostLoad]bool{from: true}
	front := []*hop{{to: from}}
	reach, usual := 1, r.nodes[len(r.nodes)/2].with(0)
	if off.Moves || usual < limit && load-usual > strictness*fewTurns {
		reach = maxHops
	}
	for hops := 0; hops < reach && least < limit; hops++ {
		var next []*hop
		for _, h := range front {
			next = r.hopsAfter(h, next)
		}
		next = slices.DeleteFunc(next, func(h *hop) bool {
			between := h.after.to
			return seen[h.to] || between != from && h.left > max(limit, min(1.02*between.with(0), 0.99*load))
		})
		slices.SortStableFunc(next, func(x, y *hop) int {
			return cmp.Or(cmp.Compare(max(x.left, x.reached), max(y.left, y.reached)), cmp.Compare(x.reached, y.reached))
		})
		front = nil
		for _, h := range next {
			worth := load-h.reached > strictness*fewTurns || from.speed < h.to.speed
			if h.reached <= limit && worth {
				return h
			}
			if !seen[h.to] {
				seen[h.to], front = true, append(front, h)
			}
		}
	}
	return nil
}

// hopsAfter appends the hops that may follow one.
func (r *round) hopsAfter(h *hop, next []*hop) []*hop {
	var taken float64
	if h.shard != nil {
		taken = h.shard.weight
	}
	for _, s := range h.to.hosted {
		if r.stays.holds(s.ID) {
			continue
		}
		for _, n := range s.Replicas {
			if to := r.byID[n]; r.mayMove(s, to) {
				next = append(next, &hop{s, to, h, h.to.with(taken - s.weight), to.with(s.weight)})
			}
		}
	}
	return next
}

// rests keeps a shard from circling that makes each of its hosts slow, in a way that its rate does not show. It may
// move freeMoves times in a row. Then it rests between moves, for twice as long each time, up to half an hour.
type rests map[ident.Shard]struct{ moves, last int }

const (
	freeMoves   = 3
	firstRest   = int(30 * time.Second / SampleEvery)
	forgetAfter = int(time.Hour / SampleEvery)
)

func (rs rests) note(id ident.Shard, now int) {
	r := rs[id]
	r.moves, r.last = r.moves+1, now
	rs[id] = r
}

func (rs rests) resting(id ident.Shard, now int) bool {
	r := rs[id]
	return r.moves >= freeMoves && now-r.last < firstRest<<min(r.moves-freeMoves, 6)
}

func (rs rests) forget(now int) {
	maps.DeleteFunc(rs, func(_ ident.Shard, r struct{ moves, last int }) bool { return now-r.last >= forgetAfter })
}
