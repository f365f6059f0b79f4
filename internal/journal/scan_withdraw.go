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
// The receiver keeps one that needs a verdict (see verdicts.go), and then the sender empties its own.

// errPageChanged has a scan ask for a page again. Only that tells a piece that was withdrawn from one that an operator has just retried.
var errPageChanged = errors.New("parked mail has been withdrawn")

// withdrawals has the pieces whose receivers have answered. One that is still parked needs a verdict.
type withdrawals map[withdrawal]bool

type withdrawal struct {
	from, to string
	number   uint64
}

// withdrawKept takes out of a page the parked pieces that need a verdict, has the step empty their copies, and returns them.
func (sc Scanner) withdrawKept(page *pb.ScanAnswer, step *pb.ScanStep, series map[ident.Slice]uint64, asked withdrawals) (left []*pb.Forgotten, changed error) {
	s := sc.Of
	for _, pair := range page.Pairs {
		parked := pair.Parked
		if parked.GetJudged() == 0 {
			continue
		}
		r, err := s.outboxes.routeOf(pair)
		if err != nil {
			return nil, err
		}
		kept, err := s.keptCopy(r, parked, series[r.From.Slice()])
		switch piece := (withdrawal{pair.From, pair.To, parked.Number}); {
		case err != nil:
			return nil, err
		case kept == nil:
		case asked[piece]:
			drop(r, kept, step)
			step.Rows = append(step.Rows, noteAbandoned(pair.From, pair.To, parked.Number-1, parked.Number)...)
			left, pair.Parked = append(left, parked), nil
		default:
			changed, asked[piece] = errPageChanged, sc.Withdraw(r, parked.Number-kept.Number, kept.Number)
			if !asked[piece] && !wake.After(s.ctx, scanRetry) {
				return nil, ErrEnded
			}
		}
	}
	return left, changed
}

// keptCopy is the outbox's copy of a parked piece, if it has one under that number and no earlier scan has listed the piece.
// One that is listed may be struck off by the outbox's, and must then stand for it.
func (s *MailRecovery) keptCopy(r Route, parked *pb.Forgotten, series uint64) (*pb.Mail, error) {
	number := parked.Number % seriesNumbers
	run, _, err := s.outboxes.Outbox(r, number, 1, 0)
	if err != nil || len(run) == 0 || parked.Number < series {
		return nil, err
	}
	m := run[0]
	if m.Number != number || !bytes.Equal(m.Scope.GetRoot(), parked.Root) || !bytes.Equal(likenessOf(r, m), parked.Likeness) {
		return nil, nil
	}
	listed, err := s.firstKey(prefixed(forgottenKey(r.From.Slice(), tagPiece, listedRoot(m), parked.Likeness, be64(parked.Number))))
	if listed != nil || err != nil {
		return nil, err
	}
	return m, nil
}
