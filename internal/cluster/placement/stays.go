package placement

import (
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// stays keeps the balancer from answering its own moves. A move changes what is measured: an overloaded host hides
// part of its shards' rates, and a relieved one looks fast. So a shard that has moved stays where it is, and may only
// go home, or back from a host that it has overloaded. It is free again when the [conditions] of its host or its home
// change, which no move can cause.
type stays map[ident.Shard]stay

type stay struct {
	since int        // in samples
	from  ident.Node // or zero, if the move is not to be undone
}

// longestOverloadedStay ends a stay on a host that has turned out to be too slow.
const longestOverloadedStay = int(15 * time.Minute / SampleEvery)

func (ss stays) holds(id ident.Shard) bool {
	_, moved := ss[id]
	return moved
}

// note takes a move. One that soon follows another is final. It is an undoing, or a return to a home that has borne the
// shard: if that overloads the home, what it has been given since goes back instead.
func (ss stays) note(id ident.Shard, from ident.Node, now int) {
	if last, moved := ss[id]; moved && now-last.since < firstCeiling {
		from = 0
	}
	ss[id] = stay{since: now, from: from}
}

// revise ends the stays that have lost their reason.
func (ss stays) revise(t *Table, recent samples, changed map[ident.Node]bool, now int) {
	for id, stay := range ss {
		s := t.Shard(id)
		if s == nil {
			delete(ss, id)
			continue
		}
		host := Host(s, recent.present)
		stuck := now-stay.since >= longestOverloadedStay && recent.overloaded(host)
		if changed[host] || changed[s.Replicas[0]] || stuck {
			delete(ss, id)
		}
	}
}

// undoHarm takes back a move to each overloaded host, if the node that it relieved can bear the shard.
func (r *round) undoHarm() {
	latest := r.samples.latest().Health
	for _, host := range r.nodes {
		if host.moved || !latest[host.id].Overloaded || !r.samples.overloaded(host.id) {
			continue
		}
		for _, s := range host.hosted {
			back := r.byID[r.stays[s.ID].from]
			if r.mayMove(s, back) && !latest[back.id].Overloaded {
				r.move(s, back)
				break
			}
		}
	}
}

// conditions are what is true of a node wherever shards are hosted.
type conditions struct {
	present  bool
	unrobbed float64
	// demand is the turns a second of all its replicas. An overload hides some, so it is unknown until there is none.
	demand      float64
	demandKnown bool
}

// update takes a new measurement, and reports whether it differs by more than noise and overload explain.
func (c *conditions) update(now conditions) (changed bool) {
	if c.present != now.present || math.Abs(now.unrobbed-c.unrobbed) > margin {
		c.present, c.unrobbed = now.present, now.unrobbed
		changed = true
	}
	noise := max(margin*c.demand, fewTurns)
	switch {
	case !c.demandKnown:
		c.demand, c.demandKnown = now.demand, now.demandKnown
	case now.demand > c.demand+noise, now.demandKnown && now.demand < c.demand-noise:
		c.demand = now.demand
		changed = true
	}
	return changed
}

// lastConditions has each node's conditions as they were when they last changed.
type lastConditions map[ident.Node]conditions

// update returns the nodes whose conditions have changed.
func (last lastConditions) update(t *Table, recent samples) (changed map[ident.Node]bool) {
	if len(recent) < window {
		return nil
	}
	demands := map[ident.Node]float64{}
	for i := range t.Shards {
		rate := recent.rate(t.Shards[i].ID)
		for _, n := range t.Shards[i].Replicas {
			demands[n] += rate
		}
	}
	calm := count(recent, judged.anyOverloaded) == 0
	changed = map[ident.Node]bool{}
	for _, m := range t.Members {
		now := conditions{recent.present(m.ID), recent.unrobbed(m.ID), demands[m.ID], calm}
		if recent.grey(m.ID) {
			now.unrobbed = leastSpeed
		}
		c, seen := last[m.ID]
		if !seen {
			c = now
		}
		changed[m.ID] = c.update(now)
		last[m.ID] = c
	}
	return changed
}
