package directory

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
)

// A restore is a forced recovery of every shard at once: whatever the old cluster
// did after the backup is lost. So the new shards begin with a higher count of
// recoveries than the old ones can have reached, and their tokens and mail leap
// just as they would then.

const maxBackupName = 64

func (d *Directory) canRestore(r *api.Restore) error {
	if r.Backup == "" || len(r.Backup) > maxBackupName || r.Recoveries > api.MaxRecoveries {
		return api.Errorf(api.CodeInvalid, "a restore needs a backup's id, of up to %d bytes, and at most %d recoveries", maxBackupName, api.MaxRecoveries)
	}
	if r.Lineage == 0 && r.ClusterVersion >= api.LineageVersion {
		return api.Errorf(api.CodeConflict, "this keelhaul command is older than the backup, and would give calls that are made again new keys; restore with the command of the nodes' release")
	}
	for _, m := range d.members.View().Members() {
		if m.Version < r.ClusterVersion {
			return api.Errorf(api.CodeConflict, "the backup is of cluster version %d, and %s speaks only %d; upgrade it", r.ClusterVersion, m.Name, m.Version)
		}
	}
	return nil
}

// floorAfter leaves room for as many recoveries since the backup as the count does, whatever the clock says.
func floorAfter(r *api.Restore, now time.Time) (ident.Token, error) {
	byCount := ident.Token(r.Recoveries) * api.TokensPerRecovery
	known := min(r.TokensAbove, 1<<53) + api.RecoveriesPerRestore*recovery.TokensPerSecond
	return recovery.TokenFloor(now, max(byCount, known))
}

// ancestorOf is the lineage of the cluster that a restore founds. The first release's command
// gives none, and then it is the backup's cluster, with which the backup's id begins.
func ancestorOf(r *api.Restore) ident.Cluster {
	if r.Lineage != 0 {
		return ident.Cluster(r.Lineage)
	}
	cluster, _, _ := strings.Cut(r.Backup, "-")
	id, _ := strconv.ParseUint(cluster, 16, 64)
	return ident.Cluster(id)
}

// unheldRestoreVersion brought the restore that ends with its calls released.
const unheldRestoreVersion = 13

// FinishRestore lets the shards have hosts. If it releases the calls too, no turn is taken under the hold,
// and so no call is parked for that. Its errors are [*api.Error].
func (d *Directory) FinishRestore(ctx context.Context, releaseCalls bool) error {
	if t := d.Table(); releaseCalls && t != nil && t.ClusterVersion >= unheldRestoreVersion {
		return d.change(ctx, &pb.Request{Kind: &pb.Request_FinishUnheld{FinishUnheld: true}})
	}
	return d.change(ctx, &pb.Request{Kind: &pb.Request_FinishRestore{FinishRestore: true}})
}

func (c *controller) finishRestore(t *placement.Table, unheld bool) (rows placement.Rows, _ error) {
	if t.Restoring {
		rows.Settings = new(t.Settings)
		rows.Settings.Restoring = false
		if unheld {
			now, _ := c.members.Time()
			rows.Settings.CallsReleased, rows.Settings.CallsReleasedMs = t.History, now.UnixMilli()
			rows.Settings.CallsSettled = t.History
		}
	}
	return rows, nil
}
