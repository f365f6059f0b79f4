package standby

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
)

const (
	// retryAfter is the pause after a failure. It doubles while the archive is found damaged.
	retryAfter, retryAtMost = 250 * time.Millisecond, 30 * time.Second
	// partTimeout bounds the reading of a base's part, which is a few MiB.
	partTimeout = 2 * time.Minute
)

// follower takes one shard from cut to cut, for as long as its node leads it.
// It keeps nothing that the next cannot read from the shard.
type follower struct {
	Config
	shard   ident.Shard
	slices  ident.Range
	journal *journal.Follower
	watcher *watcher
	loading chan struct{}
	chunks  chunkReader
	inquiry inquiry

	mu    sync.Mutex
	shown standing
}

func newFollower(c Config, l *replication.Lead, w *watcher, loading chan struct{}) *follower {
	d := l.Descriptor()
	return &follower{
		Config: c, shard: d.Shard, slices: d.Range, journal: journal.Follow(l), watcher: w, loading: loading,
		shown: standing{Range: d.Range, LedSinceMs: c.Now().UnixMilli()}, inquiry: inquiry{asked: make(chan struct{}, 1)},
	}
}

func (f *follower) standing(q question) standing {
	f.mu.Lock()
	shown := f.shown
	f.mu.Unlock()
	if q.Cut == 0 {
		return shown
	}
	var failure error
	if shown.CanReach, failure = f.inquiry.ask(q.Cut); failure != nil {
		shown.Trouble, shown.Damaged = failure.Error(), errors.Is(failure, archive.ErrDamaged)
	}
	return shown
}

// show publishes what has been committed.
func (f *follower) show(trouble error) {
	at := f.journal.State()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.shown.Reached, f.shown.CutMs, f.shown.Token = 0, at.CutMs, at.Token
	if at.Reached {
		f.shown.Reached = at.Order
	}
	f.shown.Trouble = ""
	if trouble != nil {
		f.shown.Trouble = trouble.Error()
	}
}

func (f *follower) run(ctx context.Context) {
	for pause := retryAfter; ctx.Err() == nil; {
		v, changed := f.watcher.look()
		if cut, unanswered := f.inquiry.open(); cut != 0 && v.archive != nil && (v.aim == nil || v.aim.seal == nil) {
			if unanswered {
				f.inquiry.answer(cut, f.check(ctx, v.archive, cut))
			}
			if v.aim == nil || v.aim.order > cut {
				f.await(ctx, changed, time.After(retryAfter))
				continue
			}
		}
		err := f.reach(ctx, v)
		f.show(err)
		switch {
		case err == nil:
			pause = retryAfter
			f.await(ctx, changed, nil)
		case errors.Is(err, archive.ErrDamaged):
			pause = min(2*pause, retryAtMost)
			f.awaitSeal(ctx, v, pause)
		default:
			wake.After(ctx, retryAfter)
		}
	}
}

func (f *follower) await(ctx context.Context, changed <-chan struct{}, again <-chan time.Time) {
	select {
	case <-changed:
	case <-again:
	case <-f.inquiry.asked:
	case <-ctx.Done():
	}
}

// awaitSeal pauses, but not for longer than it takes a promotion to ask about another cut, or to choose it.
func (f *follower) awaitSeal(ctx context.Context, tried view, pause time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, pause)
	defer cancel()
	for v, changed := f.watcher.look(); v.aim == tried.aim || v.aim.seal == nil; v, changed = f.watcher.look() {
		select {
		case <-changed:
		case <-f.inquiry.asked:
			return
		case <-ctx.Done():
			return
		}
	}
}

var errSplitting = errors.New("it is waiting to split, as the primary's has")

// reach returns nil once there is nothing more to do for a view's aim.
func (f *follower) reach(ctx context.Context, v view) error {
	if err := f.journal.Settle(ctx); err != nil || v.aim == nil {
		return err
	}
	at, cut := f.journal.State(), v.aim.cut
	if at.Order > v.aim.order || at.Order == v.aim.order && at.Reached { // an earlier leader may have seen more
		return nil
	}
	i := slices.IndexFunc(cut.Generations, func(g archive.Generation) bool { return f.slices.Start < g.End })
	g := cut.Generations[i]
	if f.slices.End > g.End {
		return errSplitting
	}
	f.journal.Aim(journal.Aim{Order: v.aim.order, Epoch: cut.Cut.Epoch, CutMs: cut.Cut.From.UnixMilli()})
	checked := f.inquiry.hasPassed(cut.Number)
	if leadsTo(at, g, cut.Cut.Epoch) {
		checked = false // only the log has been
		err := f.applyLogs(ctx, v.archive, cut, g)
		if err != nil {
			err = errors.Join(err, f.journal.Settle(ctx))
		}
		if !baseGetsPast(err, g, f.journal.State().Place) {
			return err
		}
		f.Env.Log.Warn("a shard of the standby cannot go on with its log, and loads a later base",
			"shard", f.shard, "why", err)
	}
	if at := f.journal.State(); at.Generation != 0 && at.Base == "" && !checked {
		if err := f.checkFromBase(ctx, v.archive, cut, g); err != nil { // its rows may be the last copy
			return err
		}
	}
	if err := f.loadBase(ctx, v.archive, g); err != nil {
		return err
	}
	return f.applyLogs(ctx, v.archive, cut, g)
}

