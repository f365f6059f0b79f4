package journal

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// An answer has no more than scanItems, each of two addresses at most. To find them it passes no more than scanRows.
const scanItems, scanRows = 256, 1 << 14

// ErrScanning is for what needs a shard's list of forgotten mail, while that is not complete.
var ErrScanning error = api.Errorf(api.CodeUnavailable, "a recovered shard is still scanning the cluster for mail that it has forgotten; see `keelhaul doctor`")

// MailWitness tells the [Scanner] of a recovered shard what this one has had from it, and sent to it.
type MailWitness struct{ *MailRecovery }

// Answer is the shard's part in a [Scanner]'s work, or in an operator's, where it has no peers.
func (s *MailWitness) Answer(ctx context.Context, q *pb.ScanQuestion) (*pb.ScanAnswer, error) {
	return s.AnswerAmong(ctx, q, s.Answer)
}

// AnswerAmong is that in a cluster. Only a release of losses asks the peers.
func (s *MailWitness) AnswerAmong(ctx context.Context, q *pb.ScanQuestion, peers Peers) (a *pb.ScanAnswer, err error) {
	if err := s.barrier(ctx); err != nil {
		return nil, err
	}
	a = new(pb.ScanAnswer)
	switch {
	case q.For == pb.ScanQuestion_RECEIVED && q.Losses:
		err = s.countedLosses(q, a)
	case q.For == pb.ScanQuestion_RECEIVED:
		err = s.received(q, a)
	case q.For == pb.ScanQuestion_TRACES:
		err = s.trace(q.Pairs, a)
	case q.For == pb.ScanQuestion_NOTE_RELEASE:
		err = s.noteReleases(q.Pairs)
	case !scanned(s.meta.Load(), s.desc.Epoch):
		err = ErrScanning
	case q.For == pb.ScanQuestion_SENT:
		err = s.sent(q, a)
	case q.For == pb.ScanQuestion_ABANDONED:
		err = s.abandoned(q, a)
	case q.For == pb.ScanQuestion_ROOTS, q.For == pb.ScanQuestion_ROOT:
		err = s.listedRoots(q, a)
	default:
		err = s.review(ctx, q, a, peers)
	}
	return a, err
}

// counts visits a page of those of one kind whose other end is in the asker's range.
func (s *MailRecovery) counts(k kind, q *pb.ScanQuestion, visit func(own owner, other string, count *pb.Count)) (next Cursor, err error) {
	next = CursorAt(s.desc.Range.End)
	asker := ident.Range{Start: ident.Slice(q.Start), End: ident.Slice(q.End)}
	err = s.walk(span(k, s.desc.Range), func(it *disk.Iterator) error {
		for ok, rows, items := it.SeekGE(append([]byte{byte(k)}, q.Cursor...)), 0, 0; ok; ok, rows = it.Next(), rows+1 {
			if rows == scanRows || items == scanItems {
				next = bytes.Clone(it.Key()[1:])
				break
			}
			address, name, whole := cutText(it.Key()[sliceKeyLen:])
			if !whole {
				return malformed(it.Key())
			}
			if other, isCount := ident.ParseActor(string(name)); isCount && utf8.Valid(name) && asker.Contains(other.Slice()) {
				count := new(pb.Count)
				if err := current(it, count); err != nil {
					return err
				}
				visit(owner{address, sliceOf(it.Key())}, string(name), count)
				items++
			}
		}
		return nil
	})
	return next, s.checked(err)
}

// received says how far the asker's mail has come.
func (s *MailWitness) received(q *pb.ScanQuestion, a *pb.ScanAnswer) (err error) {
	a.Next, err = s.counts(kindReceived, q, func(to owner, from string, count *pb.Count) {
		pair := &pb.Pair{From: from, To: to.address, Last: count.Last, Number: count.Last - count.Unrecorded, Position: count.Position}
		if a.Pairs = append(a.Pairs, pair); count.Parked {
			pair.Parked = &pb.Forgotten{Number: count.ParkedNumber}
		}
	})
	for _, pair := range a.Pairs {
		if pair.Parked != nil && err == nil {
			err = s.traceParked(pair)
		}
	}
	return err
}

// errUnparked has the asker try again.
var errUnparked = api.Errorf(api.CodeUnavailable, "a parked message has had its turn meanwhile")

