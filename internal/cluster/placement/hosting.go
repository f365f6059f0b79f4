package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	// SampleEvery is how often a [HostBalancer] must be given a sample. It has no other clock.
	SampleEvery = 3 * time.Second

	// A node must be slower in each of so many samples, so that a pause or a flush moves nothing.
	slowSamples = int(12 * time.Second / SampleEvery)
	// A shard's rate is the median of so many, so that a burst is over before anything moves for it.
	rateSamples = int(30 * time.Second / SampleEvery)

	// A node takes no more shards from slow ones once it hosts maxTaken times the usual load. Its health would
	// show the excess only after it had taken them, and where machines differ the fastest would get nearly all.
	maxTaken = 1.5

	// A node that hosts nothing may look well for that reason alone. So the wait before it gets
	// its shards back is four times longer for each time that it has lost them again.
	probation     = int(2 * time.Minute / SampleEvery)
	setback       = 10 // good samples, that a bad one cancels
	maxRelapses   = 3
	relapseWithin = int(6 * time.Hour / SampleEvery)

	// A node that has never relapsed has its shards back within two minutes of being well. The
	// rates take half of rateSamples to show that it is, and the handover takes a moment too.
	firstProbation = probation - rateSamples
)

// A Sample is what the nodes have reported of one period.
type Sample struct {
	Health map[ident.Node]Health   // of those that are willing, and answered
	Rates  map[ident.Shard]float64 // in turns a second
	// Unreadable has the hosts that stand in for another, and cannot read some of a shard's values.
	Unreadable map[ident.Shard]ident.Node
}

// A HostBalancer has the healthiest replica host. A slow follower is outvoted, but every turn
// waits for its host. So when a shard's first replica is lastingly slower than another, or about as
// fast and much busier, that other becomes the shard's stand-in. Nothing is copied.
//
// Nodes are only ever compared with each other, so an evenly overloaded cluster moves nothing. And
// a stand-in is replaced only for a fault of its machine: see grey.go. Otherwise it is dismissed, after a probation
// in which no node was overloaded. So a shard that overloads whoever hosts it moves once, and no more.
//
// Both rules rest on the table. What a balancer remembers only makes it wait, so a new
// leader of the directory can start with the zero value.
type HostBalancer struct {
	now     int                 // counts samples
	samples []Sample            // the last rateSamples, oldest first
	calm    map[ident.Shard]int // how much of the probation each shard with a stand-in has served
	slow    map[ident.Node]bool // those that have lost shards for that, and not for their load
	records map[ident.Node]record
	back    map[ident.Shard]homecoming // those that were given back, for as long as nothing has changed
	backTo  map[ident.Node]float64     // the usual loads at the first of those homecomings

	glances   glances
	evacuated map[ident.Shard]evacuations
}

// A homecoming keeps a shard from leaving again for a load that it was given back to. The
// moves of other shards shift the means, and can make that same load stand out a moment later.
// No move shifts the usual loads. If any node's has changed, or one has become slow, all homecomings are forgotten:
// the shard's node may now stand in for that one, or stand out beside it.
type homecoming struct {
	at    int
	first ident.Node
}

// A record is a node's history of losing shards soon after it got them back.
type record struct {
	relapses   int
	restoredAt int // zero if it has lost a shard since
}

func (r record) probation() int {
	if r.relapses == 0 {
		return firstProbation
	}
	return probation << (2 * r.relapses)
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
	if b.now++; b.records == nil {
		b.slow, b.records = make(map[ident.Node]bool), make(map[ident.Node]record)
		b.back, b.evacuated = make(map[ident.Shard]homecoming), make(map[ident.Shard]evacuations)
	}
	b.samples = append(b.samples[max(0, len(b.samples)+1-rateSamples):], sample)
	h := b.survey(t)
	maps.DeleteFunc(b.slow, func(n ident.Node, _ bool) bool { return !h.shed[n] })
	maps.DeleteFunc(b.back, func(_ ident.Shard, c homecoming) bool { return b.now-c.at >= relapseWithin })
	maps.DeleteFunc(b.evacuated, func(_ ident.Shard, e evacuations) bool { return b.now-e.last >= relapseWithin })
	if len(b.back) == 0 || slices.ContainsFunc(t.Members, func(m Member) bool {
		return narrow.busier(h.usual[m.ID], b.backTo[m.ID]) || narrow.busier(b.backTo[m.ID], h.usual[m.ID])
	}) {
		clear(b.back)
		b.backTo = h.usual
	}
	changes := make(StandIns)
	b.dismiss(t, h, changes)
	b.relieveStandIns(t, h, changes)
	for _, m := range t.Members {
		b.relieve(m.ID, h, changes)
	}
	b.passOnUnreadable(t, sample, changes)
	return changes
}

