package directory

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// fewestSyncs is how many syncs a sample needs for their mean time to say anything, unless they fill a quarter of it.
const fewestSyncs = 20

// balanceHosting drives a [placement.HostBalancer]: it reads every node's counters, and writes
// what the balancer decides into the table. A shard's leader then hands over as for any change of preference.
func (c *controller) balanceHosting(ctx context.Context) {
	balancer := sharedBalancer{turn: make(chan struct{}, 1)}
	var glancing sync.WaitGroup
	defer glancing.Wait()
	glancing.Go(func() { c.watchForGrey(ctx, &balancer) })
	var before readings
	var sweep sweepWatch
	for wake.After(ctx, c.Env.Pulse.Until(placement.SampleEvery)) {
		now := c.readAll(ctx)
		c.noteSweep(ctx, &sweep, now)
		c.rehost(ctx, &balancer, func(t *placement.Table) placement.StandIns { return balancer.Next(t, now.since(before, fewestSyncs)) })
		before = now
	}
}

// readings are the counters of the nodes that answered.
type readings map[ident.Node]*pb.Counters

func (c *controller) readAll(ctx context.Context) readings {
	return c.read(ctx, &pb.Request{Kind: &pb.Request_Count{Count: true}}, placement.SampleEvery)
}

func (c *controller) read(ctx context.Context, request *pb.Request, every time.Duration) readings {
	view := c.members.View()
	nodes := slices.DeleteFunc(memberIDs(c.Table().Members), func(n ident.Node) bool { return !view.Willing(n) })
	all := make(readings, len(nodes))
	// One node that hangs must not cost the others a sample.
	ctx, cancel := context.WithTimeout(ctx, every*2/3)
	defer cancel()
	for i, o := range c.callAll(ctx, nodes, request) {
		if c := o.answer.GetCounters(); c != nil {
			all[nodes[i]] = c
		}
	}
	return all
}

// since turns two readings into rates. It leaves out a node that has restarted, and a shard that has changed hosts.
func (now readings) since(before readings, fewestSyncs int64) placement.Sample {
	sample := placement.Sample{Health: make(map[ident.Node]placement.Health), Rates: make(map[ident.Shard]float64)}
	for node, c := range now {
		was := before[node]
		if was == nil || c.UptimeNs <= was.UptimeNs || c.Syncs < was.Syncs {
			continue
		}
		elapsed := time.Duration(c.UptimeNs - was.UptimeNs)
		health := placement.Health{Waiting: max(0, float64(c.WaitedNs-was.WaitedNs)/float64(elapsed)), Overloaded: c.Overloaded}
		health.Running = max(0, float64(c.RanNs-was.RanNs)/float64(elapsed))
		if c.IdledNs != 0 && was.IdledNs != 0 {
			health.Idle = new(max(0, float64(c.IdledNs-was.IdledNs)/float64(elapsed)))
		}
		if syncs, took := c.Syncs-was.Syncs, time.Duration(c.SyncingNs-was.SyncingNs); syncs >= fewestSyncs || syncs > 0 && took >= elapsed/4 {
			health.Sync = took / time.Duration(syncs)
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
		health.ReadsAll, health.Outdated = c.ReadsAll, c.Outdated
		sample.Health[node] = health
		for _, shard := range c.Unreadable {
			if sample.Unreadable == nil {
				sample.Unreadable = make(map[ident.Shard]ident.Node)
			}
			sample.Unreadable[ident.Shard(shard)] = node
		}
	}
	return sample
}

// counters are this node's own.
func (d *Directory) counters() *pb.Counters {
	c := d.glance()
	c.Usage = d.usage()
	if d.Env.Idled != nil {
		c.IdledNs = int64(d.Env.Idled())
	}
	if d.Load != nil {
		c.Sweeps = d.sweeps()
		outdated, shards := d.Load.Outdated()
		c.ReadsAll, c.Outdated = !outdated, outdated
		for _, shard := range shards {
			c.Unreadable = append(c.Unreadable, uint32(shard))
		}
		d.Load.Turns(func(shard ident.Shard, token ident.Token, turns uint64) {
			c.Tallies = append(c.Tallies, &pb.Tally{Shard: uint32(shard), Token: uint64(token), Turns: turns})
		})
	}
	return c
}

// logStandIns says which nodes a version of the table has relieved of shards, or given some back.
func (c *controller) logStandIns(old, next *placement.Table, changed []placement.Shard) {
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
		c.Env.Log.Info("moving hosting off a node that is slower or busier than its fellow replicas", "name", name, "shards", relieved[name])
	}
	for _, name := range slices.Sorted(maps.Keys(restored)) {
		c.Env.Log.Info("giving a node its shards back", "name", name, "shards", restored[name])
	}
}
