package journal

import (
	"cmp"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Before numbersVersion a release left only a flag in the shard's meta, which no backup has, and which the next recovery clears.
// So on reaching that version, a shard with the flag counts its losses once more, and records them as settled.

// owesRecord reports whether the shard has yet to do that, and may.
func (s *Session) owesRecord() (bool, error) {
	if !s.notesNumbers() || s.scan().GetRootsAt() == 0 {
		return false, nil
	}
	key, err := s.firstKey(prefixed(forgottenKey(s.desc.Range.Start, tagRecords)))
	return key == nil, err
}

// needRecordedReleases fails while the rows lack a release.
func (s *Session) needRecordedReleases() error {
	if !s.released() {
		return nil
	} else if owes, err := s.owesRecord(); !owes || err != nil {
		return err
	}
	return ErrScanning
}

// AwaitUpgrade comes after [Scanner.ListLosses], and does what that had to leave for a later cluster version. It returns at the latest with the session.
func (sc Scanner) AwaitUpgrade() {
	s := sc.Session
	for s.scan().GetRootsAt() != 0 && !s.notesNumbers() {
		if !wake.After(s.ctx, scanRetry) {
			return
		}
	}
	sc.Waits = func(ident.Slice, error) {} // no mail does
	_ = sc.recordReleases()                // the next host does it, if the session has ended
}

func (sc Scanner) recordReleases() error {
	s := sc.Session
	if owes, err := s.owesRecord(); !owes || err != nil {
		return err
	}
	for at := CursorAt(0); s.released() && at.Slice() < ident.Slices; {
		page, err := sc.ask(&pb.ScanQuestion{For: pb.ScanQuestion_SENT, Cursor: at})
		if err != nil {
			return err
		} else if err := s.settleUnlisted(page.Pairs); err != nil {
			return err
		}
		at = page.Next
	}
	step := new(pb.ScanStep)
	for slice := s.desc.Range.Start; slice < s.desc.Range.End; slice++ {
		step.Rows = append(step.Rows, &pb.Row{Key: forgottenKey(slice, tagRecords), Value: []byte{}})
	}
	return s.commitScan(step)
}

// settleUnlisted leaves out the losses that a release which was interrupted has left on the list.
func (s *Session) settleUnlisted(pairs []*pb.Pair) error {
	var rows []*pb.Row
	for _, pair := range pairs {
		to, _ := ident.ParseActor(pair.To)
		digest, count, listed := pairDigest(pair.From, pair.To), new(pb.Count), new(pb.Forgotten)
		_, noCount := s.get(ownerOf(to).key(kindReceived, nil, []byte(pair.From)), count)
		_, noList := s.get(forgottenKey(to.Slice(), tagLost, digest), listed)
		if err := s.checked(cmp.Or(noCount, noList)); err != nil {
			return err
		} else if pieces, judged := lostOf(pair, count, 0); pieces > listed.Pieces {
			settled := &pb.Forgotten{From: pair.From, To: pair.To, Pieces: pieces - listed.Pieces, Judged: excess(judged, listed.Judged)}
			if listed.Pieces == 0 {
				settled.Number = pair.Number
			}
			rows = append(rows, &pb.Row{Key: forgottenKey(to.Slice(), tagSettled, digest), Value: codec.Encode(settled)})
		}
	}
	return s.commitRows(rows)
}