// traceParked describes a piece that is parked. It counts as having come, since its copy may have a turn at any time.
func (s *MailWitness) traceParked(pair *pb.Pair) error {
	to, _ := ident.ParseActor(pair.To)
	read := func(name string, into *pb.Stuck) (bool, error) {
		return s.get(ownerOf(to).key(kindParked, nil, []byte(name)), into)
	}
	number := cmp.Or(pair.Parked.Number, pair.Last+1) // an earlier cluster version did not note it
	p, _, err := findParked(ParkedID(pair.From, "", number), read)
	if p == nil && err == nil && pair.Parked.Number == 0 { // it came after a recovery
		if number, err = s.inheritedParked(to, pair.From); err == nil {
			p, _, err = findParked(ParkedID(pair.From, "", number), read)
		}
	}
	if err := s.checked(err); err != nil {
		return err
	} else if p == nil {
		return errUnparked
	}
	if pair.Last, pair.Parked = max(pair.Last, number), nil; p.Record.GetResult() == nil {
		pair.Parked = traced(pair, number, p.Record, p.Scope.GetRoot(), wayOf(p.Scope, p.Cause))
		if p.Doubt != pb.Doubt_NO_DOUBT && p.Doubt != pb.Doubt_BEHIND_GAP {
			pair.Parked.Judged = 1
		}
	}
	return nil
}

func traced(pair *pb.Pair, number uint64, r *pb.Record, root []byte, way uint64) *pb.Forgotten {
	f := &pb.Forgotten{From: pair.From, To: pair.To, Message: r.Message, Pieces: 1, Number: number}
	if r.Outcome == pb.Outcome_SKIPPED {
		f.Judged = 1
	}
	if !r.Erased || len(root) > 0 { // a skip may have kept its root and no body, and is then equal to no mail
		f.Root, f.Likeness = root, likeness(pair.From, pair.To, r.Message, way, r.Body)
		f.Content = contentOf(r.Body)
	}
	return f
}

// trace follows each pair's chain of records back to the number that its sender knows to be delivered.
func (s *MailWitness) trace(pairs []*pb.Pair, a *pb.ScanAnswer) error {
	a.Pairs = slices.Clone(pairs)
	for read := 0; len(a.Pairs) > 0 && len(a.Forgotten) < scanItems && read < limits.EntryFull; {
		pair := proto.CloneOf(a.Pairs[0])
		to, _ := ident.ParseActor(pair.To)
		if !s.desc.Range.Contains(to.Slice()) {
			break
		}
		r, err := s.recordOf(ownerOf(to), pair)
		var count pb.Count
		if r == nil && err == nil {
			_, err = s.get(ownerOf(to).key(kindReceived, nil, []byte(pair.From)), &count)
		}
		if err := s.checked(err); err != nil {
			return err
		} else if last := count.Last - count.Unrecorded; r == nil && last < pair.Number { // this shard has been recovered since it said so
			pair.Number, pair.Position = last, count.Position
		} else if r == nil {
			rest := &pb.Forgotten{From: pair.From, To: pair.To, Number: pair.Number}
			if pair.Number/seriesNumbers == pair.Above/seriesNumbers {
				rest.Pieces = pair.Number - pair.Above
			}
			a.Forgotten, pair.Number = append(a.Forgotten, rest), 0
		} else {
			a.Forgotten, read = append(a.Forgotten, traced(pair, r.Number, r, r.Root, r.Way)), read+len(r.Body)
			pair.Number, pair.Position = r.Number-r.Between-1, r.Previous
		}
		if a.Pairs[0] = pair; pair.Number <= pair.Above {
			a.Pairs = a.Pairs[1:]
		}
	}
	return nil
}

// recordOf is nil unless the history has the turn at which a pair stands.
func (s *MailWitness) recordOf(to owner, pair *pb.Pair) (*pb.Record, error) {
	var erased pb.Erasure
	_, err := s.get(to.key(kindErasure, nil, nil), &erased)
	for _, k := range historyRing.live(s.proposedEras().current) {
		r, found := new(pb.Record), false
		if err == nil {
			found, err = s.get(to.key(k, nil, be64(pair.Position)), r)
		}
		if found && r.From == pair.From && r.Number == pair.Number { // another recovery may have given the position to another turn
			if pair.Position <= erased.Position {
				r.Erased, r.Root = true, nil
			}
			return r, s.checked(err)
		}
	}
	return nil, s.checked(err)
}

// sent says how far the mail for the asker is known to be delivered.
func (s *MailWitness) sent(q *pb.ScanQuestion, a *pb.ScanAnswer) (err error) {
	a.Next, err = s.counts(kindSent, q, func(from owner, to string, _ *pb.Count) {
		a.Pairs = append(a.Pairs, &pb.Pair{From: from.address, To: to})
	})
	if err != nil {
		return err
	}
	return s.describeAll(a.Pairs)
}

