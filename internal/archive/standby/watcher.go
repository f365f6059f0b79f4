package standby

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

const (
	// watchEvery adds to the time of a promotion, and not to its loss: that goes by the archive itself.
	watchEvery = 500 * time.Millisecond
	// storeTimeout bounds a look at the archive, and the reading of some records or chunks.
	storeTimeout = 15 * time.Second
)

// aim is a cut that the shards are to reach.
type aim struct {
	// order is the number of the record that names the cut: its own, or the seal. No shard goes back to a lower one.
	order  uint64
	cut    *archive.Record
	seal   *archive.Seal // nil until the standby has been made the successor
	origin api.Origin
	// unfit says why this node could not host the cut. That holds up a promotion, but not the following.
	unfit string
}

// view is what a node last found in the archive.
type view struct {
	archive *archive.Archive // set if aim is
	newest  *archive.Record
	aim     *aim
	trouble string

	// writtenBy is a time by which the primary had written the last record that the node knows of.
	writtenBy time.Time
	// primaryStopped says that the archive has this cluster's seal, and the primary cannot be at work.
	primaryStopped bool
}

// watcher finds out which cut a node's shards should aim at.
type watcher struct {
	Config
	hurry chan struct{}

	// Only run uses these.
	tail      *archive.Tail
	askedAt   string    // the mark under which it has asked the primary to agree
	delayedAt time.Time // when a delayed cut was last looked for

	unreadSince atomic.Pointer[time.Time] // nil if the last look for the newest record has worked

	mu      sync.Mutex
	view    view
	changed chan struct{}
}

func newWatcher(c Config) *watcher {
	return &watcher{Config: c, hurry: make(chan struct{}, 1), changed: make(chan struct{})}
}

// look returns the latest view, and a channel that is closed once that has another aim.
func (w *watcher) look() (view, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.view, w.changed
}

func (w *watcher) reads() bool {
	since := w.unreadSince.Load()
	return since == nil || time.Since(*since) < unreadFor
}

func (w *watcher) run(ctx context.Context) {
	for ctx.Err() == nil {
		last, _ := w.look()
		next := last
		next.trouble = ""
		if err := w.refresh(ctx, &next); err != nil {
			next.trouble = err.Error()
		}
		if next.trouble != "" && last.trouble == "" && ctx.Err() == nil {
			w.Env.Log.Warn("the standby cannot follow its archive; see `keelhaul standby status`", "why", next.trouble)
		}
		w.mu.Lock()
		w.view = next
		if next.aim != last.aim {
			close(w.changed)
			w.changed = make(chan struct{})
		}
		w.mu.Unlock()
		select {
		case <-time.After(watchEvery):
		case <-w.hurry:
		case <-ctx.Done():
		}
	}
}

func (w *watcher) refresh(ctx context.Context, v *view) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	t := w.Table()
	w.unreadSince.CompareAndSwap(nil, new(time.Now()))
	if v.archive == nil {
		store, err := w.OpenStore(t.Standby.Place)
		if err != nil {
			return err
		}
		v.archive = archive.In(store)
		w.tail = v.archive.Tail()
	}
	newest, err := w.tail.Newest(ctx)
	if err != nil {
		return err
	} else if err := checkSource(t, newest); err != nil {
		return err
	}
	w.unreadSince.Store(nil)
	if v.newest == nil || lastOfPrimary(v.newest) != lastOfPrimary(newest) {
		v.writtenBy = time.Now()
	}
	v.newest = newest
	if err := checkSuccessor(t, newest); err != nil {
		return err
	}
	if seal := newest.Seal; seal != nil && !v.primaryStopped {
		if v.primaryStopped = !seal.AwaitsStop || time.Since(v.writtenBy) >= archive.LeaseOutlasted; !v.primaryStopped {
			if v.primaryStopped, err = v.archive.Stopped(ctx, t.Cluster.String()); err != nil {
				return err
			}
		}
	}
	if !newest.Followed && w.askedAt != newest.Mark {
		if err := v.archive.AskToFollow(ctx, newest.Mark); err != nil {
			return err
		}
		w.askedAt = newest.Mark
	}
	order, number, err := w.choose(ctx, v, t.Standby.Delay())
	if err != nil || order == 0 || v.aim != nil && order <= v.aim.order {
		return err
	}
	cut := newest
	if number != newest.Number {
		if cut, err = v.archive.Record(ctx, number); err != nil {
			return err
		}
	}
	next, err := w.aimAt(ctx, v.archive, cut, v.aim)
	if err == nil {
		next.order, next.seal = order, newest.Seal
		v.aim = next
	}
	return err
}

