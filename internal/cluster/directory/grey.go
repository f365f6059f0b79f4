package directory

import (
	"context"
	"maps"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// watchForGrey has a loop of its own, since it cannot wait as long for a distant node.
func (c *controller) watchForGrey(ctx context.Context, balancer *sharedBalancer) {
	before := make(readings)
	for wake.After(ctx, c.Env.Pulse.Until(placement.GlanceEvery)) {
		now := c.read(ctx, &pb.Request{Kind: &pb.Request_Glance{Glance: true}}, placement.GlanceEvery)
		c.rehost(ctx, balancer, func(t *placement.Table) placement.StandIns { return balancer.Glance(t, now.since(before, 1).Health) })
		maps.Copy(before, now) // a grey node may miss a reading
	}
}

// sharedBalancer is locked from a decision until the table has it, so that the next one allows for that.
type sharedBalancer struct {
	placement.HostBalancer
	turn chan struct{}
}

func (c *controller) rehost(ctx context.Context, b *sharedBalancer, decide func(*placement.Table) placement.StandIns) {
	b.turn <- struct{}{}
	defer func() { <-b.turn }()
	if changes := decide(c.Table()); len(changes) > 0 {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		// If this fails, the next reading leads to the same changes.
		_ = c.submit(ctx, func(t *placement.Table) (placement.Rows, error) { return changes.Rows(t), nil })
	}
}

// glance is those of this node's counters that show whether it is grey.
func (d *Directory) glance() *pb.Counters {
	syncs, syncing := d.Disk.SyncTime()
	c := &pb.Counters{UptimeNs: int64(time.Since(d.created)), Syncs: int64(syncs), SyncingNs: int64(syncing)}
	if d.Env.Waited != nil {
		waited, ran := d.Env.Waited()
		c.WaitedNs, c.RanNs = int64(waited), int64(ran)
	}
	c.Overloaded = d.Load != nil && d.Load.Overloaded()
	return c
}
