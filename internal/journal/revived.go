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

// noteEndedDoubt gives the row, if any, which says that a pair's parked piece has had an ordinary turn.
func (s *Session) noteEndedDoubt(pair *pb.Pair, to ident.Actor, count *pb.Count) []*pb.Row {
	number := count.ParkedNumber
	n := number % seriesNumbers
	has := func(r *pb.Numbers) bool { return r.After < n && n <= r.Last }
	switch {
	case !count.Parked, !s.Watches(count.Doubt):
	case number > pair.Number, n > pair.Number%seriesNumbers: // the sender has yet to deliver it
	case slices.ContainsFunc(pair.Abandoned, func(r *pb.Numbers) bool { return number <= r.Last }): // it may have forgotten its notes
	case slices.ContainsFunc(pair.Judged, has), slices.ContainsFunc(pair.Dropped, has):
	default:
		return []*pb.Row{{Key: endedKey(pair.From, to, number), Value: []byte{}}}
	}
	return nil
}

// DoubtEnded reports whether an actor's parked mail has had an ordinary turn, which a recovery has lost.
func (s *Session) DoubtEnded(a ident.Actor, p *pb.Stuck) (bool, error) {
	if !p.Watched || s.desc.Epoch == 0 {
		return false, nil
	}
	found, err := s.get(endedKey(p.Record.From, a, p.Number), new(pb.Count))
	return found, s.checked(err)
}
