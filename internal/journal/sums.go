package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// After a recovery, a timer's lost beats fire as one. A message for their sum equals none on the list, and is parked. Later beats
// do equal those, and are dropped in their place, until the list is empty and the sum is applied. An operator may instead skip
// the sum as their repeat. Either comes out right, but both would lose the later beats. So whichever begins first bars the other.

var errSumNeeded = api.Errorf(api.CodeConflict, "that message comes of several beats, and later beats have been dropped in place of those that it repeats, so a skip would lose them; "+
	"leave it parked until `keelhaul mail` lists no more of its sender's, or if no more beats will come, retry it and take back what is still listed")

func rootAndName(m *pb.Mail) uint64 { return digest(appendText(nil, m.Message), listedRoot(m))[0] }

// AllowSkip is for a piece that is parked for its sender's doubt. It succeeds once no later mail can be dropped in place of
// the listed pieces that it stands for. Its answer has anyRoot if there is forgotten mail that cannot be traced.
// The pair has Parked set if the piece needs a verdict whatever its sender says: see [Browser.NeedsVerdict].
func (f *Forgotten) AllowSkip(parked *pb.Pair) (*pb.ScanAnswer, error) {
	answer := new(pb.ScanAnswer)
	untraced, err := f.listed(anyRoot)
	if err != nil {
		return nil, err
	} else if untraced {
		answer.Roots = [][]byte{anyRoot}
	}
	return answer, f.prepareSkip(parked)
}

func (f *Forgotten) prepareSkip(parked *pb.Pair) error {
	if f.striking.Acquire(f.s.ctx, allStrikes) != nil {
		return ErrEnded
	}
	defer f.striking.Release(allStrikes)
	r, sent, err := f.parkedPiece(parked)
	if sent == nil {
		return err
	} else if !sent.Summed {
		if err := f.reserve(r, sent, parked.Parked != nil); err != nil {
			return err
		}
		return f.noteJudged(r, sent)
	}
	sum, run := sent, []*pb.Mail{sent}
	for len(run) > 0 { // what is dropped waits behind it, emptied
		for _, m := range run {
			if m.Emptied == rootAndName(sum) {
				return errSumNeeded
			}
		}
		if run, _, err = f.s.outboxes.Outbox(r, run[len(run)-1].Number+1, MaxMails, runBytes); err != nil {
			return err
		}
	}
	if err := f.reserve(r, sum, parked.Parked != nil); err != nil {
		return err
	}
	sum.Doubt = pb.Doubt_LISTED_SUM
	return f.NoteDecided(r, []*pb.Mail{sum})
}

// parkedPiece is the outbox's copy of one. It is nil if that is delivered, or if a further recovery has forgotten it, so that it is on the list itself.
func (f *Forgotten) parkedPiece(parked *pb.Pair) (Route, *pb.Mail, error) {
	r, err := f.s.outboxes.routeOf(parked)
	if err != nil {
		return r, nil, err
	}
	number := parked.Number - f.Series(r)
	run, _, err := f.s.outboxes.Outbox(r, number, 1, 0)
	if err != nil || len(run) == 0 || run[0].Number != number {
		return r, nil, err
	}
	return r, run[0], nil
}

// noteJudged comes before the verdict, since a release may end the doubt before the next delivery would note it.
func (f *Forgotten) noteJudged(r Route, m *pb.Mail) error {
	return f.s.commitRows([]*pb.Row{note(ownerOf(r.From), r.To.String(), noteJudged, m.Number)})
}

// NoteRetry answers a host of cluster version 12, which asks before a retry gives a piece new keys.
func (f *Forgotten) NoteRetry(parked *pb.Pair) (*pb.ScanAnswer, error) {
	r, sent, err := f.parkedPiece(parked)
	if sent != nil {
		err = f.noteJudged(r, sent)
	}
	return new(pb.ScanAnswer), err
}
