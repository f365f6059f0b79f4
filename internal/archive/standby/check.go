package standby

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// Neither a seal nor the deletion of a shard's rows can be taken back. So before either, the shard's leader reads all
// that it would need to reach the cut, as [follower.reach] would, but proposes nothing.

// standStillFor is how long a shard stays as it is after a promotion has asked about it, so that the answer stays true.
const standStillFor = 10 * time.Second

// inquiry is a promotion's question to one shard, whether it can reach a cut, and the answer.
type inquiry struct {
	asked chan struct{}

	mu      sync.Mutex
	cut     uint64 // its record
	until   time.Time
	passed  bool
	failure error
}

// ask begins a check, or gives its result. A failure is given once, since the archive may be mended.
func (q *inquiry) ask(cut uint64) (passed bool, failure error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.cut != cut || time.Now().After(q.until) {
		q.cut, q.passed, q.failure = cut, false, nil
	}
	q.until = time.Now().Add(standStillFor)
	if failure = q.failure; failure != nil {
		q.cut = 0
	}
	wake.Up(q.asked)
	return q.passed, failure
}

// open returns the cut that is being asked about, if any, and whether it has yet to be checked.
func (q *inquiry) open() (cut uint64, unanswered bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Now().After(q.until) {
		return 0, false
	}
	return q.cut, !q.passed && q.failure == nil
}

func (q *inquiry) answer(cut uint64, failure error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.cut == cut {
		q.passed, q.failure = failure == nil, failure
	}
}

// hasPassed reports whether a cut has just been checked.
func (q *inquiry) hasPassed(cut uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.cut == cut && q.passed && time.Now().Before(q.until)
}

// check covers each of the primary's shards that this one would split into.
func (f *follower) check(ctx context.Context, a *archive.Archive, number uint64) error {
	if err := f.journal.Settle(ctx); err != nil {
		return err
	}
	at := f.journal.State()
	if at.Reached && at.Order == number {
		return nil
	}
	reading, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	cut, err := a.Record(reading, number)
	if err != nil {
		return err
	} else if err := cut.CheckWhole(); err != nil {
		return err
	}
	for _, g := range cut.Generations {
		if g.End <= f.slices.Start || f.slices.End <= g.Start {
			continue
		}
		if leadsTo(at, g, cut.Cut.Epoch) {
			reached, err := readLogs(ctx, a, cut, g, at.Place)
			if err == nil {
				continue
			} else if !baseGetsPast(err, g, reached) {
				return err
			}
		}
		if err := f.checkFromBase(ctx, a, cut, g); err != nil {
			return err
		}
	}
	return nil
}

// baseGetsPast reports whether a log has failed by damage that lies before the generation's base.
func baseGetsPast(err error, g archive.Generation, reached journal.Place) bool {
	return errors.Is(err, archive.ErrDamaged) && g.Source.Base.Record > reached.Record
}

func (f *follower) checkFromBase(ctx context.Context, a *archive.Archive, cut *archive.Record,
	g archive.Generation) error {
	contents, err := readContents(ctx, a, g.Source.Base)
	if err != nil {
		return err
	}
	for _, part := range contents.Parts {
		if err := f.readPart(ctx, a, part, func(api.Row) {}); err != nil {
			return err
		}
	}
	_, err = readLogs(ctx, a, cut, g, placeOfBase(g))
	return err
}

// readLogs fails unless they lead from a place to the end of the cut's record. It says how far they do.
func readLogs(ctx context.Context, a *archive.Archive, cut *archive.Record, g archive.Generation,
	from journal.Place) (journal.Place, error) {
	c := newCursor(from, g.Logs())
	for piece, err := range new(chunkReader).read(ctx, a, c.Record, cut, c.needs) {
		if err == nil {
			err = c.pass(piece, func([]byte, journal.Place, journal.Place) {})
		}
		if err != nil {
			return c.last, err
		}
	}
	if c.Generation != g.ID || c.Position != g.Shipped {
		return c.last, endsEarly(g, c)
	}
	return c.last, nil
}
