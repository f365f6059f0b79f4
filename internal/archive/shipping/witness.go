package shipping

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// The archive is a witness. It has only committed entries, and only a recovery, which is counted, takes those from a
// log. So a shard that lacks what the archive has is on an old copy of its disks. The recorder then writes nothing,
// and puts that in the table, which stops the cluster for the rest of its history.

// divergedVersion is the cluster version whose table can say so.
const divergedVersion = 14

// diverged is the evidence that a cluster is not the one whose turns the archive has.
type diverged struct{ error }

func divergedf(format string, args ...any) error { return diverged{fmt.Errorf(format, args...)} }

const (
	// yieldFor is how long a cluster that has just started leaves the next record to another, once that is due.
	// After leastOutage without the archive it is yieldAfterOutage, since the other may still wait for a request.
	yieldFor, leastOutage, yieldAfterOutage = 5 * time.Second, 5 * time.Second, storeTimeout + 5*time.Second
	// yieldAtHome is the same for disks that have restarted on their machines. It lets a cluster that runs go first,
	// and one on other machines last.
	yieldAtHome = 2 * time.Second
	// rivalRecords is how many records show that their writer lives. Fewer may be the last of one that has died.
	rivalRecords = 3
)

// writer is the history whose recorder this node has seen write a record since it started, if there is one.
type writer struct{ atomic.Pointer[writing] }

type writing struct {
	history  ident.History
	spell    uint64 // of the node's majority lease
	followed bool   // by a standby
	// cut says that one of those records had a cut. Any other may have been made without a look at the shards' logs.
	cut bool
}

func (w *writer) is(h ident.History) bool {
	seen := w.Load()
	return seen != nil && seen.history == h
}

// isFollowed reports whether it has also written for a standby.
func (w *writer) isFollowed(h ident.History) bool {
	seen := w.Load()
	return seen != nil && seen.history == h && seen.followed
}

// ranOn reports whether it has also made a cut, and the node has been in its majority ever since it learnt that.
// The cluster has then not been put back or replaced.
func (w *writer) ranOn(h ident.History, spell uint64) bool {
	seen := w.Load()
	return seen != nil && seen.history == h && seen.spell == spell && seen.cut
}

// newcomer decides when a cluster that has just started, or been recovered, may add to its archive. It may be a copy
// that is level with the archive. If it wrote first, it would be the original that forks from the archive, and stops.
type newcomer struct {
	seen         *archive.Record // the first that had the logs as they are
	seenAt       time.Time
	overtaken    int
	failingSince time.Time
	outage       bool
}

// failed is told of a look at the archive that has.
func (n *newcomer) failed(began time.Time) { n.failingSince = cmp.Or(n.failingSince, began) }

// patience bounds a look. The yield after an outage begins only when one succeeds, so one that hangs is given up
// early. It grows with the time for which looks have failed, since the store may only be slow.
func (n *newcomer) patience(now time.Time) time.Duration {
	return min(leastOutage+now.Sub(cmp.Or(n.failingSince, now))/2, storeTimeout)
}

var errYielding = errors.New("the cluster has just started or been recovered, and first makes sure that no other " +
	"copy of it writes there")

// look is shown the newest record. It returns nil once no other copy of the cluster can be expected to follow that.
func (n *newcomer) look(last *archive.Record, t *placement.Table, atHome bool, now time.Time) error {
	if !n.failingSince.IsZero() && time.Since(n.failingSince) > leastOutage {
		n.seen, n.outage = nil, true
	}
	n.failingSince = time.Time{}
	same := func(a, b archive.Generation) bool { return a.ID == b.ID && a.Shipped == b.Shipped }
	if n.seen == nil || !slices.EqualFunc(n.seen.Generations, last.Generations, same) {
		if n.seen != nil {
			n.overtaken++
		}
		n.seen, n.seenAt = last, time.Now()
	}
	yield := yieldFor
	if n.outage {
		yield = yieldAfterOutage
	}
	waited, due := time.Since(n.seenAt), last.Schedule.CutEvery()+yieldFor
	if atHome {
		yield, due = 0, min(last.Schedule.CutEvery(), t.Archive.CutEvery())+yieldAtHome
	}
	switch {
	case n.overtaken >= rivalRecords && last.History != t.History:
		return divergedf("history %v, which a recovery has given up, still adds to it", last.History)
	case waited < yield, waited < due && now.Before(last.Cut.Until.Add(due)):
		return errYielding
	}
	return nil
}

// atHome reports whether the node's disk last ran on this machine, and in the newest record's history.
// That is no proof of an original, since a copy that has been restarted can say as much.
func (r *recorder) atHome(t *placement.Table) bool {
	return r.Disk.Origin().Verdict == disk.PageAgrees && r.last.History == t.History
}

// Testify reads what the archive has to say about a recovery's plan. It is nil if there is no archive.
func (a *Agent) Testify(ctx context.Context, t *placement.Table, plan api.Recovery) *api.ArchivedTurns {
	if !t.Archive.On() {
		return nil
	}
	found := &api.ArchivedTurns{Place: t.Archive.Place}
	last, err := a.place.at(t.Archive).Newest(ctx)
	if err == nil && last.Cluster != t.Cluster {
		err = fmt.Errorf("it is of cluster %v", last.Cluster)
	}
	if err != nil {
		found.Unread = err.Error()
		return found
	}
	if last.Seal != nil {
		found.Successor = last.Seal.Successor.String()
	}
	if last.Cut.Record != 0 {
		found.CutMs = last.Cut.Until.UnixMilli()
	}
	if !recovery.HistoryOf(t).Knows(last.History) {
		found.History = last.History
	}
	for _, s := range plan.Shards {
		ahead := func(g archive.Generation) bool { return hasMore(g, s) }
		if found.History != 0 || t.Diverged() || slices.ContainsFunc(last.Generations, ahead) {
			found.Ahead = append(found.Ahead, s.Shard)
		}
	}
	return found
}

// hasMore reports whether a generation has entries of a shard's slices that the shard's recovery would not keep.
func hasMore(g archive.Generation, s api.ShardRecovery) bool {
	kept := cmp.Or(s.SplitFrom, s.PartOf, s.Shard) // whose log it is
	switch {
	case g.End <= s.Start || s.End <= g.Start:
		return false
	case s.Empty || s.SetAside != nil && s.SetAside.Unreadable > 0:
		return true
	case g.Shard == kept:
		return g.Shipped.Index > s.LastEntry
	}
	// One has split from the other. If that is the archive's, the keeper has missed the split.
	return s.Start <= g.Start && g.End <= s.End
}
