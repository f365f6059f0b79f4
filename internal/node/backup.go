package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// backups is the node's part in backups and restores. It passes nothing on to
// other nodes: the caller goes to each itself, so rows cross the network once.
type backups struct {
	*life
	cuts    *journal.Cuts
	loading sync.Map // the set of *replication.Lead that wait for a restore to finish
}

func newBackups(l *life) *backups {
	return &backups{life: l, cuts: journal.NewCuts(l.disk.DB, l.disk.Fail)}
}

func (b *backups) Mark(ctx context.Context, m api.Mark) (api.Marked, error) {
	if err := b.answering(); err != nil {
		return api.Marked{}, err
	}
	m.Epoch = journal.BackupEpochFrom(m.Epoch)
	marked, err := b.host.Mark(ctx, m)
	if err != nil {
		return marked, api.Errorf(api.CodeUnavailable, "node %s does not host slice %d", b.cfg.Name, m.Slice)
	}
	t := b.directory.Table()
	marked.Table, marked.Unconfirmed = t.Version, t.Unconfirmed
	return marked, nil
}

// Hold needs no majority, nor does ReadCut: a cut is committed, and never changes.
func (b *backups) Hold(holder string, h api.Hold) (api.Held, error) {
	t := b.directory.Table()
	if t == nil {
		return api.Held{}, b.unavailable(b.directory.Waiting())
	}
	if holder == "" { // the command of an earlier release
		holder = fmt.Sprint("epoch ", h.Epoch)
	}
	if h.Release {
		b.cuts.Release(holder, h.Epoch)
	} else {
		b.cuts.Want(holder, h.Epoch)
	}
	return api.Held{
		Origin: originOf(t),
		Table:  t.Version,
		Cuts:   b.cuts.Hold(h.Epoch),
	}, nil
}

func originOf(t *placement.Table) api.Origin {
	o := api.Origin{
		Schemas: t.Schemas.Record, Cluster: t.Cluster.String(), ClusterVersion: max(t.ClusterVersion, journal.Baseline),
		Lineage: uint64(t.Lineage()), HoldDatesMs: t.HoldDates(), ServiceHolds: t.ServiceHolds,
		RetentionMs: cmp.Or(t.RetentionSet, t.Retention).Milliseconds(), LeastRetentionMs: t.LeastRetention.Milliseconds(),
		AllBreaksDated: t.ClusterVersion >= placement.DatedBackupsVersion && t.AllBreaksDated(),
		Unconfirmed:    t.Unconfirmed,
	}
	if t.RetentionSet != 0 {
		o.FirstRetentionMs = t.Retention.Milliseconds()
	}
	return o
}

func (b *backups) ReadCut(p api.CutPage) (api.Rows, error) {
	b.queue.Yield() // a page is a millisecond or two of background work
	rows, err := b.cuts.Read(p)
	if err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "node %s: %v", b.cfg.Name, err)
	}
	return rows, nil
}

// awaitRestore offers a shard for loading while its cluster is being restored, and
// reports whether it may then be hosted. Without a host there are no turns, timers,
// mail or calls.
func (b *backups) awaitRestore(lead *replication.Lead) bool {
	defer b.loading.Delete(lead)
	for {
		changed := b.directory.Changed()
		if !b.directory.Table().Restoring {
			return true
		}
		b.loading.Store(lead, nil)
		select {
		case <-changed:
		case <-lead.Done():
			return false
		}
	}
}

// restores checks that the cluster was founded for that backup.
func (b *backups) restores(backup string) error {
	switch t := b.directory.Table(); {
	case t == nil:
		return b.unavailable(b.directory.Waiting())
	case t.Backup != backup || backup == "" || t.StandsBy():
		return api.Errorf(api.CodeConflict, "cluster %v was not founded to restore backup %.100q; restore into nodes with empty data folders", t.Cluster, backup)
	}
	return nil
}

func (b *backups) Load(ctx context.Context, l api.Cargo) (api.Loaded, error) {
	if err := b.restores(l.Backup); err != nil {
		return api.Loaded{}, err
	}
	t := b.directory.Table()
	if !t.Restoring {
		return api.Loaded{}, api.Errorf(api.CodeConflict, "the restore has been finished")
	}
	if l.Coming > 0 && !b.disk.Fits(l.Coming) {
		return api.Loaded{}, b.noRoomToLoad()
	} else if l.Coming > 0 {
		return api.Loaded{}, nil
	}
	for key := range b.loading.Range {
		lead := key.(*replication.Lead)
		r := lead.Descriptor().Range
		if !r.Contains(l.Slice) || lead.Over() {
			continue
		}
		if err := b.roomToLoad(lead.Descriptor().Shard, l); err != nil {
			return api.Loaded{}, err
		}
		switch err := journal.Load(ctx, lead, l); {
		case err == nil:
			return api.Loaded{End: r.End}, nil
		case errors.Is(err, journal.ErrHosted), errors.Is(err, journal.ErrRows):
			return api.Loaded{}, api.Errorf(api.CodeConflict, "%v", err)
		default:
			return api.Loaded{}, api.Errorf(api.CodeUnavailable, "node %s could not load slice %d: %v", b.cfg.Name, l.Slice, err)
		}
	}
	return api.Loaded{}, api.Errorf(api.CodeUnavailable, "node %s does not lead slice %d", b.cfg.Name, l.Slice)
}

func (b *backups) FinishRestore(ctx context.Context, backup string, releaseCalls bool) error {
	if err := b.restores(backup); err != nil {
		return err
	}
	return b.directory.FinishRestore(ctx, releaseCalls)
}