// describeAll must not run within a walk, which holds one of the few places that its reads wait for.
func (s *MailWitness) describeAll(pairs []*pb.Pair) error {
	for _, pair := range pairs {
		from, _ := ident.ParseActor(pair.From)
		if err := s.describeSent(ownerOf(from), pair); err != nil {
			return err
		}
	}
	return nil
}

func (s *MailWitness) describeSent(from owner, pair *pb.Pair) (err error) {
	if pair.Number, err = s.delivered(from, pair.To); err != nil {
		return err
	}
	var series pb.Count
	if _, err := s.get(forgottenKey(from.slice, tagSeries), &series); err != nil {
		return s.checked(err)
	}
	pair.Number += series.Last
	return s.readNotes(from, pair)
}

// listedRoots gives a page of the roots on the shard's list, or just the one in the cursor if that is there.
// A cursor with no root asks whether any piece from its slice on is unreleased.
func (s *MailWitness) listedRoots(q *pb.ScanQuestion, a *pb.ScanAnswer) (err error) {
	if q.For == pb.ScanQuestion_ROOT && len(q.Cursor) == 2 {
		a.Next, err = s.firstUnreleased(Cursor(q.Cursor).Slice())
		if Cursor(a.Next).Slice() < s.desc.Range.End {
			a.Roots = [][]byte{q.Cursor}
		}
		return err
	} else if q.For == pb.ScanQuestion_ROOT {
		key, err := s.firstKey(prefixed(forgottenKey(Cursor(q.Cursor).Slice(), tagPiece, q.Cursor[2:])))
		if key != nil {
			a.Roots = [][]byte{q.Cursor}
		}
		return err
	}
	a.Next, err = s.eachTagged(q.Cursor, []byte{tagPiece}, scanRows/4, func(it *disk.Iterator) ([]byte, error) {
		key := it.Key()
		if len(key) < rootAt+rootLen {
			return nil, malformed(key)
		}
		a.Roots = append(a.Roots, slices.Concat(key[1:sliceKeyLen], key[rootAt:rootAt+rootLen]))
		return key[:rootAt+rootLen], nil
	})
	return err
}

// review gives an operator a page of the list, or takes a page off it and says what that had. The copies of its roots go
// when mail next finds that they are listed no more.
func (s *MailWitness) review(ctx context.Context, q *pb.ScanQuestion, a *pb.ScanAnswer, peers Peers) (err error) {
	var sums []*pb.Forgotten
	step := &pb.ScanStep{Releases: true}
	tags := []byte{tagLost, tagPiece}
	if s.scan().GetStage() != pb.Scan_DONE {
		return ErrScanning
	} else if q.For != pb.ScanQuestion_LIST {
		if err := s.needRecordedReleases(); err != nil {
			return err
		}
		tags = []byte{tagUnreleased, tagBlind, tagDecided, tagLost, tagPiece, tagRoot}
	}
	a.Next, err = s.eachTagged(q.Cursor, tags, scanItems, func(it *disk.Iterator) ([]byte, error) {
		key := it.Key()
		tag := key[sliceKeyLen]
		if q.For == pb.ScanQuestion_RELEASE && tag != tagLost && tag != tagUnreleased && tag != tagBlind && !bytes.HasPrefix(key[sliceKeyLen+1:], anyRoot) {
			return key[:sliceKeyLen+1], nil // anyRoot sorts first
		}
		if step.Rows = append(step.Rows, &pb.Row{Key: bytes.Clone(key)}); tag != tagLost && tag != tagPiece {
			return nil, nil
		}
		f := new(pb.Forgotten)
		if err := current(it, f); err != nil {
			return nil, err
		}
		a.Forgotten = append(a.Forgotten, forOperator(f, s.desc.Epoch))
		if tag != tagLost || q.For == pb.ScanQuestion_LIST {
			return nil, nil
		}
		sumKey, sum, err := settleLoss(it, f)
		if err == nil {
			step.Rows, sums = append(step.Rows, &pb.Row{Key: sumKey, Value: codec.Encode(sum)}), append(sums, sum)
		}
		return nil, err
	})
	if err != nil || q.For == pb.ScanQuestion_LIST || s.desc.Epoch == 0 {
		return err
	}
	if err := s.noteAtSenders(ctx, peers, sums); err != nil {
		return err
	}
	return s.commitScan(step)
}

// forOperator is a row of the list, with no count if that is not known.
func forOperator(f *pb.Forgotten, epoch uint32) *pb.Forgotten {
	f.ListedBefore = mayHaveBeenListed(f, epoch)
	if slices.ContainsFunc(f.Losses, isUncounted) {
		return &pb.Forgotten{From: f.From, To: f.To, Kind: f.Kind, ListedBefore: f.ListedBefore}
	}
	return f
}
