package directory

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// SetRetention changes how long history is kept. Each shard follows with its next entry. Its errors are [*api.Error].
func SetRetention(ctx context.Context, d *Directory, ms int64) error {
	t, err := d.enrolled()
	if err != nil {
		return err
	} else if ms < minRetention.Milliseconds() || ms > maxRetention.Milliseconds() {
		return api.Errorf(api.CodeInvalid, "retention must be from %v to 100 years, not %d ms", minRetention, ms)
	} else if t.ClusterVersion < api.RetentionVersion {
		return api.Errorf(api.CodeConflict, "the retention can be changed from cluster version %d on, "+
			"so upgrade every node and drop --cluster-version", api.RetentionVersion)
	}
	return d.order(ctx, t, &pb.Request{Kind: &pb.Request_RetentionMs{RetentionMs: ms}})
}

func setRetention(t *placement.Table, ms int64) (rows placement.Rows, _ error) {
	wanted := time.Duration(ms) * time.Millisecond
	if _, least := t.Retentions(); wanted != t.StatedRetention() {
		rows.Settings = new(t.Settings)
		rows.Settings.RetentionSet, rows.Settings.LeastRetention = wanted, min(least, wanted)
	}
	return rows, nil
}
