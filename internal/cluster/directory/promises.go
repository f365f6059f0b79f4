package directory

import (
	"context"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// Before [Config.ReplayVersion] a row cannot carry its [placement.Promise], since an older node would drop it.
// The keeper then saves the whole row on its own disk before the table gets it, and tells each later survey.
// A keeper that runs an earlier release cannot, and takes what it can read.

// handOverPromises takes the promises out of a plan's rows, and has their keepers save them.
func (d *Directory) handOverPromises(ctx context.Context, t *placement.Table, rows []placement.Shard, saved map[ident.Node][]placement.Shard) error {
	var keepers []ident.Node
	asked := make(map[ident.Node][]placement.Shard)
	for i, row := range rows {
		if _, able := saved[row.Replicas[0]]; able && row.FromSetAside {
			keepers, asked[row.Replicas[0]] = append(keepers, row.Replicas[0]), append(asked[row.Replicas[0]], row)
		}
		rows[i].Promised = placement.Promise{}
	}
	slices.Sort(keepers)
	for _, n := range slices.Compact(keepers) {
		if _, err := d.call(ctx, n, &pb.Request{Kind: &pb.Request_Promise{Promise: encodeRows(placement.Rows{Shards: asked[n]})}}); err != nil {
			return api.Errorf(api.CodeUnavailable, "could not tell %s of the plan, and nothing was done: %s", nameOf(t, n), asProblem(err).Detail)
		}
	}
	return nil
}

// savePromises serves that request. A row stays until a later plan has one for the same shard.
func (d *Directory) savePromises(u *pb.Update) error {
	b := d.Disk.DB.NewBatch()
	defer b.Close()
	promises.write(b, &pb.Update{Shards: u.GetShards()})
	return d.Disk.Sync(b)
}

func (d *Directory) savedPromises() (*pb.Update, error) {
	return merge(d.Disk.DB, promises.span().Start, promises.span().End)
}

// withPromise gives a row the promise that its keeper has saved for that very recovery, if it has none.
func withPromise(row placement.Shard, saved []placement.Shard) placement.Shard {
	for _, s := range saved {
		same := s.ID == row.ID && s.Epoch == row.Epoch && s.Range == row.Range
		if same && row.FromSetAside && row.Promised == (placement.Promise{}) {
			row.Promised = s.Promised
		}
	}
	return row
}

// withPromises is the table to plan by.
func (f *findings) withPromises() *placement.Table {
	rows := mapped(f.table.Shards, func(s placement.Shard) placement.Shard { return withPromise(s, f.promises[s.Replicas[0]]) })
	return f.table.With(f.table.Version, placement.Rows{Shards: rows})
}
