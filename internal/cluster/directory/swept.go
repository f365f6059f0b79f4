package directory

import (
	"context"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// sweepWatch keeps [placement.Table.Swept] true to what the hosts report.
//
// They are not all asked at one instant. Old mail could leave a shard that has yet to be asked, and be parked
// in one that has answered. So the sweep has ended only if two readings in a row say so.
type sweepWatch struct {
	endedAt uint64 // the table's mark at the last reading, if that said so
}

// next returns what SweptAt should be.
func (w *sweepWatch) next(t *placement.Table, now readings) uint64 {
	var ended [ident.Slices]bool
	mark, before := t.SweepMark(), w.endedAt
	w.endedAt = 0
	for _, c := range now {
		for _, r := range c.Sweeps {
			if r.Start >= r.End || r.End > ident.Slices {
				continue
			}
			for s := ident.Slice(r.Start); s < ident.Slice(r.End); {
				shard := t.Locate(s)
				current := shard.Epoch == r.Epoch // or else the host is from before a recovery
				if current && !r.Ended {
					return 0
				}
				for ; s < min(shard.Range.End, ident.Slice(r.End)); s++ {
					ended[s] = ended[s] || current
				}
			}
		}
	}
	if !slices.Contains(ended[:], false) {
		w.endedAt = mark
	}
	if w.endedAt == mark && before == mark {
		return mark
	}
	return t.SweptAt
}

// noteSweep saves a change of that fact. If it fails, the next reading leads to the same change.
func (c *controller) noteSweep(ctx context.Context, w *sweepWatch, now readings) {
	t := c.Table()
	sweptAt := w.next(t, now)
	if sweptAt == t.SweptAt {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := c.submit(ctx, func(t *placement.Table) (placement.Rows, error) {
		settings := t.Settings
		settings.SweptAt = sweptAt
		return placement.Rows{Settings: &settings}, nil
	})
	if err == nil && sweptAt != 0 {
		c.Env.Log.Info("the sweep has ended: every old value that this program can read is in the present form")
	}
}

// sweeps is this node's part of a reading.
func (d *Directory) sweeps() (all []*pb.Sweep) {
	d.Load.Sweeps(func(r ident.Range, epoch uint32, ended bool) {
		all = append(all, &pb.Sweep{Start: uint32(r.Start), End: uint32(r.End), Epoch: epoch, Ended: ended})
	})
	return all
}
