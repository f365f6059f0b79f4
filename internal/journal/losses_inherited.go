package journal

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A shard that cluster version 11 recovered lacks some facts. It makes up for two before any mail leaves, and marks its series:
//
//   - That version did not ask what the receivers had lost. So unless an operator has released its
//     mail, the shard lists untraced mail, of which nothing more is known.
//   - Nor did it note what it struck off, or what was skipped. So a loss among the numbers that it gave has no known count.
//
// It makes up for two more once all shards answer, and then gets its rows of tagRecords:
//
//   - A release left only a flag in the shard's meta, which no backup has, and which the next recovery clears.
//     So a shard with the flag counts its losses once more, and records them as settled.
//   - A listed loss had no number, by which a recovered sender learns that it has forgotten it. It gets one in the same pass.
//
// Cluster version 12 did only the last two, and left no sign of which version had recovered a shard.
// So if the cluster has had a recovery or a restore before that version, every series without the mark counts as one of version 11.

// uncounted stands among losses for any number of pieces up to a number. No other loss has an empty range.
func uncounted(upTo uint64) *pb.Loss { return &pb.Loss{After: upTo, Last: upTo} }

func isUncounted(l *pb.Loss) bool { return l.After == l.Last }

func uncountedRow(from, to string, upTo uint64) *pb.Row {
	sender, _ := ident.ParseActor(from)
	return &pb.Row{Key: noteKey(ownerOf(sender), to, noteLost, upTo, upTo), Value: codec.Encode(uncounted(upTo))}
}

// seriesRow has the mark, which is an epoch.
func seriesRow(slice ident.Slice, series uint64, epoch uint32) *pb.Row {
	return &pb.Row{Key: forgottenKey(slice, tagSeries), Value: codec.Encode(&pb.Count{Last: series, Epoch: epoch})}
}

// inheritedSeries has the slices that have yet to make up for the first two.
func (s *MailRecovery) inheritedSeries() (map[ident.Slice]uint64, error) {
	hold := s.Hold()
	undated := hold.AfterLoss && (len(hold.HoldsMs) == 0 || hold.HoldsMs[0] == 0)
	if owes, err := s.owesRecord(); !owes && !undated || err != nil {
		return nil, err
	}
	series := map[ident.Slice]uint64{}
	_, err := s.eachTagged(CursorAt(s.desc.Range.Start), []byte{tagSeries}, math.MaxInt, func(it *disk.Iterator) ([]byte, error) {
		var row pb.Count
		err := current(it, &row)
		if row.Epoch == 0 {
			series[sliceOf(it.Key())] = row.Last
		}
		return nil, err
	})
	return series, err
}

// owesRecord reports whether some recovered slice has yet to get its row of tagRecords.
func (s *MailRecovery) owesRecord() (bool, error) {
	series, err := s.readSeries()
	if len(series) == 0 || err != nil {
		return false, err
	}
	_, err = s.eachTagged(CursorAt(s.desc.Range.Start), []byte{tagRecords}, math.MaxInt, func(it *disk.Iterator) ([]byte, error) {
		delete(series, sliceOf(it.Key()))
		return nil, nil
	})
	return len(series) > 0, err
}

// beginRecords gives a shard those rows as its first scan begins. If an earlier release has begun that, it begins again.
func (s *MailRecovery) beginRecords() error {
	if s.scan().Stage != pb.Scan_PIECES {
		return nil
	} else if owes, err := s.owesRecord(); owes || err != nil {
		return err
	}
	if record, err := s.firstKey(prefixed(forgottenKey(s.desc.Range.Start, tagRecords))); record != nil || err != nil {
		return err
	}
	step := &pb.ScanStep{Scan: proto.CloneOf(s.scan()), Rows: s.recordRows()}
	step.Scan.Cursor = nil
	return s.commitScan(step)
}

