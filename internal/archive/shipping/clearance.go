package shipping

import (
	"context"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// clearance keeps disks that may all have gone back to a snapshot from hosting, until the archive has been asked.
// They look like those of any cluster whose machines have all rebooted, and only the archive can tell the two apart.
//
// A node is cleared, for the life of its process, if its page proves its disk current, if a peer is cleared, or if it
// is the recorder and has found nothing against the logs. So no outage of the archive stops a cluster that runs.
// A second start has a page that agrees, so the recorder notes in the table that such proof does not count for now.
type clearance struct {
	disk    *disk.Disk
	granted atomic.Bool
}

func (c *clearance) grant() { c.granted.Store(true) }

// holds also grants it whenever none is needed, so that no later setting stops a node that has hosted.
func (c *clearance) holds(t *placement.Table) bool {
	if c.granted.Load() {
		return true
	}
	needless := !t.Archive.On() || t.ClusterVersion < divergedVersion || t.DisksNeverRestored && !t.Unconfirmed
	if needless || c.disk.Origin().Verdict == disk.PageAgrees && t.Archive.Uncompared == 0 {
		c.grant()
	}
	return c.granted.Load()
}

// noteClearance brings the table in line with what the recorder and its peers know. A later round repeats what fails.
func (r *recorder) noteClearance(ctx context.Context, t *placement.Table) {
	if !r.clearance.holds(t) {
		r.askPeers(ctx, t)
	}
	report := api.Archiving{Place: t.Archive.Place, StartedMs: t.Archive.StartedMs, Uncompared: t.History}
	if report.Compared = r.clearance.holds(t); report.Compared == (t.Archive.Uncompared != 0) {
		_ = r.Configure(ctx, report)
	}
}
