package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/archive/replay"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Scratch is an empty folder in which a cut can be rebuilt. The caller removes it.
type Scratch struct {
	Env    env.Env
	Dir    string
	Memory int64 // for its caches and buffers
}

// Extract writes the cut that an archive's record has made as a backup. A cut always gives the
// same manifest, so an interrupted [Restore] may be resumed from another extraction.
func Extract(ctx context.Context, a *archive.Archive, cut *archive.Record, scratch Scratch, to Store,
	o Options) (*Manifest, error) {
	if err := vacant(ctx, to, manifestName); errors.Is(err, fs.ErrExist) {
		return nil, errOccupied
	} else if err != nil {
		return nil, err
	}
	origin, err := a.Origin(ctx, cut)
	if err != nil {
		return nil, err
	} else if origin.ClusterVersion > journal.Version {
		return nil, fmt.Errorf("the archive is of cluster version %d, which this command cannot read; use the "+
			"command of the nodes' release", origin.ClusterVersion)
	}
	d, err := disk.Open(scratch.Env, scratch.Dir, "scratch", disk.WithMemory(scratch.Memory))
	if err != nil {
		return nil, err
	}
	defer d.Close()
	shards, err := replay.Cut(ctx, a, cut, d, replay.Options{
		Parallel: o.parallel(),
		Begin:    func(step string, total int, unit string) func(int, int) { return o.begin(step, total, unit).add },
	})
	if err != nil {
		return nil, errors.Join(a.Explain(ctx, cut, err), d.Err())
	}

	m := &Manifest{Format: formatOf(origin), Began: cut.Cut.From, Origin: origin, Shards: make([]Shard, len(shards))}
	m.ID = fmt.Sprintf("%s-%d-%.12s", origin.Cluster, cut.Cut.Epoch, cut.Digest)
	progress := o.begin("Writing", len(shards), "shards")
	all, writing := errgroup.WithContext(ctx)
	all.SetLimit(o.parallel())
	for i, s := range shards {
		m.Shards[i].Cut = s.Cut
		all.Go(func() error {
			return m.writeShard(writing, to, &m.Shards[i], progress, func(after []byte) (api.Rows, error) {
				if writing.Err() != nil {
					return nil, context.Cause(writing)
				}
				return s.Page(after)
			})
		})
	}
	if err := errors.Join(all.Wait(), d.Err()); err != nil {
		return nil, err
	}
	return m, m.finish(ctx, to)
}
