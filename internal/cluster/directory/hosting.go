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

// surveyEvery is how often all nodes are asked about what changes slowly: their sweeps and their room.
const surveyEvery = 3 * time.Second

// balanceHosting drives a [placement.HostBalancer]: it reads every node's counters, and writes
// what the balancer decides into the table. A shard's leader then hands over as for any change of preference.
func (c *controller) balanceHosting(ctx context.Context) {
	var sweeping sync.WaitGroup // it can wait longer for a busy node
	defer sweeping.Wait()
	sweeping.Go(func() { c.watchSweep(ctx) })
	var balancer placement.HostBalancer
	before := make(readings)
	for wake.After(ctx, c.Env.Pulse.Until(placement.SampleEvery)) {
		now := c.read(ctx, placement.SampleEvery+c.Transport.Slack())
		if changes := balancer.Next(c.Table(), now.since(before)); len(changes) > 0 {
			c.rehost(ctx, changes)
		}
		maps.Copy(before, now) // a grey node may miss a reading
	}
}

func (c *controller) rehost(ctx context.Context, changes placement.StandIns) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// If this fails, the next reading leads to the same changes.
	_ = c.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return changes.Rows(t), nil })
}

func (c *controller) watchSweep(ctx context.Context) {
	var sweep sweepWatch
	for wake.After(ctx, c.Env.Pulse.Until(surveyEvery)) {
		c.noteSweep(ctx, &sweep, c.read(ctx, surveyEvery))
	}
}

// readings are the counters of the nodes that answered.
type readings map[ident.Node]*pb.Counters

func (c *controller) read(ctx context.Context, every time.Duration) readings {
	view := c.members.View()
	nodes := slices.DeleteFunc(memberIDs(c.Table().Members), func(n ident.Node) bool { return !view.Willing(n) })
	all := make(readings, len(nodes))
	// One node that hangs must not cost the others a sample.
	ctx, cancel := context.WithTimeout(ctx, every*2/3)
	defer cancel()
	for i, o := range c.callAll(ctx, nodes, &pb.Request{Kind: &pb.Request_Count{Count: true}}) {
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
		health := placement.Health{Waiting: max(0, float64(c.WaitedNs-was.WaitedNs)/float64(elapsed))}
		health.Overloaded = c.Overloaded && !c.SlowCommits
		health.Running = max(0, float64(c.RanNs-was.RanNs)/float64(elapsed))
		if busy := c.Usage.GetBusyNs(); busy > 0 { // which is the mean of its cores
			health.Cores = float64(c.RanNs) / float64(busy)
		}
		if syncs, took := c.Syncs-was.Syncs, time.Duration(c.SyncingNs-was.SyncingNs); syncs > 0 {
			health.Sync = took / time.Duration(syncs)
		}
		earlier := make(map[uint32]*pb.Tally, len(was.Tallies))
		for _, tally := range was.Tallies {
			earlier[tally.Shard] = tally
		}
		for _, tally := range c.Tallies {
			if e := earlier[tally.Shard]; e != nil && e.Token == tally.Token && e.Turns <= tally.Turns {
				sample.Rates[ident.Shard(tally.Shard)] += float64(tally.Turns-e.Turns) / elapsed.Seconds()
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
	syncs, syncing := d.Disk.SyncTime()
	c := &pb.Counters{UptimeNs: int64(time.Since(d.created)), Syncs: int64(syncs), SyncingNs: int64(syncing)}
	if d.Env.Waited != nil {
		waited, ran := d.Env.Waited()
		c.WaitedNs, c.RanNs = int64(waited), int64(ran)
	}
	c.Usage = d.usage()
	if d.Load != nil {
		overloaded, strained := d.Load.Overloaded()
		c.Overloaded, c.SlowCommits = overloaded, overloaded && !strained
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
