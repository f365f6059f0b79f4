package directory

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A row's [placement.Shard.LogFrom] has its keeper replay a log from a store that another node has set aside.
// The plan has promised those entries. So if they cannot be had the shard waits, until they can, or
// until an operator confirms a new plan that goes without them.

// replay restarts a group of which this node is the keeper.
func (d *Directory) replay(t *placement.Table, row *placement.Shard) error {
	err := errors.New("that node is not running")
	if d.members.View().Alive(row.LogFrom) {
		err = d.store.RecoverWithLog(row.LogFrom, row.ID, row.Range, row.Generation, row.Epoch, row.Promised.Shard, row.Promised.Last)
	}
	if err != nil {
		return fmt.Errorf("replaying the log that %s has set aside: %w; if that disk is lost, or either is a copy that has run elsewhere, "+
			"move it out of the data folder or stop its node, and run `keelhaul recover` again", nameOf(t, row.LogFrom), err)
	}
	return nil
}

// sendLog serves a keeper's stream.
func (d *Directory) sendLog(_ ident.Node, conn net.Conn) {
	d.mu.Lock()
	serves := d.started.Load() && d.ctx.Err() == nil
	if serves {
		d.running.Add(1)
		defer d.running.Done()
	}
	d.mu.Unlock()
	if !serves {
		return
	}
	defer context.AfterFunc(d.ctx, func() { conn.Close() })()
	if err := d.store.SendLog(conn, d.findDonor); err != nil {
		d.Env.Log.Warn("could not read a log on the disk that was set aside", "error", err)
		d.surveyor.forget() // so that the next plan knows what is left of it
	}
}

// findDonor opens the store that has the furthest log which fits.
func (d *Directory) findDonor(ctx context.Context, replay replication.Replay) (*disk.Remains, replication.Salvageable, error) {
	inv, err := d.inventory(ctx)
	if err != nil {
		return nil, replication.Salvageable{}, err
	}
	var best *keptReplica
	for _, r := range inv.replicas {
		if replay.Fits(r.Salvageable) && !r.store.Doubted() && (best == nil || r.Log.Later(best.Log)) {
			best = &r
		}
	}
	if best == nil || d.promisedMoreThan(best) {
		inv.fellShort.Store(true)
	}
	if best == nil {
		return nil, replication.Salvageable{}, errors.New("it has set aside no disk with a log that fits")
	}
	remains, err := best.store.Open()
	if disk.IsDamage(err) {
		d.surveyor.forget()
	}
	return remains, best.Salvageable, err
}

// promisedMoreThan reports whether a keeper waits for more of this log than was found. It will refuse what it gets.
func (d *Directory) promisedMoreThan(r *keptReplica) bool {
	t, last := d.Table(), ident.Entry{Index: r.LastIndex, Term: r.LastTerm}
	return t != nil && slices.ContainsFunc(t.Shards, func(s placement.Shard) bool {
		return s.Recovering && s.LogFrom == d.Self.ID && s.Range.Overlaps(r.Range) && s.Promised.Last.Later(last)
	})
}
