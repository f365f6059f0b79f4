package journal

import (
	"bytes"
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A piece that is parked for its sender's doubt is let through when the sender finds no more doubt in its own copy.
// If a further recovery listed the parked one as forgotten, the sender's would be emptied as its repeat, and nothing
// would end the doubt. So a sender that still has the piece withdraws the parked one, and sends its own in the new series.

// errPageChanged has a scan ask for a page again. Only that tells a piece that was withdrawn from one that an operator has just retried.
var errPageChanged = errors.New("parked mail has been withdrawn")

// withdrawKept returns nil if a page has nothing to withdraw.
func (sc Scanner) withdrawKept(page *pb.ScanAnswer, series map[ident.Slice]uint64) (changed error) {
	s := sc.Session
	for _, pair := range page.Pairs {
		parked := pair.Parked
		if parked.GetJudged() == 0 {
			continue
		}
		r, err := s.routeOf(pair)
		if err != nil {
			return err
		}
		if kept, err := s.keeps(r, parked, series[r.From.Slice()]); err != nil {
			return err
		} else if kept {
			number := parked.Number % seriesNumbers
			if changed = errPageChanged; !sc.Withdraw(r, parked.Number-number, number) && !wake.After(s.ctx, scanRetry) {
				return ErrEnded
			}
		}
	}
	return changed
}

// keeps reports whether the outbox has a parked piece under its number, and no earlier scan has listed that.
// One that is listed may be struck off by the outbox's, and must then stand for it.
func (s *Session) keeps(r Route, parked *pb.Forgotten, series uint64) (bool, error) {
	number := parked.Number % seriesNumbers
	run, _, err := s.Outbox(r, number, 1, 0)
	if err != nil || len(run) == 0 || parked.Number < series {
		return false, err
	}
	m := run[0]
	if m.Number != number || !bytes.Equal(m.Scope.GetRoot(), parked.Root) || !bytes.Equal(likenessOf(r, m), parked.Likeness) {
		return false, nil
	}
	listed, err := s.firstKey(prefixed(forgottenKey(r.From.Slice(), tagPiece, listedRoot(m), parked.Likeness, be64(parked.Number))))
	return listed == nil, err
}
