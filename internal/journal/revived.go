package journal

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A receiver may be recovered to when a piece was parked for its sender's doubt. A sender that has delivered the piece since
// asks about it no more, so nothing would end that doubt. But it has noted if an operator skipped the piece, or gave it new keys.
// If not, the lost turn was an ordinary one. The receiver's scan records that, and a release has the turn taken again.

// Watches reports whether the sender of mail that is now parked for a doubt will note such a verdict.
func (s *Session) Watches(doubt pb.Doubt) bool {
	return doubt != pb.Doubt_NO_DOUBT && doubt != pb.Doubt_BEHIND_GAP && doubt != pb.Doubt_ERASED_ANSWER && s.notesNumbers()
}

// NoteRetry comes before an operator's retry gives a watched piece new keys.
func (f *Forgotten) NoteRetry(parked *pb.Pair) error {
	r, sent, err := f.parkedPiece(parked)
	if sent == nil {
		return err
	}
	return f.noteJudged(r, sent)
}

func endedKey(from string, to ident.Actor, number uint64) []byte {
	return forgottenKey(to.Slice(), tagEnded, pairDigest(from, to.String()), be64(number))
}

// noteEndedDoubt gives the row, if any, which says whether a pair's parked piece has had an ordinary turn. It may take back what an earlier scan said.
func (s *Session) noteEndedDoubt(pair *pb.Pair, to ident.Actor, count *pb.Count) []*pb.Row {
	if !count.Parked || !s.Watches(count.Doubt) {
		return nil
	}
	row := &pb.Row{Key: endedKey(pair.From, to, count.ParkedNumber)}
	if passedUnjudged(pair, count.ParkedNumber) {
		row.Value = []byte{}
	} else if !among(pair.Judged, count.ParkedNumber) {
		return nil
	}
	return []*pb.Row{row}
}

// passedUnjudged reports whether a sender knows that it has delivered a piece, and that no operator had a say.
func passedUnjudged(pair *pb.Pair, number uint64) bool {
	switch {
	case number > pair.Number, number%seriesNumbers > pair.Number%seriesNumbers: // the sender has yet to deliver it
		return false
	case slices.ContainsFunc(pair.Abandoned, func(r *pb.Numbers) bool { return number <= r.Last }): // it may have forgotten its notes
		return false
	}
	return !among(pair.Judged, number) && !among(pair.Dropped, number)
}

func among(runs []*pb.Numbers, number uint64) bool {
	n := number % seriesNumbers
	return slices.ContainsFunc(runs, func(r *pb.Numbers) bool { return r.After < n && n <= r.Last })
}

// noteRevivedSkip comes before the skip of a piece that has left the outbox, so that no release applies it after a further recovery.
func (f *Forgotten) noteRevivedSkip(r Route, number uint64) error {
	pair := &pb.Pair{From: r.From.String(), To: r.To.String()}
	if err := f.s.describeSent(ownerOf(r.From), pair); err != nil || !passedUnjudged(pair, number) {
		return err
	}
	return f.noteJudged(r, &pb.Mail{Number: number % seriesNumbers})
}

// DoubtEnded reports whether an actor's parked mail has had an ordinary turn, which a recovery has lost.
func (s *Session) DoubtEnded(a ident.Actor, p *pb.Stuck) (bool, error) {
	if !p.Watched || s.desc.Epoch == 0 {
		return false, nil
	}
	found, err := s.get(endedKey(p.Record.From, a, p.Number), new(pb.Count))
	return found, s.checked(err)
}
