package journal

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A sender may be recovered to before mail that its receiver has lost. All that is left of that mail is then the receiver's count of
// losses, for which an operator makes up. Nothing could know a repeat, so the route is blind: all its mail is parked until a release.

// countedLosses gives a page of the pairs of the asker's senders that have listed or released losses.
func (s *MailWitness) countedLosses(q *pb.ScanQuestion, a *pb.ScanAnswer) (err error) {
	asker := ident.Range{Start: ident.Slice(q.Start), End: ident.Slice(q.End)}
	a.Next, err = s.eachTagged(q.Cursor, []byte{tagLost, tagSettled}, scanItems, func(it *disk.Iterator) ([]byte, error) {
		var lost pb.Forgotten
		err := current(it, &lost)
		if from, ok := ident.ParseActor(lost.From); ok && asker.Contains(from.Slice()) {
			a.Pairs = append(a.Pairs, &pb.Pair{From: lost.From, To: lost.To, Above: lost.Number, Losses: withUnnumbered(&lost)})
		}
		return nil, err
	})
	return err
}

// withUnnumbered is a row's losses, and one more for those of which cluster version 11 kept only a count.
func withUnnumbered(lost *pb.Forgotten) []*pb.Loss {
	var numbered uint64
	for _, loss := range lost.Losses {
		numbered += loss.Pieces
	}
	if numbered < lost.Pieces {
		return append(lost.Losses, uncounted(lost.Number))
	}
	return lost.Losses
}

// learnOfLosses begins a scan. It finds the blind routes, and keeps the new series above all numbers whose losses have been counted.
func (sc Scanner) learnOfLosses(series map[ident.Slice]uint64) error {
	s := sc.Of
	for at := CursorAt(0); at.Slice() < ident.Slices; {
		page, err := sc.ask(&pb.ScanQuestion{For: pb.ScanQuestion_RECEIVED, Losses: true, Cursor: at})
		if err != nil {
			return err
		} else if err := s.markBlind(page.Pairs, series); err != nil {
			return err
		}
		at = page.Next
	}
	return nil
}

func (s *MailRecovery) markBlind(pairs []*pb.Pair, series map[ident.Slice]uint64) error {
	step := &pb.ScanStep{Scan: proto.CloneOf(s.scan())}
	for _, pair := range pairs {
		from, _ := ident.ParseActor(pair.From)
		delivered, err := s.delivered(ownerOf(from), pair.To)
		if err != nil {
			return err
		}
		known := delivered + series[from.Slice()]
		if pair.Above == 0 { // a loss from before cluster version 12 that has no number yet may lie anywhere
			pair.Above = inSeriesOf(known, seriesNumbers-1)
			pair.Losses = []*pb.Loss{uncounted(pair.Above)}
		}
		if pair.Above > known {
			step.Scan.Series = max(step.Scan.Series, uint32(pair.Above/seriesNumbers)+1)
			step.Rows = append(step.Rows, noteReturn(pair, delivered, pair.Above)...)
			step.Rows = append(step.Rows, copyLosses(ownerOf(from), pair, known)...)
			step.Rows = append(step.Rows, &pb.Row{Key: forgottenKey(from.Slice(), tagBlind, pairDigest(pair.From, pair.To)), Value: []byte{}})
		}
	}
	if len(step.Rows) == 0 {
		return nil
	}
	return s.commitScan(step)
}

// copyLosses notes those of a pair that reach beyond what its sender knows to be delivered.
func copyLosses(from owner, pair *pb.Pair, delivered uint64) (rows []*pb.Row) {
	for _, loss := range pair.Losses {
		if loss.Last > delivered {
			rows = append(rows, &pb.Row{Key: noteKey(from, pair.To, noteLost, loss.After, loss.Last), Value: codec.Encode(loss)})
		}
	}
	return rows
}

func (s *MailRecovery) hasBlindRoutes() (found bool, err error) {
	_, err = s.eachTagged(CursorAt(s.desc.Range.Start), []byte{tagBlind}, math.MaxInt, func(it *disk.Iterator) ([]byte, error) {
		found = true
		return it.Key()[:sliceKeyLen+1], nil
	})
	return found, err
}

func (f *Forgotten) isBlind(r Route) (bool, error) {
	if !f.blind {
		return false, nil
	}
	key, err := f.s.firstKey(prefixed(forgottenKey(r.From.Slice(), tagBlind, pairDigest(r.From.String(), r.To.String()))))
	return key != nil, err
}
