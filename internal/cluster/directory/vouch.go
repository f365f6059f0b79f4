package directory

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// After a reboot no node can tell that its folder is old, so a vouch may be wrong. It then gives up later versions
// of the table, which a node that was away still has, and all would take that one's for news. So every vouch has
// the version leap beyond any that can have been given up, as the terms of Raft and the boots of the disk do.
const (
	vouchLeap         = 1 << 20
	versionsPerSecond = 256
	// lastSecond comes in 2097, and leaves a sixteenth of its versions to a table whose leader's clock said so.
	lastSecond = 15 << 36 / versionsPerSecond
)

// A leapRequest is a node's wish for that leap.
type leapRequest struct {
	from atomic.Uint64 // the table's version at the first vouch for this process
	made chan struct{}
}

// Vouch has the table's version leap.
func (d *Directory) Vouch() {
	if t := d.Table(); t != nil {
		d.leapRequest.from.CompareAndSwap(0, t.Version)
		wake.Up(d.leapRequest.made)
	}
}

// run waits for a vouch, and then asks the directory's leader until this node's table shows a leap.
// The leader cannot always tell by itself: its own replicas may have been put back together, and wait for no vouch.
func (r *leapRequest) run(d *Directory) {
	select {
	case <-d.ctx.Done():
		return
	case <-r.made:
	}
	for from := r.from.Load(); pause(d.ctx, askInterval/4, nil, nil) && leadsTo(from, d.Table()); {
		if _, err := d.callLeader(d.ctx, d.Table(), &pb.Request{Kind: &pb.Request_LeapFrom{LeapFrom: from}}); err != nil {
			d.Env.Log.Debug("could not tell the directory of a vouch", "error", err)
		}
	}
}

// leapIfAsked does nothing for a version that another vouch's leap has left behind.
func (c *controller) leapIfAsked(ctx context.Context) error {
	if from := c.leapFrom.Swap(0); from != 0 && leadsTo(from, c.state) {
		return c.commit(ctx, leap(c.state, c.Env.Now()))
	}
	return nil
}

// leap also follows the clock, since what is given up may have had vouches of its own. A wrong clock costs only that.
//
// A table changes more slowly than the clock counts. So once it has leapt, the clock alone takes it beyond what was given up.
// To add [vouchLeap] each time would put it an hour ahead, where the leap of a return to the same copies could not reach.
func leap(t *placement.Table, now time.Time) *placement.Table {
	restart, byClock := placement.RestartOf(t.Version), uint64(0)
	if uint64(now.Unix()) < lastSecond {
		byClock = restart + uint64(now.UnixMilli())*versionsPerSecond/1000
	}
	version := max(t.Version+vouchLeap, byClock)
	if t.LeaptTo > restart && byClock > t.Version {
		version = byClock
	}
	settings := t.Settings
	settings.LeaptTo, settings.Stamp = version, version
	return t.With(version, placement.Rows{Settings: &settings})
}

// offersTable reports whether a peer may have this node's table. A vouch lets a disk own to marks that it skipped, so
// the peer that has them believes it. But the vouch may have been given among copies, whose table removes the originals.
// So against such a peer it takes a majority as well, or a vouch that was given since.
func (d *Directory) offersTable(to ident.Node) bool {
	return !d.store.Peers.AccusedBy(to) || d.store.Peers.Backed()
}
