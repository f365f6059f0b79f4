package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/ops/bench"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
)

// incident is what happens to a cluster at its [Peak].
type incident struct {
	play   func(ctx context.Context, c *cluster.Cluster, until time.Time) error
	hold   time.Duration
	outage bool // it is a fault, so there is a failover
}

const outageHold = 22 * time.Second

// aftermath is for how long the load goes on. A longer outage takes longer to catch up on.
func (i incident) aftermath() time.Duration {
	if i.outage && i.hold > outageHold {
		return secondsAfter*time.Second + i.hold - outageHold
	}
	return secondsAfter * time.Second
}

var incidents = map[string]incident{
	"zone":        {play: loseZone(Pause), hold: outageHold, outage: true},
	"zone-killed": {play: loseZone(Kill), hold: outageHold, outage: true},
	"rolling":     {play: operate(deploy), hold: time.Minute},
	"join":        {play: operate(addNode), hold: time.Minute},
	"drain":       {play: operate(removeNode), hold: time.Minute},
}

// Incidents returns the names of what a [Peak] can play.
func Incidents() []string { return slices.Sorted(maps.Keys(incidents)) }

func loseZone(fault Fault) func(context.Context, *cluster.Cluster, time.Time) error {
	return func(ctx context.Context, c *cluster.Cluster, until time.Time) error {
		hands := &ownHands{cluster: c, fault: fault}
		for i := peakZones - 1; i < len(c.Nodes); i += peakZones {
			hands.victims = append(hands.victims, c.Nodes[i].Name)
		}
		err := hands.strike()
		wake.After(ctx, time.Until(until))
		return errors.Join(err, hands.heal())
	}
}

// operate wants an operation to be over in its time, so that all of it is measured.
func operate(operation func(context.Context, *cluster.Cluster) error) func(context.Context, *cluster.Cluster, time.Time) error {
	return func(ctx context.Context, c *cluster.Cluster, until time.Time) error {
		ctx, cancel := context.WithDeadline(ctx, until)
		defer cancel()
		if err := operation(ctx, c); err != nil {
			return fmt.Errorf("the operation failed, or took longer than --hold: %w", err)
		}
		return nil
	}
}

// deploy restarts each node as soon as the last has caught up, as docs/operating.md allows.
func deploy(ctx context.Context, c *cluster.Cluster) error {
	for _, n := range c.Nodes {
		if err := errors.Join(n.Terminate(ctx), n.Start(), eventually(ctx, func() bool { return n.Get(ctx, "/readyz?caught_up=true", nil) == nil })); err != nil {
			return err
		}
	}
	return nil
}

func addNode(ctx context.Context, c *cluster.Cluster) error {
	n, err := c.Add()
	if err != nil {
		return err
	}
	return awaitNode(ctx, c, n.Name, func(view api.Cluster, n api.Node) bool { return n.Hosts > 0 && view.Shards.Moving == 0 })
}

func removeNode(ctx context.Context, c *cluster.Cluster) error {
	leaver := c.Nodes[len(c.Nodes)-1]
	order := func(action api.NodeAction) error {
		return c.Nodes[0].Post(ctx, "/v1/cluster/nodes", api.NodeChange{Name: leaver.Name, Action: action}, nil)
	}
	if err := order(api.Drain); err != nil {
		return err
	}
	if err := awaitNode(ctx, c, leaver.Name, func(_ api.Cluster, n api.Node) bool { return n.Replicas == 0 && !n.Directory }); err != nil {
		return err
	}
	return errors.Join(order(api.Remove), leaver.Terminate(ctx))
}

func awaitNode(ctx context.Context, c *cluster.Cluster, name string, wanted func(api.Cluster, api.Node) bool) error {
	return eventually(ctx, func() bool {
		var view api.Cluster
		return c.Nodes[0].Get(ctx, "/v1/cluster", &view) == nil &&
			slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.Name == name && wanted(view, n) })
	})
}

func eventually(ctx context.Context, holds func() bool) error {
	for !holds() {
		if !wake.After(ctx, 250*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

func (i incident) judge(o *Outcome, r *bench.Result) error {
	over := secondsBefore + int(i.hold/time.Second)
	o.find(Finding{Name: "events", Value: r.Rate, Unit: "/s"})
	if i.outage {
		outage, err := r.Outage(secondsBefore, over)
		if err != nil {
			return err
		}
		for _, p := range outage.Phases {
			o.find(Finding{p.Name + ": p99", p.P99, " ms", Target, ms(bench.OutageP99)})
			o.find(Finding{p.Name + ": p99.9", p.P999, " ms", Target, ms(bench.OutageTail)})
			o.find(Finding{p.Name + ": the median second's p99", p.MedianSecond, " ms", Target, ms(bench.OutageP99)})
			o.find(Finding{p.Name + ": the worst second's p99", p.WorstSecond, " ms", Target, ms(bench.OutageTail)})
		}
	} else {
		before, during := r.Phase("before", 0, secondsBefore), r.Phase("during", secondsBefore, over+secondsAfter)
		o.find(Finding{Name: "before: p99", Value: before.P99, Unit: " ms"})
		o.find(Finding{Name: "before: the worst second's p99", Value: before.WorstSecond, Unit: " ms"})
		o.find(Finding{Name: "from then on: p99", Value: during.P99, Unit: " ms"})
		o.find(Finding{"from then on: the worst second's p99", during.WorstSecond, " ms", Target, ms(operationP99)})
	}
	o.find(Finding{"longest wait", r.Latency.Ms(100), " ms", Target, ms(bench.OutageLongest)})
	o.find(Finding{"unsent", float64(r.Counts.Unsent), "", Target, 0})
	o.find(Finding{"wrong answers", float64(r.Wrong), "", Promise, 0})
	o.Problem, o.Figures = strings.Join(r.Examples, "\n"), r.Figures("")
	return nil
}
