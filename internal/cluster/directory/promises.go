package directory

import (
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// Before cluster version 7 a row could not carry its [placement.Promise], so the keeper saved the whole
// row on its own disk. Nothing writes those now. One is read if such a recovery was under way at the upgrade.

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