// hosting is how the work is divided.
type hosting struct {
	rate   map[ident.Shard]float64
	load   map[ident.Node]float64  // the rates of what each node hosts
	usual  map[ident.Node]float64  // the same, if there were no stand-ins
	peak   map[ident.Node]float64  // the rate of the busiest shard that each hosts
	mean   float64                 // load, of the nodes that are in every sample, so that a cut does not lower it
	own    map[ident.Node][]*Shard // the resting shards that it hosts as their first replica
	shed   map[ident.Node]bool     // whether any replica stands in for it
	steady bool                    // every node that keeps a replica is in the latest sample, and none is lastingly overloaded

	strained bool                   // over a third of the nodes have been overloaded lately
	due      map[ident.Node]float64 // load, by the latest sample alone, and before any move
}

// move has later decisions on the same sample allow for an earlier one.
func (h hosting) move(s *Shard, from, to ident.Node) {
	h.load[from] -= h.rate[s.ID]
	h.load[to] += h.rate[s.ID]
	h.peak[to] = max(h.peak[to], h.rate[s.ID])
}

// busier reports whether a shard's first replica stands out, at that load. One that hosts a busy shard is
// held to the whole cluster's mean too, since the replicas' own mean rises with all that it gives them.
func (h hosting) busier(m margin, s *Shard, load float64) bool {
	return m.busier(load, meanOf(h.load, s.Replicas)) || h.peak[s.Replicas[0]] >= fewTurns && load > m.load*h.mean
}

func (b *HostBalancer) survey(t *Table) hosting {
	h := hosting{
		rate: make(map[ident.Shard]float64, len(t.Shards)), load: make(map[ident.Node]float64), usual: make(map[ident.Node]float64),
		peak: make(map[ident.Node]float64), own: make(map[ident.Node][]*Shard), shed: make(map[ident.Node]bool), steady: true,
		due: make(map[ident.Node]float64),
	}
	rates := make([]float64, len(b.samples))
	for i := range t.Shards {
		s := &t.Shards[i]
		for j, sample := range b.samples {
			rates[j] = sample.Rates[s.ID]
		}
		slices.Sort(rates)
		rate := rates[(len(rates)-1)/2] + 1 // so that idle shards are shared out too
		first, host := s.Replicas[0], s.Preference()[0]
		h.rate[s.ID] = rate
		h.usual[first] += rate
		h.load[host] += rate
		h.due[host] += b.samples[len(b.samples)-1].Rates[s.ID]
		h.peak[host] = max(h.peak[host], rate)
		if host != first {
			h.shed[first] = true
		} else if !busy(s) {
			h.own[first] = append(h.own[first], s)
		}
		h.steady = h.steady && b.reported(1, s.Replicas...)
	}
	strained := 0
	for n := range b.latest() {
		h.steady = h.steady && !b.overloaded(slowSamples, n)
		if !b.always(slowSamples, func(of healths) bool { return !of[n].Overloaded }) {
			strained++
		}
	}
	h.strained = 3*strained > len(b.latest())
	var present []ident.Node
	for _, m := range t.Members {
		if b.reported(rateSamples, m.ID) {
			present = append(present, m.ID)
		}
	}
	h.mean = meanOf(h.load, present)
	return h
}

// relieve finds stand-ins for some of a node's shards, the busiest first. It takes at most
// half at a time, since the node may do well enough with the rest, and the others may not.
func (b *HostBalancer) relieve(from ident.Node, h hosting, changes StandIns) {
	own := h.own[from]
	slices.SortStableFunc(own, func(x, y *Shard) int { return cmp.Compare(h.rate[y.ID], h.rate[x.ID]) })
	left := (len(own) + 1) / 2
	for _, s := range own {
		takers := slices.DeleteFunc(slices.Clone(s.Replicas[1:]), func(to ident.Node) bool { return !b.hostsBetter(s, to, h) })
		if len(takers) == 0 {
			continue
		}
		to := slices.MinFunc(takers, func(x, y ident.Node) int { return cmp.Compare(h.load[x], h.load[y]) })
		changes[s.ID] = to
		h.move(s, from, to)
		if !b.slow[from] && b.slower(from, to) {
			b.slow[from] = true
			clear(b.back)
		}
		b.noteLoss(from)
		if left--; left == 0 {
			return
		}
	}
}

// noteLoss sets the probation of a node that loses a shard. One that is overloaded would
// surely look well afterwards, and be overloaded again, so it starts with the longest.
func (b *HostBalancer) noteLoss(n ident.Node) {
	switch r := b.records[n]; {
	case b.overloaded(slowSamples, n):
		b.records[n] = record{relapses: maxRelapses}
	case r.restoredAt == 0: // it is the same trouble as before
	case b.now-r.restoredAt < relapseWithin:
		b.records[n] = record{relapses: min(r.relapses+1, maxRelapses)}
	default:
		delete(b.records, n)
	}
}

