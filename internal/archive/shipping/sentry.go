package shipping

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

const (
	// quietFor is how long a node goes without news of a record before it looks for a seal itself.
	quietFor = 1500 * time.Millisecond
	// lookAgain is the pause between looks, and lookAgainSoon that of a node which waits to host.
	lookAgain, lookAgainSoon = 500 * time.Millisecond, 100 * time.Millisecond
	// A look gets twice the time of the last, within these bounds.
	leastLook, mostLook = time.Second, storeTimeout
)

// sentry keeps a node from hosting once a standby may have sealed the archive. Both clusters would
// otherwise fire the same timers, and make the same calls. It does nothing until the cluster has agreed
// to have a standby, before which none can be promoted, or may have forgotten that it has.
//
//   - A node hosts only while it has a [lease]. So a region that returns or wakes stays silent,
//     and one that has lost the archive falls silent in time.
//   - A node looks for a seal whenever the recorder falls silent, which a seal makes it do.
//   - A node that finds a seal puts that in the table, so that it holds for all nodes, and without the archive.
type sentry struct {
	Config
	place     *place
	lease     *lease
	clearance *clearance

	// Only run uses these.
	archive *archive.Archive
	tail    *archive.Tail

	heardAt atomic.Pointer[time.Time] // of a record
	sealed  atomic.Pointer[seal]
}

// seal is one of the archive that was started at one time.
type seal struct {
	started   int64
	successor string
}

func (s *sentry) successor(settings api.Archiving) string {
	if found := s.sealed.Load(); found != nil && found.started == settings.StartedMs {
		return found.successor
	}
	return settings.Successor
}

// stopped reports whether the table says that the cluster is to host nothing, whatever the archive has from now on.
func stopped(t *placement.Table) bool { return t.Archive.Successor != "" || t.Diverged() }

func needsLease(t *placement.Table) bool { return t.Archive.NeedsLease() && !stopped(t) }

func (s *sentry) mayHost(t *placement.Table) bool {
	return s.mayLead(t) && (t == nil || t.Archive.NeedsLease() || s.clearance.holds(t))
}

// mayLead needs no [clearance], since only a shard's leader can compare its log with the archive.
func (s *sentry) mayLead(t *placement.Table) bool {
	switch {
	case t == nil:
		return true
	case stopped(t) || s.successor(t.Archive) != "":
		return false
	case !t.Archive.NeedsLease():
		return true
	}
	return s.lease.holds(t.Archive)
}

// refusal is for the orders that a cluster which has stopped does not take.
func (s *sentry) refusal(t *placement.Table) error {
	if successor := s.successor(t.Archive); successor != "" {
		return api.Errorf(api.CodeConflict, "cluster %s has been promoted in place of this one; to have this one work "+
			"beside it all the same, run `keelhaul archive stop --revive`", successor)
	} else if t.Diverged() {
		return api.Errorf(api.CodeConflict, "the archive has turns that these disks lack; see `keelhaul doctor`, or to "+
			"have them work without it all the same, run `keelhaul archive stop --revive`")
	}
	return nil
}

// mayStop guards the end of the archive, which is the end of the sentry's watch too.
func (s *sentry) mayStop(t *placement.Table, asked api.StopArchive) error {
	switch settings, err := t.Archive, s.refusal(t); {
	case asked.Revive:
		return nil
	case err != nil:
		return err
	case settings.Followed && !asked.NoStandby:
		return api.Errorf(api.CodeConflict, "this cluster has had a standby, and without its archive would go on "+
			"working beside one that is promoted; see that none has been, empty the standbys' nodes, and add "+
			"--no-standby")
	case settings.NeedsLease() && !asked.NoStandby:
		return api.Errorf(api.CodeConflict, "this cluster has not written to its archive since its recovery, and may "+
			"have a standby that the survivors never heard of; see that it has none, and add --no-standby")
	}
	return nil
}

func (s *sentry) run(ctx context.Context) {
	for patience := leastLook; ; wake.After(ctx, lookAgain) {
		t := awaitTable(ctx, s.Config, needsLease)
		if t == nil {
			return
		}
		settings, heardAt := t.Archive, s.heardAt.Load()
		if s.successor(settings) == "" && (heardAt == nil || time.Since(*heardAt) >= quietFor) {
			// The lease covers a look that fails, and the renewer reports the archive's trouble.
			_ = inTime(ctx, &patience, func(ctx context.Context) error { return s.look(ctx, t) })
		}
		if settings.Successor = s.successor(settings); settings.Successor != "" {
			settings.Followed = true
			_ = s.Configure(ctx, settings) // it is repeated until the table has it
		}
	}
}

func (s *sentry) look(ctx context.Context, t *placement.Table) error {
	if a := s.place.at(t.Archive); a != s.archive {
		s.archive, s.tail = a, a.Tail()
	}
	newest, err := s.tail.Newest(ctx)
	if err == nil && newest.Seal != nil && newest.Cluster == t.Cluster {
		s.sealed.Store(&seal{t.Archive.StartedMs, newest.Seal.Successor.String()})
		s.Env.Log.Error("a standby has been promoted in place of this cluster, which hosts nothing from now on",
			"successor", newest.Seal.Successor)
	}
	return err
}

// inTime gives the archive little time at first, so that a request which hangs does not hold up the next for long.
func inTime(ctx context.Context, patience *time.Duration, ask func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, *patience)
	defer cancel()
	began := time.Now()
	err := ask(ctx)
	if err == nil || ctx.Err() != nil {
		*patience = min(max(2*time.Since(began), leastLook), mostLook)
	}
	return err
}

// whileMarked ends a context once the archive has been stopped or started again.
func whileMarked(ctx context.Context, c Config, mark string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		awaitTable(ctx, c, func(t *placement.Table) bool { return t.Archive.Mark != mark })
	}()
	return ctx, cancel
}

// awaitTable returns the table once it passes a test, or nil at the end of ctx.
func awaitTable(ctx context.Context, c Config, passes func(*placement.Table) bool) *placement.Table {
	for ctx.Err() == nil {
		changed, t := c.Changed(), c.Table()
		if t != nil && passes(t) {
			return t
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}