// leadsTo reports whether a shard's rows are from a generation's logs, and from before an epoch.
func leadsTo(at journal.Followed, g archive.Generation, epoch uint64) bool {
	within := func(log archive.Parent) bool {
		return log.Generation == at.Generation && at.Index <= log.Until.Index
	}
	return at.Base == "" && at.Epoch < epoch && slices.ContainsFunc(g.Logs(), within)
}

// loadBase replaces the shard's rows, or goes on where an earlier leader left off.
func (f *follower) loadBase(ctx context.Context, a *archive.Archive, g archive.Generation) error {
	base := g.Source.Base
	contents, err := readContents(ctx, a, base)
	if err != nil {
		return err
	}
	if at := f.journal.State(); at.Base != base.Name {
		if at.CutMs != 0 {
			f.Env.Log.Info("a shard of the standby gives up its rows for a base", "shard", f.shard, "base", base.Name)
		}
		f.journal.BeginBase(base.Name, contents.Meta, placeOfBase(g))
		if err := f.journal.Settle(ctx); err != nil {
			return err
		}
	}
	for i := f.journal.State().Parts; i < len(contents.Parts); i++ {
		f.show(nil)
		if err := f.loadPart(ctx, a, contents.Parts[i]); err != nil {
			return err
		}
	}
	f.journal.EndBase()
	return f.journal.Settle(ctx)
}

func placeOfBase(g archive.Generation) journal.Place {
	return journal.Place{Generation: g.Logs()[0].Generation, Position: g.Source.Base.At, Record: g.Source.Base.Record}
}

func readContents(ctx context.Context, a *archive.Archive, base archive.Base) (archive.Contents, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return a.Contents(ctx, base)
}

func (f *follower) readPart(ctx context.Context, a *archive.Archive, part archive.Object, visit func(api.Row)) error {
	select {
	case f.loading <- struct{}{}:
		defer func() { <-f.loading }()
	case <-ctx.Done():
		return ctx.Err()
	}
	reading, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	return a.Rows(reading, part, visit)
}

func (f *follower) loadPart(ctx context.Context, a *archive.Archive, part archive.Object) error {
	var page api.Rows
	var unsent error
	send := func() {
		if unsent = f.awaitRoom(ctx, page); unsent == nil {
			f.journal.AddRows(page)
		}
		page = page[:0]
	}
	err := f.readPart(ctx, a, part, func(row api.Row) {
		if unsent == nil && f.slices.Contains(row.Slice()) {
			if page = page.Append(row.Key, row.Value); len(page) >= limits.PageFull {
				send()
			}
		}
	})
	if err == nil && unsent == nil && len(page) > 0 {
		send()
	}
	if err := errors.Join(err, unsent); err != nil {
		return err
	}
	if err := f.journal.Settle(ctx); err != nil { // some rows may have been rejected
		return err
	}
	f.journal.EndPart()
	return f.journal.Settle(ctx)
}

// awaitRoom returns once the shard's disks and its log can take some bytes.
func (f *follower) awaitRoom(ctx context.Context, bytes []byte) error {
	if f.journal.Unsettled() >= limits.MessageFull {
		if err := f.journal.Settle(ctx); err != nil {
			return err
		}
	}
	for f.Room(f.shard, bytes) != nil {
		f.show(errors.New("its disks have no room just now; if this lasts, enlarge them"))
		if !wake.After(ctx, retryAfter) {
			return ctx.Err()
		}
	}
	return nil
}

// applyLogs proposes the entries that follow the shard's place, until the machine says that it is at the cut.
func (f *follower) applyLogs(ctx context.Context, a *archive.Archive, cut *archive.Record, g archive.Generation) error {
	c := newCursor(f.journal.State().Place, g.Logs())
	for piece, err := range f.chunks.read(ctx, a, c.Record, cut, c.needs) {
		if err == nil {
			err = f.awaitRoom(ctx, piece.run)
		}
		if err == nil {
			err = c.pass(piece, f.journal.Apply)
		}
		if err != nil {
			return err
		}
	}
	if err := f.journal.Settle(ctx); err != nil {
		return err
	} else if !f.journal.AtAim() {
		return endsEarly(g, c)
	}
	return nil
}

func endsEarly(g archive.Generation, c *cursor) error {
	return archive.Damaged("the log of shard %d ends at entry %d, before the cut", g.Shard, c.Index)
}