// hostsBetter reports whether a replica should stand in for a shard's first.
func (b *HostBalancer) hostsBetter(s *Shard, to ident.Node, h hosting) bool {
	from, latest := s.Replicas[0], b.latest()
	switch {
	case !b.mayTake(from, to):
		return false
	case b.readsLess(to, from) && !b.machineSlower(s, from, to):
		return false
	case (h.strained || !b.reported(slowSamples, s.Replicas...)) && !b.machineSlower(s, from, to):
		return false // all its replicas are busier than usual, and a move would only add to that
	case latest[to].Turns+fewTurns < h.due[to]/2 && !b.machineSlower(s, from, to):
		return false // it looks idle only because it has yet to be handed its own shards, as after its return
	case h.shed[to] && !b.overloaded(rateSamples, from) && !b.machineSlower(s, from, to):
		return false // it has room only because it was relieved, and that is kept for real need
	case b.slower(from, to):
		usual := meanOf(h.usual, s.Replicas)
		if b.overloaded(slowSamples, from) {
			usual = max(usual, h.usual[to]) // the overload holds down its shards' rates, and so the mean
		}
		return h.load[to] <= maxTaken*usual
	case b.back[s.ID].first == from:
		return false
	}
	// After the move the two must be nearer than before, by enough to be worth it.
	return b.reported(rateSamples, s.Replicas...) && !narrow.slower(latest[to], latest[from]) &&
		h.busier(wide, s, h.load[from]) && h.load[to]+1.25*h.rate[s.ID] <= h.load[from]
}

// mayTake reports whether a node is fit to be given another's shards, and enough is known of both.
func (b *HostBalancer) mayTake(from, to ident.Node) bool {
	return b.reported(slowSamples, from, to) && !b.latest()[to].Overloaded && !b.glances.grey(to)
}

// slower reports whether one node has been lastingly slower than another.
func (b *HostBalancer) slower(node, than ident.Node) bool {
	m := wide
	if b.slow[node] {
		m = narrow
	}
	return b.always(slowSamples, func(of healths) bool { return m.slower(of[node], of[than]) })
}

// dismiss gives shards back whose first replicas have served their probation. Time does not count during a
// fault, when the load is not what it will be after the heal, nor during an overload, which may go where a shard does.
func (b *HostBalancer) dismiss(t *Table, h hosting, changes StandIns) {
	calm := make(map[ident.Shard]int)
	for i := range t.Shards {
		s := &t.Shards[i]
		switch served := b.calm[s.ID]; {
		case s.StandIn == 0:
			continue
		case !b.needless(s, h):
			// On noisy machines a clean record might never come, so a bad sample is only a setback.
			calm[s.ID] = max(0, served-setback)
			continue
		case h.steady:
			calm[s.ID] = served + 1
		default:
			calm[s.ID] = served
			continue
		}
		if r := b.records[s.Replicas[0]]; calm[s.ID] >= r.probation() {
			changes[s.ID] = 0
			h.move(s, s.StandIn, s.Replicas[0])
			b.records[s.Replicas[0]] = record{r.relapses, b.now}
			b.back[s.ID] = homecoming{b.now, s.Replicas[0]}
		}
	}
	b.calm = calm
}

// needless reports whether, by the latest sample, a shard could do without its stand-in. Its
// first replica may be too busy with its own shards, or with those that it stands in for.
func (b *HostBalancer) needless(s *Shard, h hosting) bool {
	first, latest := s.Replicas[0], b.latest()
	if b.readsLess(first, s.StandIn) {
		return false
	}
	if !b.reported(1, s.Replicas...) || b.glances.grey(first) || narrow.slower(latest[first], latest[s.StandIn]) {
		return false
	}
	return !narrow.busier(h.usual[first], meanOf(h.usual, s.Replicas)) && !h.busier(narrow, s, h.load[first]+h.rate[s.ID])
}

type healths = map[ident.Node]Health

func (b *HostBalancer) latest() healths { return b.samples[len(b.samples)-1].Health }

// always reports whether there are n samples, and ok holds for each of the last n.
func (b *HostBalancer) always(n int, ok func(healths) bool) bool {
	return len(b.samples) >= n && !slices.ContainsFunc(b.samples[len(b.samples)-n:], func(s Sample) bool { return !ok(s.Health) })
}

// overloaded reports whether a node has been in each of the last n samples. Among hundreds
// of nodes, a single sample nearly always finds one that has just had a long wait.
func (b *HostBalancer) overloaded(n int, node ident.Node) bool {
	return b.always(n, func(of healths) bool { return of[node].Overloaded })
}

// reported reports whether these nodes are in each of the last n samples.
func (b *HostBalancer) reported(n int, nodes ...ident.Node) bool {
	return b.always(n, func(of healths) bool {
		return !slices.ContainsFunc(nodes, func(node ident.Node) bool { _, there := of[node]; return !there })
	})
}

func meanOf(load map[ident.Node]float64, nodes []ident.Node) (mean float64) {
	for _, n := range nodes {
		mean += load[n] / float64(len(nodes))
	}
	return mean
}