func lastOfPrimary(newest *archive.Record) uint64 {
	if newest.Seal != nil {
		return newest.Number - 1
	}
	return newest.Number
}

// choose returns an aim's order, and the record of its cut. They are zero if it is too soon to look again.
func (w *watcher) choose(ctx context.Context, v *view, delay time.Duration) (order, cut uint64, _ error) {
	switch newest := v.newest; {
	case newest.Seal != nil:
		return newest.Number, newest.Seal.Cut.Record, nil
	case delay == 0:
		return newest.Cut.Record, newest.Cut.Record, nil
	case time.Since(w.delayedAt) < min(delay/20, 10*time.Second): // the search takes some dozen requests
		return 0, 0, nil
	}
	r, err := v.archive.CutAt(ctx, w.Now().Add(-delay))
	if errors.Is(err, archive.ErrNoCut) {
		return 0, 0, fmt.Errorf("no cut is as old as its delay of %v yet", delay)
	} else if err != nil {
		return 0, 0, err
	}
	w.delayedAt = time.Now()
	return r.Number, r.Number, nil
}

// unusable is the reason why a standby cannot go on, as against a failure to read the archive.
type unusable struct{ error }

func unusablef(format string, args ...any) error { return unusable{fmt.Errorf(format, args...)} }

// aimAt fails unless the standby can apply a cut. An earlier aim, unless nil, saves reading its origin again.
func (w *watcher) aimAt(ctx context.Context, a *archive.Archive, cut *archive.Record, earlier *aim) (*aim, error) {
	t := w.Table()
	if err := errors.Join(checkSource(t, cut), cut.CheckWhole()); err != nil {
		return nil, err
	}
	for _, g := range cut.Generations {
		// Mail and tokens are numbered by the count, and a successor's must be above the primary's.
		if g.Recoveries >= t.Locate(g.Start).Epoch {
			return nil, unusablef("shard %d has had too many forced recoveries; %s", g.Shard, foundAnew)
		}
	}
	next := &aim{cut: cut}
	if earlier != nil && earlier.cut.Origin == cut.Origin {
		next.origin, next.unfit = earlier.origin, earlier.unfit
		return next, nil
	}
	var err error
	if next.origin, err = a.Origin(ctx, cut); err != nil {
		return nil, err
	}
	if version := next.origin.ClusterVersion; version > t.ClusterVersion {
		return nil, unusablef("the primary is at cluster version %d, and the standby at %d; upgrade all of its nodes",
			version, t.ClusterVersion)
	}
	if err := w.Judge(next.origin.Schemas); err != nil {
		next.unfit = fmt.Sprintf("it must run the primary's release before a promotion: %v", err)
	}
	return next, nil
}

const foundAnew = "found the standby anew, on empty data folders"

// checkSource fails if the place has been emptied and used again, even by the same cluster: its numbers mean nothing.
func checkSource(t *placement.Table, r *archive.Record) error {
	if r.Cluster.String() != t.Standby.Primary || r.Began.UnixMilli() != t.Standby.BeganMs {
		return unusablef("%s has another archive than the one that the standby began with; %s", t.Standby.Place,
			foundAnew)
	}
	return nil
}

func checkSuccessor(t *placement.Table, r *archive.Record) error {
	if r.Seal != nil && r.Seal.Successor != t.Cluster {
		return unusablef("cluster %v has been promoted instead, so this one never can be", r.Seal.Successor)
	}
	return nil
}

func timesOf(c archive.Cut) api.CutTimes {
	if c.Record == 0 {
		return api.CutTimes{}
	}
	return api.CutTimes{FromMs: c.From.UnixMilli(), UntilMs: c.Until.UnixMilli()}
}
