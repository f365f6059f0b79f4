package journal

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A receiver has lost every piece that is known to have reached it, and that it has not now. Both ends keep only
// facts about numbers, which no later recovery or restore makes untrue, and each scan works the count out from those.
//
//   - The sender knows how far it has delivered. For each of its recoveries it knows which numbers the receiver had beyond
//     that, and it knows which of the numbers since were repeats of those, or were left to an operator.
//   - The receiver knows its last number, the one that is parked, those that it has gone past, and
//     up to which number its losses have been listed or released. What was counted once is not counted again, since the sender may forget it.
//   - The receiver may forget that count in its turn. So it keeps the numbers of each loss, and a sender that has forgotten them copies them.

// What a row of tagNumbers says, after the pair's digest.
const (
	noteHad      = 'a' // the number before the first, and the last → Pair
	noteDropped  = 'd' // a number
	noteJudged   = 'j' // a number
	noteLost     = 'l' // the number before the first, and the last → Loss
	noteReleased = 'r' // the number up to which, and the receiver's epoch → Release
)

func pairDigest(from, to string) []byte { return likeness(from, to, "", 0, nil) }

func noteKey(from owner, to string, what byte, numbers ...uint64) []byte {
	key := append(forgottenKey(from.slice, tagNumbers, pairDigest(from.address, to)), what)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// note gives the row that records a fact about a pair's numbers.
func note(from owner, to string, what byte, numbers ...uint64) *pb.Row {
	value := []byte{}
	if what == noteHad {
		value = codec.Encode(&pb.Pair{From: from.address, To: to})
	}
	return &pb.Row{Key: noteKey(from, to, what, numbers...), Value: value}
}

// noteAbandoned records that the receiver has had a piece under each number after one, and up to another.
func noteAbandoned(from, to string, after, last uint64) []*pb.Row {
	if after >= last {
		return nil
	}
	sender, _ := ident.ParseActor(from)
	return []*pb.Row{note(ownerOf(sender), to, noteHad, after, last)}
}

// noteReturn records that of all the numbers up to had, the sender remembers only so many. Its run is empty, since
// it begins in a later series. The numbers cannot say how many pieces came: they may span recoveries that are themselves lost.
func noteReturn(pair *pb.Pair, remembered, had uint64) []*pb.Row {
	sender, _ := ident.ParseActor(pair.From)
	return []*pb.Row{note(ownerOf(sender), pair.To, noteHad, inSeriesOf(had+seriesNumbers, remembered), had)}
}

func inSeriesOf(other, number uint64) uint64 {
	return other - other%seriesNumbers + number%seriesNumbers
}

// noteTraces records the pieces that some pairs' receivers have had, but for those that were skipped, which nobody need make up for.
func noteTraces(pairs []*pb.Pair, found []*pb.Forgotten) (rows []*pb.Row) {
	for _, f := range found {
		after := f.Number - 1
		if f.Message == "" { // it stands for all the rest
			pair := pairs[slices.IndexFunc(pairs, func(p *pb.Pair) bool { return p.From == f.From && p.To == f.To })]
			after = inSeriesOf(f.Number, pair.Above)
		}
		if f.Judged == 0 {
			rows = append(rows, noteAbandoned(f.From, f.To, after, f.Number)...)
		}
	}
	return rows
}

// abandoned describes a page of the pairs that have such numbers. A sender may have forgotten that it ever wrote to the receiver.
func (s *MailWitness) abandoned(q *pb.ScanQuestion, a *pb.ScanAnswer) (err error) {
	asker := ident.Range{Start: ident.Slice(q.Start), End: ident.Slice(q.End)}
	noteAt := len(forgottenKey(0, tagNumbers, pairDigest("", "")))
	a.Next, err = s.eachTagged(q.Cursor, []byte{tagNumbers}, scanItems, func(it *disk.Iterator) (_ []byte, err error) {
		key, pair := slices.Clone(it.Key()), new(pb.Pair)
		if len(key) <= noteAt {
			return nil, malformed(key)
		} else if key[noteAt] == noteHad {
			err = current(it, pair)
		}
		if to, ok := ident.ParseActor(pair.To); ok && err == nil && asker.Contains(to.Slice()) {
			a.Pairs = append(a.Pairs, pair)
		}
		return key[:noteAt], err
	})
	if err != nil {
		return err
	}
	return s.describeAll(a.Pairs)
}

// readNotes adds them to a pair.
func (s *MailWitness) readNotes(from owner, pair *pb.Pair) error {
	prefix := forgottenKey(from.slice, tagNumbers, pairDigest(pair.From, pair.To))
	return s.checked(s.walk(prefixed(prefix), func(it *disk.Iterator) error {
		for ok := it.First(); ok; ok = it.Next() {
			switch note := it.Key()[len(prefix):]; {
			case len(note) == 17 && note[0] == noteHad:
				pair.Abandoned = addRun(pair.Abandoned, lastNumber(note[:9]), lastNumber(note))
			case len(note) == 9 && note[0] == noteDropped:
				pair.Dropped = extend(pair.Dropped, lastNumber(note)%seriesNumbers)
			case len(note) == 9 && note[0] == noteJudged:
				pair.Judged = extend(pair.Judged, lastNumber(note)%seriesNumbers)
			case len(note) == 17 && note[0] == noteLost:
				loss := new(pb.Loss)
				if err := current(it, loss); err != nil {
					return err
				}
				pair.Losses = append(pair.Losses, loss)
			case len(note) == 17 && note[0] == noteReleased:
				release := new(pb.Release)
				if err := current(it, release); err != nil {
					return err
				}
				pair.Releases = append(pair.Releases, release)
			default:
				return malformed(it.Key())
			}
		}
		return nil
	}))
}

func extend(runs []*pb.Numbers, number uint64) []*pb.Numbers { return addRun(runs, number-1, number) }

// addRun joins neighbours, unless one is empty.
func addRun(runs []*pb.Numbers, after, last uint64) []*pb.Numbers {
	if n := len(runs); n > 0 && runs[n-1].Last == after && runs[n-1].After < after && after < last {
		runs[n-1].Last = last
		return runs
	}
	return append(runs, &pb.Numbers{After: after, Last: last})
}

func countUpTo(runs []*pb.Numbers, number uint64) (n uint64) {
	for _, r := range runs {
		n += excess(min(number, r.Last), r.After)
	}
	return n
}

func excess(a, b uint64) uint64 { return a - min(a, b) }

// piecesUpTo counts the pieces that a pair's receiver has been given up to a number, and those of them that were judged.
func piecesUpTo(pair *pb.Pair, number uint64) (pieces, judged uint64) {
	remembered := number % seriesNumbers
	for _, r := range pair.Abandoned {
		if number <= r.Last {
			remembered = min(remembered, r.After%seriesNumbers)
		}
	}
	return remembered - countUpTo(pair.Dropped, remembered) + countUpTo(pair.Abandoned, number), countUpTo(pair.Judged, remembered)
}

// lostOf is what a receiver has lost of a pair's mail above a number, or with 0 ever. pair.Number is the last that is known to be delivered, with its series.
func lostOf(pair *pb.Pair, count *pb.Count, above uint64) *pb.Forgotten {
	lacked, last := slices.Clone(count.Passed), count.Last
	if count.Parked { // its copy can still have its turn
		last = max(count.ParkedNumber, count.Last+1)
		lacked = append(lacked, &pb.Numbers{After: count.Last, Last: last - 1})
	}
	lost := &pb.Forgotten{From: pair.From, To: pair.To, Kind: pb.Forgotten_LOST}
	if above == 0 {
		lost.Pieces = count.Lost
	}
	for _, r := range append(lacked, &pb.Numbers{After: last, Last: pair.Number}) {
		lost.Losses = append(lost.Losses, lossesBetween(pair, max(r.After, above), r.Last)...)
	}
	for _, loss := range lost.Losses {
		lost.Pieces, lost.Judged = lost.Pieces+loss.Pieces, lost.Judged+loss.Judged
	}
	return lost
}

// lossesBetween counts the pieces among some numbers that a receiver lacks. Where the sender has copied an earlier count, that stands.
func lossesBetween(pair *pb.Pair, after, last uint64) (losses []*pb.Loss) {
	var unknown []*pb.Loss
	for _, copied := range pair.Losses {
		if upTo := min(last, copied.Last); isUncounted(copied) && after < upTo {
			unknown = []*pb.Loss{uncounted(upTo)}
		}
		loss := piecesBetween(pair, max(after, copied.After), min(last, copied.Last))
		if loss.After >= loss.Last {
			continue
		}
		// The receiver has some of these numbers if it was recovered from a replica that an earlier recovery had passed over.
		had := missing(copied.After, loss.After+1) + missing(loss.Last, copied.Last+1)
		if pieces := excess(copied.Pieces, had); pieces > loss.Pieces {
			loss.Pieces, loss.Judged = pieces, min(pieces, copied.Judged)
		}
		losses, after = append(losses, piecesBetween(pair, after, loss.After), loss), loss.Last
	}
	losses = append(losses, piecesBetween(pair, after, last))
	return append(slices.DeleteFunc(losses, func(l *pb.Loss) bool { return l.Pieces == 0 || l.After >= l.Last }), unknown...)
}

// anyLost reports whether a row has a loss, counted or not.
func anyLost(lost *pb.Forgotten) bool { return lost.Pieces > 0 || len(lost.Losses) > 0 }

func piecesBetween(pair *pb.Pair, after, last uint64) *pb.Loss {
	before, judgedBefore := piecesUpTo(pair, after)
	with, judgedWith := piecesUpTo(pair, last)
	return &pb.Loss{After: after, Last: last, Pieces: excess(with, before), Judged: excess(judgedWith, judgedBefore)}
}

// losses lists what the receivers of a page's pairs have lost, beyond what has been made up for.
func (sc Scanner) losses(page *pb.ScanAnswer, step *pb.ScanStep) error {
	s := sc.Of
	for _, pair := range page.Pairs {
		to, _ := ident.ParseActor(pair.To)
		var count pb.Count
		if _, err := s.get(ownerOf(to).key(kindReceived, nil, []byte(pair.From)), &count); err != nil {
			return s.checked(err)
		}
		if !anyLost(lostOf(pair, &count, 0)) {
			continue
		}
		digest, listed, settled := pairDigest(pair.From, pair.To), new(pb.Forgotten), new(pb.Forgotten)
		listKey, sumKey := forgottenKey(to.Slice(), tagLost, digest), forgottenKey(to.Slice(), tagSettled, digest)
		_, noList := s.get(listKey, listed)
		_, noSum := s.get(sumKey, settled)
		missed, err := s.missedRelease(ownerOf(to), pair, listed)
		if err := s.checked(cmp.Or(noList, noSum, err)); err != nil {
			return err
		}
		if missed != nil {
			listed, settled = new(pb.Forgotten), missed
			step.Rows = append(step.Rows, &pb.Row{Key: listKey}, &pb.Row{Key: sumKey, Value: codec.Encode(settled)})
		}
		if row := unsettled(pair, &count, listed, settled); anyLost(row) {
			row.Number = max(pair.Number, listed.Number, settled.Number)
			s.dateLoss(row, listed, pair.Releases)
			step.Rows = append(step.Rows, &pb.Row{Key: listKey, Value: codec.Encode(row)})
		}
	}
	return nil
}

// unsettled is a pair's row on the list. Rows that have no number were counted from the pair's beginning.
func unsettled(pair *pb.Pair, count *pb.Count, listed, settled *pb.Forgotten) *pb.Forgotten {
	row := lostOf(pair, count, max(listed.Number, settled.Number))
	if listed.Number > 0 {
		row.Pieces, row.Judged, row.Losses = row.Pieces+listed.Pieces, row.Judged+listed.Judged, append(listed.Losses, row.Losses...)
	} else if settled.Number == 0 {
		row.Pieces, row.Judged = excess(row.Pieces, settled.Pieces), excess(row.Judged, settled.Judged)
		if row.Pieces == 0 {
			row.Losses = slices.DeleteFunc(row.Losses, func(l *pb.Loss) bool { return !isUncounted(l) })
		}
	}
	return row
}

// settleLoss gives the sum that records the release of a listed loss, and its key. It reads by the iterator
// that has found that, so two releases at once write the same sum. The iterator stays where it is.
func settleLoss(it *disk.Iterator, lost *pb.Forgotten) ([]byte, *pb.Forgotten, error) {
	at := slices.Clone(it.Key())
	key, sum := forgottenKey(sliceOf(at), tagSettled, pairDigest(lost.From, lost.To)), new(pb.Forgotten)
	if it.SeekGE(key) && slices.Equal(it.Key(), key) {
		if err := current(it, sum); err != nil {
			return nil, nil, err
		}
	} else if err := it.Error(); err != nil {
		return nil, nil, err
	}
	it.SeekGE(at)
	sum.From, sum.To, sum.Number, sum.CountedIn = lost.From, lost.To, lost.Number, lost.CountedIn
	sum.Pieces, sum.Judged, sum.Losses = sum.Pieces+lost.Pieces, sum.Judged+lost.Judged, append(sum.Losses, lost.Losses...)
	return key, sum, it.Error()
}
