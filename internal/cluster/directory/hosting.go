package directory

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// fewestSyncs is how many syncs a sample needs for their mean time to say anything.
const fewestSyncs = 20

// balanceHosting drives a [placement.HostBalancer]: it reads every node's counters, and writes
// what the balancer decides into the table. A shard's leader then hands over as for any change of preference.
func (g *governor) balanceHosting(ctx context.Context) {
	var balancer placement.HostBalancer
	var before readings
	var sweep sweepWatch
	for wake.After(ctx, g.Env.Pulse.Until(placement.SampleEvery)) {
		now := g.readAll(ctx)
		g.noteSweep(ctx, &sweep, now)
		changes := balancer.Next(g.Table(), now.since(before))
		before = now
		if len(changes) == 0 {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		// If this fails, the next sample leads to the same changes.
		_ = g.submit(asking, func(t *placement.Table) (placement.Rows, error) { return changes.Rows(t), nil })
		cancel()
	}
}

// readings are the counters of the nodes that answered.
type readings map[ident.Node]*pb.Counters

func (g *governor) readAll(ctx context.Context) readings {
	view := g.members.View()
	nodes := slices.DeleteFunc(memberIDs(g.Table().Members), func(n ident.Node) bool { return !view.Willing(n) })
	all := make(readings, len(nodes))
	// One node that hangs must not cost the others a sample.
	ctx, cancel := context.WithTimeout(ctx, placement.SampleEvery*2/3)
	defer cancel()
	for i, o := range g.callAll(ctx, nodes, &pb.Request{Kind: &pb.Request_Count{Count: true}}) {
		if c := o.answer.GetCounters(); c != nil {
			all[nodes[i]] = c
		}
	}
	return all
}

// since turns two readings into rates. It leaves out a node that has restarted, and a shard that has changed hosts.
func (now readings) since(before readings) placement.Sample {
	sample := placement.Sample{Health: make(map[ident.Node]placement.Health), Rates: make(map[ident.Shard]float64)}
	for node, c := range now {
		was := before[node]
		if was == nil || c.UptimeNs <= was.UptimeNs || c.Syncs < was.Syncs {
			continue
		}
		elapsed := time.Duration(c.UptimeNs - was.UptimeNs)
		health := placement.Health{Waiting: max(0, float64(c.WaitedNs-was.WaitedNs)/float64(elapsed)), Overloaded: c.Overloaded}
		if c.IdledNs != 0 && was.IdledNs != 0 {
			health.Idle = new(max(0, float64(c.IdledNs-was.IdledNs)/float64(elapsed)))
		}
		if syncs := c.Syncs - was.Syncs; syncs >= fewestSyncs {
			health.Sync = time.Duration((c.SyncingNs - was.SyncingNs) / syncs)
		}
		earlier := make(map[uint32]*pb.Tally, len(was.Tallies))
		for _, tally := range was.Tallies {
			earlier[tally.Shard] = tally
		}
		for _, tally := range c.Tallies {
			if e := earlier[tally.Shard]; e != nil && e.Token == tally.Token && e.Turns <= tally.Turns {
				rate := float64(tally.Turns-e.Turns) / elapsed.Seconds()
				sample.Rates[ident.Shard(tally.Shard)] += rate
				health.Turns += rate
			}
		}
		sample.Health[node] = health
	}
	return sample
}

// counters are this node's own.
func (d *Directory) counters() *pb.Counters {
	syncs, syncing := d.Disk.SyncTime()
	c := &pb.Counters{UptimeNs: int64(time.Since(d.created)), Syncs: int64(syncs), SyncingNs: int64(syncing), Usage: d.usage()}
	if d.Env.Waited != nil {
		c.WaitedNs = int64(d.Env.Waited())
	}
	if d.Env.Idled != nil {
		c.IdledNs = int64(d.Env.Idled())
	}
	if d.Load != nil {
		c.Overloaded, c.Sweeps = d.Load.Overloaded(), d.sweeps()
		d.Load.Turns(func(shard ident.Shard, token ident.Token, turns uint64) {
			c.Tallies = append(c.Tallies, &pb.Tally{Shard: uint32(shard), Token: uint64(token), Turns: turns})
		})
	}
	return c
}

// logStandIns says which nodes a version of the table has relieved of shards, or given some back.
func (g *governor) logStandIns(old, next *placement.Table, changed []placement.Shard) {
	relieved, restored := make(map[string]int), make(map[string]int)
	for _, s := range changed {
		switch was, first := old.Shard(s.ID), next.Member(s.Replicas[0]).Name; {
		case was == nil || was.StandIn == s.StandIn:
		case s.StandIn != 0:
			relieved[first]++
		case s.Target == nil:
			restored[first]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(relieved)) {
		g.Env.Log.Info("moving hosting off a node that is slower or busier than its fellow replicas", "name", name, "shards", relieved[name])
	}
	for _, name := range slices.Sorted(maps.Keys(restored)) {
		g.Env.Log.Info("giving a node its shards back", "name", name, "shards", restored[name])
	}
}
