package directory

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// Vouch has the table's version leap: see [vouchLeap]. It also lets this node lead a recovery although it
// was removed. That ends if it then learns of its removal, of which the operator's word said nothing.
func (d *Directory) Vouch() {
	d.vouched.Store(true)
	if t := d.Table(); t != nil {
		d.vouchedAt.CompareAndSwap(0, t.Version)
		wake.Up(d.vouchNews)
	}
}

// askForLeap waits for a vouch, and then asks the directory's leader for the leap until this node's table shows it.
// The leader cannot always tell by itself: its own replicas may have been put back together, and wait for no vouch.
func (d *Directory) askForLeap() {
	select {
	case <-d.ctx.Done():
		return
	case <-d.vouchNews:
	}
	for from := d.vouchedAt.Load(); pause(d.ctx, askInterval/4, nil, nil); {
		t := d.Table()
		if !leadsTo(from, t) || t.ClusterVersion < d.LeapVersion {
			return
		}
		if _, err := d.callLeader(d.ctx, t, &pb.Request{Kind: &pb.Request_Leap{Leap: from}}); err != nil {
			d.Env.Log.Debug("could not tell the directory of a vouch", "error", err)
		}
	}
}

// leapIfAsked does nothing for a version that another vouch's leap has left behind.
func (g *governor) leapIfAsked(ctx context.Context) error {
	if from := g.leapFrom.Swap(0); from != 0 && leadsTo(from, g.state) {
		return g.leap(ctx)
	}
	return nil
}

const (
	versionsPerSecond = 256
	// lastSecond comes in 2097, and leaves a sixteenth of its lineage to a table whose leader's clock said so.
	lastSecond = 15 << (lineageShift - 4) / versionsPerSecond
)

// leap also follows the clock, since the history that is given up may have had vouches of its own. A wrong clock costs only that.
//
// A table changes more slowly than the clock counts. So once it has leapt, the clock alone takes it beyond what was given up.
// To add [vouchLeap] each time would put it an hour ahead, where the leap of a return to the same copies could not reach.
func (g *governor) leap(ctx context.Context) error {
	t, byClock := g.state, uint64(0)
	if now := g.Env.Now(); uint64(now.Unix()) < lastSecond {
		byClock = lineage(t.Version)<<lineageShift + uint64(now.UnixMilli())*versionsPerSecond/1000
	}
	version := max(t.Version+vouchLeap, byClock)
	if lineage(t.LeaptTo) == lineage(t.Version) && t.LeaptTo != 0 && byClock > t.Version {
		version = byClock
	}
	var rows placement.Rows
	if t.ClusterVersion >= g.HistoriesVersion {
		settings := t.Settings
		settings.LeaptTo, settings.Stamp = version, version
		rows.Settings = &settings
	}
	return g.commit(ctx, g.state.With(version, rows))
}
