package drill

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The scenarios here are no faults, so they must cost no failed request at all.

// rollingRestart stops and starts the victims one after the other.
func rollingRestart(s *stage) {
	const most = 10
	s.begin()
	for _, name := range s.victims[:min(most, len(s.victims))] {
		n := s.local.Node(name)
		s.try(n.Terminate(s.ctx))
		s.try(n.Start())
		s.awaitRest(patience, nil)
	}
	s.judgeOperation()
}

// join adds one node, which should get its share and cause no other copying.
func join(s *stage) {
	s.begin()
	before, began := s.read(s.spared), time.Now()
	n, err := s.local.Add()
	if s.try(err); err == nil {
		s.note("at rest after", s.awaitRest(patience, s.employs(len(s.chart.nodes)+1)).Sub(began))
		newcomer, others := s.read([]string{n.URL}), s.read(s.spared)
		s.count(Noted, "replicas that it took", newcomer.sum("replication_replicas"), 0)
		s.count(Noted, "replicas on the others, mean", others.mean("replication_replicas"), 0)
		s.count(Target, "replicas copied between the others", others.since(before).sum("replication_snapshots_installed_total"), 0)
	}
	s.judgeOperation()
}

// grow takes a cluster from its founders to its full size, doubling it each time.
func grow(s *stage) {
	s.begin()
	began := time.Now()
	s.addNodes()
	s.note("grown after", time.Since(began))
	s.judgeOperation()
}

// addNodes gives up after a doubling that failed or was interrupted.
func (s *stage) addNodes() {
	for len(s.local.Nodes) < s.size && s.err == nil && s.ctx.Err() == nil {
		for range min(len(s.local.Nodes), s.size-len(s.local.Nodes)) {
			_, err := s.local.Add()
			s.try(err)
		}
		s.awaitRest(5*patience, s.employs(len(s.local.Nodes)))
	}
}

// drain empties a node, removes it and stops it.
func drain(s *stage) {
	s.begin()
	began, leaver := time.Now(), s.local.Node(s.victims[0])
	order := func(action api.NodeAction) {
		s.try(leaver.Post(s.ctx, "/v1/cluster/nodes", api.NodeChange{Name: leaver.Name, Action: action}, nil))
	}
	order(api.Drain)
	s.await(began.Add(patience), func(view api.Cluster) bool {
		return slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.Name == leaver.Name && n.Replicas == 0 && !n.Directory })
	})
	order(api.Remove)
	s.try(leaver.Terminate(s.ctx))
	s.note("at rest after", s.awaitRest(patience, s.employs(len(s.chart.nodes)-1)).Sub(began))
	s.judgeOperation()
}

// hot gives one node two very busy actors. It should host fewer shards for that,
// and as many as before once they are quiet.
func hot(s *stage) {
	const actors, gap = 2, 5 * time.Millisecond
	busy := s.onVictims("hot-", actors)
	hosted := func(view api.Cluster) int {
		return view.Nodes[slices.IndexFunc(view.Nodes, func(n api.Node) bool { return n.Name == s.victims[0] })].Hosts
	}
	before := hosted(api.Cluster{Nodes: s.chart.nodes})
	s.begin()
	began, fewest := time.Now(), before
	heating, stop := context.WithCancel(s.ctx)
	var heater sync.WaitGroup
	heater.Go(func() {
		for due := began; heating.Err() == nil; due = due.Add(gap) {
			time.Sleep(time.Until(due))
			s.volleys.volley(busy, due)
		}
	})
	s.await(began.Add(patience), func(view api.Cluster) bool { fewest = hosted(view); return fewest < before })
	s.note("shed after", time.Since(began))
	s.count(Noted, "shards that it hosted before", float64(before), 0)
	s.count(Target, "and while it was hot", float64(fewest), float64(before-1))
	stop()
	heater.Wait()
	s.awaitRest(patience, func(view api.Cluster) bool {
		return hosted(view) >= before-1 && (s.Load > 0 || !slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.Shed > 0 }))
	})
	s.judgeOperation()
}

// employs wants so many nodes, all of them with replicas.
func (s *stage) employs(nodes int) func(api.Cluster) bool {
	return func(view api.Cluster) bool {
		return len(view.Nodes) == nodes && !slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.Replicas == 0 })
	}
}

func (s *stage) judgeOperation() {
	stream, _ := s.end()
	s.time(Target, "longest wait of any actor", stream.wait(1), stall)
	s.note("p99", stream.wait(0.99))

	// The workload walks away from some sends on purpose. It repeats only those that it means.
	type message struct{ actor, id string }
	attempts, failed := map[message]int{}, 0
	for _, send := range s.history.Sends {
		attempts[message{send.Actor, send.ID}]++
	}
	for _, send := range s.history.Sends {
		if send.Uncertain() && attempts[message{send.Actor, send.ID}] > 1 {
			failed++
		}
	}
	s.count(Target, "plain HTTP sends that had to be repeated", float64(failed), 0)

	now, err := s.survey(s.ctx)
	if s.try(err); err != nil {
		return
	}
	// A node that is slower or busier than its fellow replicas is meant to shed shards to them.
	// Apart from those, all should host alike, and with no load nothing should be shed.
	mean, furthest := float64(len(now.shards))/float64(len(now.nodes)), 0.0
	shedding, withTheRest, most, fewest := 0, len(now.shards), 0, len(now.shards)
	for _, n := range now.nodes {
		furthest = max(furthest, math.Abs(float64(n.Hosts+n.Shed-n.StandsIn)-mean))
		if most = max(most, n.Hosts); n.Shed > 0 {
			shedding, withTheRest = shedding+1, withTheRest-n.Hosts
		} else {
			fewest = min(fewest, n.Hosts)
		}
	}
	s.count(Noted, "nodes at the end", float64(len(now.nodes)), 0)
	mayShed := 0
	if s.Load > 0 {
		mayShed = len(now.nodes) - 1
	}
	s.count(Target, "of which have shed shards", float64(shedding), float64(mayShed))
	s.count(Noted, "shards hosted by each, mean", mean, 0)
	s.count(Target, "furthest from that, counting a shard that was shed as its first replica's", furthest, leeway(mean))
	// That figure is blind to where the shed shards went.
	rest := float64(withTheRest) / float64(max(len(now.nodes)-shedding, 1))
	s.count(Target, "most that one hosts beyond the mean of those that have shed none", float64(most)-rest, leeway(rest))
	s.count(Target, "most that one of those hosts below their mean", max(rest-float64(fewest), 0), leeway(rest))
}

// leeway is by how many shards a node may differ from the mean.
func leeway(mean float64) float64 { return math.Round(100*max(1, 0.15*mean)) / 100 }