func (s *MailRecovery) recordRows() (rows []*pb.Row) {
	for slice := s.desc.Range.Start; slice < s.desc.Range.End; slice++ {
		rows = append(rows, &pb.Row{Key: forgottenKey(slice, tagRecords), Value: []byte{}})
	}
	return rows
}

// inheritList does the first two. If it is interrupted, the next host does all of it again.
func (s *MailRecovery) inheritList() error {
	series, err := s.inheritedSeries()
	if len(series) == 0 || err != nil {
		return err
	}
	released := s.scan().GetReleased() // which a new scan has yet to clear
	if !released {
		at := s.desc.Range.Start
		err := s.commitRows([]*pb.Row{
			{Key: forgottenKey(at, tagPiece, anyRoot), Value: codec.Encode(&pb.Forgotten{Kind: pb.Forgotten_UNTRACED})},
			{Key: forgottenKey(at, tagRoot, anyRoot, CursorAt(at)), Value: []byte{}},
		})
		if err != nil {
			return err
		}
	}
	if err := cmp.Or(s.inheritPieces(released), s.inheritCounts(series)); err != nil {
		return err
	}
	marks := new(pb.ScanStep)
	for _, slice := range slices.Sorted(maps.Keys(series)) {
		marks.Rows = append(marks.Rows, seriesRow(slice, series[slice], s.desc.Epoch))
	}
	return s.commitScan(marks)
}

// inheritPieces gives the listed pieces the rows that a scan would now: that their receivers have had them, and that they are unreleased.
func (s *MailRecovery) inheritPieces(released bool) (err error) {
	for at := CursorAt(s.desc.Range.Start); at.Slice() < s.desc.Range.End && err == nil; {
		var rows []*pb.Row
		at, err = s.eachTagged(at, []byte{tagPiece}, scanItems, func(it *disk.Iterator) ([]byte, error) {
			key, f := bytes.Clone(it.Key()), new(pb.Forgotten)
			if err := current(it, f); err != nil || f.Kind != pb.Forgotten_TRACED || len(f.Content) > 0 {
				return nil, err
			} else if len(key) < rootAt+rootLen {
				return nil, malformed(key)
			}
			number := lastNumber(key)
			rows = append(rows, noteAbandoned(f.From, f.To, number-1, number)...)
			if !released {
				rows = append(rows, unreleasedRow(f, unknownContent, number, key[rootAt:][:rootLen]))
			}
			return nil, nil
		})
		err = cmp.Or(err, s.commitRows(rows))
	}
	return err
}

// inheritCounts notes, for each pair, how far the numbers go that version 11 gave.
func (s *MailRecovery) inheritCounts(series map[ident.Slice]uint64) (err error) {
	q := &pb.ScanQuestion{End: ident.Slices, Cursor: CursorAt(s.desc.Range.Start)}
	for Cursor(q.Cursor).Slice() < s.desc.Range.End && err == nil {
		var rows []*pb.Row
		q.Cursor, err = s.counts(kindSent, q, func(from owner, to string, count *pb.Count) {
			if raised, inherited := series[from.slice]; inherited {
				rows = append(rows, uncountedRow(from.address, to, raised+count.Last))
			}
		})
		err = cmp.Or(err, s.commitRows(rows))
	}
	return err
}

// owesCount reports whether the shard has losses to settle or to number.
func (s *MailRecovery) owesCount() (bool, error) {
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
func (s *MailRecovery) needRecordedReleases() error {
	if owes, err := s.owesCount(); !owes || err != nil {
		return err
	}
	return ErrScanning
}

// recordReleases does the other two.
func (sc Scanner) recordReleases() error {
	s := sc.Of
	if owes, err := s.owesRecord(); !owes || err != nil {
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
	return s.commitScan(&pb.ScanStep{Rows: s.recordRows()})
}

// countInherited numbers the listed losses. After a release, which may have been interrupted, it settles the others.
func (s *MailRecovery) countInherited(pairs []*pb.Pair) error {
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
		if s.Released() && (lost.Pieces > listed.Pieces || listed.Pieces == 0 && anyLost(lost)) {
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
