package journal

import (
	"cmp"
	"math"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Before numbersVersion a release left only a flag in the shard's meta, which no backup has, and which the next recovery clears.
// So on reaching that version, a shard with the flag counts its losses once more, and records them as settled.
// Nor did a listed loss have a number, by which a recovered sender learns that it has forgotten it. It gets one in the same pass.

// owesRecord reports whether the shard has yet to do that, and may.
func (s *Session) owesRecord() (bool, error) {
	if !s.notesNumbers() || s.scan().GetRootsAt() == 0 {
		return false, nil
	}
	key, err := s.firstKey(prefixed(forgottenKey(s.desc.Range.Start, tagRecords)))
	return key == nil, err
}

// owesCount reports whether it has something to count for that record.
func (s *Session) owesCount() (bool, error) {
	if owes, err := s.owesRecord(); !owes || err != nil || s.Released() {
		return owes, err
	}
	unnumbered := false
	_, err := s.eachTagged(CursorAt(s.desc.Range.Start), []byte{tagLost}, math.MaxInt, func(it *disk.Iterator) ([]byte, error) {
		var lost pb.Forgotten
		err := current(it, &lost)
		unnumbered = unnumbered || lost.Number == 0
		return nil, err
	})
	return unnumbered, err
}

// needRecordedReleases fails while the rows lack a release, or the number of a loss.
func (s *Session) needRecordedReleases() error {
	if owes, err := s.owesCount(); !owes || err != nil {
		return err
	}
	return ErrScanning
}

// AwaitUpgrade comes after [Scanner.ListLosses], and does what that had to leave for a later cluster version. It returns at the latest with the session.
func (sc Scanner) AwaitUpgrade(f *Forgotten) {
	s := sc.Session
	for s.scan().GetRootsAt() != 0 && !s.notesNumbers() {
		if !wake.After(s.ctx, scanRetry) {
			return
		}
	}
	sc.Waits = func(ident.Slice, error) {} // no mail does
	_ = sc.recordReleases(f)               // the next host does it, if the session has ended
}

func (sc Scanner) recordReleases(f *Forgotten) error {
	s := sc.Session
	if owes, err := s.owesRecord(); !owes || err != nil {
		return err
	} else if err := f.Upgrade(); err != nil {
		return err
	}
	counts, err := s.owesCount()
	if err != nil {
		return err
	}
	for at := CursorAt(0); counts && at.Slice() < ident.Slices; {
		page, err := sc.ask(&pb.ScanQuestion{For: pb.ScanQuestion_SENT, Cursor: at})
		if err != nil {
			return err
		} else if err := s.countInherited(page.Pairs); err != nil {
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

// countInherited numbers the listed losses. After a release, which may have been interrupted, it settles the others.
func (s *Session) countInherited(pairs []*pb.Pair) error {
	var rows []*pb.Row
	for _, pair := range pairs {
		to, _ := ident.ParseActor(pair.To)
		digest, count, listed := pairDigest(pair.From, pair.To), new(pb.Count), new(pb.Forgotten)
		_, noCount := s.get(ownerOf(to).key(kindReceived, nil, []byte(pair.From)), count)
		_, noList := s.get(forgottenKey(to.Slice(), tagLost, digest), listed)
		if err := s.checked(cmp.Or(noCount, noList)); err != nil {
			return err
		}
		lost := lostOf(pair, count, 0)
		if s.Released() && lost.Pieces > listed.Pieces {
			settled := &pb.Forgotten{From: pair.From, To: pair.To, Pieces: lost.Pieces - listed.Pieces, Judged: excess(lost.Judged, listed.Judged), Losses: lost.Losses}
			if listed.Pieces == 0 {
				settled.Number = pair.Number
			}
			rows = append(rows, &pb.Row{Key: forgottenKey(to.Slice(), tagSettled, digest), Value: codec.Encode(settled)})
		}
		if listed.Pieces > 0 && listed.Number == 0 {
			listed.Number, listed.Losses = pair.Number, lost.Losses
			rows = append(rows, &pb.Row{Key: forgottenKey(to.Slice(), tagLost, digest), Value: codec.Encode(listed)})
		}
	}
	return s.commitRows(rows)
}
