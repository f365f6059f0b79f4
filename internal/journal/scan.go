package journal

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// MailRecovery keeps the rows in which a recovered shard lists the mail that it has forgotten or lost.
type MailRecovery struct {
	access
	outboxes *Outboxes
}

// Scanner makes a recovered shard's list of [Forgotten] mail. It goes through the cluster once for each [pb.Scan_Stage],
// a page at a time, and saves each page's rows with its cursor. So the next host goes on from there, as do both
// halves of a split, and another recovery begins it again. A row that is found twice has the same key.
//
// The shard takes turns meanwhile, and delivers nothing. What it knows to be delivered therefore stands still.
type Scanner struct {
	Of    *MailRecovery
	Peers Peers
	// Waits is told which slice is being asked, and why that has failed, if it has.
	Waits func(ident.Slice, error)
	// Withdraw asks a route's receiver to [Readmit] a piece, and reports whether it has answered.
	Withdraw func(r Route, series, number uint64) bool
}

// scanRetry is the pause after a shard has not answered.
const scanRetry = 250 * time.Millisecond

func (s *tenure) scan() *pb.Scan { return s.meta.Load().Scan }

// Released reports whether an operator has released the shard's mail since its last recovery.
func (s *tenure) Released() bool { return s.scan().GetReleased() && s.scan().Epoch == s.desc.Epoch }

// scanned reports whether a shard has listed all the mail that it has sent and forgotten.
func scanned(meta *pb.Meta, epoch uint32) bool {
	return meta.Scan == nil || meta.Scan.Epoch == epoch && meta.Scan.Stage != pb.Scan_PIECES
}

// beginScans comes before a fence is applied, and gives a shard its first Scan. The last token says in which epoch an
// earlier cluster version last hosted it.
func beginScans(meta *pb.Meta, fence *pb.Fence) {
	if fence.Epoch != nil && meta.Scan == nil {
		meta.Scan = inheritedScan(uint32(meta.Token / api.TokensPerRecovery))
		meta.Scan.Inherited = meta.Scan.Epoch != *fence.Epoch
	}
}

// List returns when the shard's mail may leave. It fails only if the session is over.
func (sc Scanner) List() (*Forgotten, error) {
	s := sc.Of
	if err := s.inheritList(); err != nil {
		return nil, err
	}
	if old := s.scan(); old.Epoch != s.desc.Epoch {
		begun := &pb.Scan{Epoch: s.desc.Epoch, Stage: pb.Scan_PIECES, Series: old.Series, Inherited: old.Inherited, Unscanned: old.Unscanned}
		if err := s.commitScan(&pb.ScanStep{Scan: begun}); err != nil {
			return nil, err
		}
	}
	if err := s.beginRecords(); err != nil {
		return nil, err
	}
	series, err := s.readSeries()
	if err == nil && s.scan().Stage == pb.Scan_PIECES && s.scan().Cursor == nil {
		err = sc.learnOfLosses(series)
	}
	if err == nil && s.scan().Stage == pb.Scan_PIECES {
		asked := withdrawals{}
		page := func(a *pb.ScanAnswer, step *pb.ScanStep) error { return sc.pieces(a, step, series, asked) }
		if err = sc.stage(pb.Scan_PIECES, pb.ScanQuestion_RECEIVED, page); err == nil {
			series, err = s.readSeries()
		}
	}
	if err != nil || len(series) == 0 {
		return nil, err
	}
	if at := uint32(s.desc.Range.Start) + 1; s.scan().RootsAt != at { // which a split or a restore may have left elsewhere
		if err := s.commitScan(&pb.ScanStep{Scan: &pb.Scan{Epoch: s.desc.Epoch, Stage: pb.Scan_ROOTS, RootsAt: at}}); err != nil {
			return nil, err
		}
	}
	blind, err := s.hasBlindRoutes()
	if err != nil {
		return nil, err
	}
	if err := sc.stage(pb.Scan_ROOTS, pb.ScanQuestion_ROOTS, sc.roots); err != nil {
		return nil, err
	}
	f := &Forgotten{s: s, blind: blind, peers: sc.Peers, series: series, striking: semaphore.NewWeighted(allStrikes)}
	return f, f.unreleased.load(s)
}

// ListLosses comes after [Scanner.List]. It is only for the operator, so no mail waits for it.
func (sc Scanner) ListLosses() error {
	if err := sc.stage(pb.Scan_LOSSES, pb.ScanQuestion_SENT, sc.losses); err != nil {
		return err
	}
	if err := sc.stage(pb.Scan_MORE_LOSSES, pb.ScanQuestion_ABANDONED, sc.losses); err != nil {
		return err
	}
	return sc.recordReleases()
}

// stage does what is left of one.
func (sc Scanner) stage(stage pb.Scan_Stage, question pb.ScanQuestion_For, page func(*pb.ScanAnswer, *pb.ScanStep) error) error {
	s := sc.Of
	for s.scan().Stage == stage {
		step := &pb.ScanStep{Scan: proto.CloneOf(s.scan())}
		if step.Scan.Cursor == nil {
			step.Scan.Cursor = CursorAt(0)
		}
		answer, err := sc.ask(&pb.ScanQuestion{For: question, Cursor: step.Scan.Cursor})
		if err != nil {
			return err
		} else if err := page(answer, step); err == errPageChanged {
			continue
		} else if err != nil {
			return err
		}
		if step.Scan.Cursor = answer.Next; Cursor(answer.Next).Slice() >= ident.Slices {
			sc.endStage(step)
		}
		if err := s.commitScan(step); err != nil {
			return err
		}
	}
	return nil
}

func (sc Scanner) endStage(step *pb.ScanStep) {
	scan, own := step.Scan, sc.Of.desc.Range
	if scan.Stage == pb.Scan_PIECES {
		series := uint64(max(scan.Series, 1)) * seriesNumbers
		for slice := own.Start; slice < own.End; slice++ {
			step.Rows = append(step.Rows, seriesRow(slice, series, scan.Epoch))
		}
		scan.Inherited, scan.Unscanned = false, false
	}
	if scan.Cursor, scan.Stage = nil, scan.Stage+1; scan.Stage > pb.Scan_MORE_LOSSES || scan.Released {
		scan.Stage = pb.Scan_DONE
	}
}

// ask tries for as long as the session lasts.
func (sc Scanner) ask(q *pb.ScanQuestion) (*pb.ScanAnswer, error) {
	s, at := sc.Of, Cursor(q.Cursor).Slice()
	q.Start, q.End, q.Epoch = uint32(s.desc.Range.Start), uint32(s.desc.Range.End), s.desc.Epoch
	for sc.Waits(at, nil); ; {
		ctx, cancel := context.WithTimeout(s.ctx, api.DefaultTimeout)
		answer, err := sc.Peers(ctx, q)
		if cancel(); err == nil {
			return answer, nil
		} else if sc.Waits(at, err); !wake.After(s.ctx, scanRetry) {
			return nil, ErrEnded
		}
	}
}

// pieces lists what a page's receivers have had beyond what their senders know to be delivered.
func (sc Scanner) pieces(page *pb.ScanAnswer, step *pb.ScanStep, series map[ident.Slice]uint64, asked withdrawals) error {
	left, err := sc.withdrawKept(page, step, series, asked)
	if err != nil {
		return err
	}
	s, scan := sc.Of, step.Scan
	var (
		found []*pb.Forgotten
		ahead []*pb.Pair
	)
	for _, pair := range page.Pairs {
		from, _ := ident.ParseActor(pair.From)
		delivered, err := s.delivered(ownerOf(from), pair.To)
		if err != nil {
			return err
		}
		pair.Above = delivered + series[from.Slice()]
		scan.Series = max(scan.Series, uint32(max(pair.Last, pair.Above, pair.Parked.GetNumber())/seriesNumbers)+1)
		if scan.Unscanned { // nothing says what that recovery forgot, or whether it has been sent again
			found, scan.Unscanned = append(found, &pb.Forgotten{From: pair.From, Kind: pb.Forgotten_UNTRACED}), false
		}
		if had := max(pair.Last, pair.Parked.GetNumber()); had > pair.Above {
			known, parked := pair.Above, pair.Parked.GetNumber()
			if err := s.dropArrived(pair, delivered); err != nil {
				return err
			}
			step.Rows = slices.Concat(step.Rows, noteReturn(pair, delivered, had), noteAbandoned(pair.From, pair.To, known, pair.Above))
			if parked > pair.Above {
				step.Rows = append(step.Rows, noteAbandoned(pair.From, pair.To, parked-1, parked)...)
			}
		}
		if pair.Parked.GetNumber() > pair.Above {
			found = append(found, pair.Parked)
		}
		if pair.Parked = nil; pair.Number > pair.Above {
			ahead = append(ahead, pair)
		}
	}
	skips := possibleSkips{}
	skips.add(found)
	skips.add(left)
	for len(ahead) > 0 {
		to, _ := ident.ParseActor(ahead[0].To)
		traces, err := sc.ask(&pb.ScanQuestion{For: pb.ScanQuestion_TRACES, Cursor: CursorAt(to.Slice()), Pairs: ahead})
		if err != nil {
			return err
		} else if err := s.commitScan(&pb.ScanStep{Rows: append(pieceRows(traces.Forgotten, scan), noteTraces(ahead, traces.Forgotten)...)}); err != nil {
			return err
		}
		skips.add(traces.Forgotten)
		ahead = traces.Pairs
	}
	step.Rows = append(step.Rows, pieceRows(found, scan)...)
	return s.reserveAgain(skips)
}

func pieceRows(found []*pb.Forgotten, scan *pb.Scan) (rows []*pb.Row) {
	for _, f := range found {
		row := &pb.Forgotten{From: f.From, To: f.To, Message: f.Message, Pieces: f.Pieces}
		root, alike := f.Root, f.Likeness
		if len(root) < rootLen || len(root) > rootLen && scan.Inherited {
			row.Kind, root, alike = pb.Forgotten_UNTRACED, anyRoot, pairDigest(f.From, f.To)
		}
		from, _ := ident.ParseActor(f.From)
		if row.Kind == pb.Forgotten_TRACED {
			row.Content = f.Content
			rows = append(rows, unreleasedRow(f, f.Content, f.Number, root[:rootLen]))
		}
		rows = append(rows, &pb.Row{Key: forgottenKey(from.Slice(), tagPiece, root[:rootLen], alike, be64(f.Number)), Value: codec.Encode(row)})
	}
	return rows
}

// roots copies a page of those that some shard has listed.
func (sc Scanner) roots(page *pb.ScanAnswer, step *pb.ScanStep) error {
	for _, r := range page.Roots {
		step.Rows = append(step.Rows, &pb.Row{Key: forgottenKey(sc.Of.desc.Range.Start, tagRoot, r[2:], r[:2]), Value: []byte{}})
	}
	return nil
}

// delivered is the number up to which an actor's mail to another has been trimmed. The count is read first: any
// mail that a turn adds meanwhile is above it.
func (s *MailRecovery) delivered(from owner, to string) (uint64, error) {
	var count pb.Count
	if _, err := s.get(from.key(kindSent, nil, []byte(to)), &count); err != nil {
		return 0, s.checked(err)
	}
	order := Topic(count.Topic).order()
	oldest, err := s.firstKey(disk.Span{Start: from.key(kindOutbox, order, mailName(to, 0)), End: from.key(kindOutbox, order, mailName(to, math.MaxUint64))})
	if oldest == nil {
		return count.Last, err
	}
	return min(count.Last, lastNumber(oldest)-1), err
}

// readSeries has an entry for each slice that has been recovered.
func (s *MailRecovery) readSeries() (map[ident.Slice]uint64, error) {
	series := map[ident.Slice]uint64{}
	_, err := s.eachTagged(CursorAt(s.desc.Range.Start), []byte{tagSeries}, math.MaxInt, func(it *disk.Iterator) ([]byte, error) {
		var row pb.Count
		err := current(it, &row)
		series[sliceOf(it.Key())] = row.Last
		return nil, err
	})
	return series, err
}

// eachTagged visits a page of the rows of kindForgotten that have one of some tags, which must be in order, and says where
// the next page begins. visit may return a prefix whose other rows it does not need.
func (s *MailRecovery) eachTagged(from Cursor, tags []byte, limit int, visit func(*disk.Iterator) (skip []byte, err error)) (next Cursor, err error) {
	next = CursorAt(s.desc.Range.End)
	err = s.walk(span(kindForgotten, s.desc.Range), func(it *disk.Iterator) error {
		for ok := it.SeekGE(append([]byte{byte(kindForgotten)}, from...)); ok; {
			if len(it.Key()) <= sliceKeyLen {
				return malformed(it.Key())
			}
			switch i, wanted := slices.BinarySearch(tags, it.Key()[sliceKeyLen]); {
			case i == len(tags):
				ok = it.SeekGE(forgottenKey(sliceOf(it.Key())+1, tags[0]))
			case !wanted:
				ok = it.SeekGE(forgottenKey(sliceOf(it.Key()), tags[i]))
			case limit == 0:
				next, ok = slices.Clone(it.Key()[1:]), false
			default:
				skip, err := visit(it)
				if limit--; err != nil {
					return err
				} else if skip != nil {
					ok = it.SeekGE(prefixed(skip).End)
				} else {
					ok = it.Next()
				}
			}
		}
		return nil
	})
	return next, s.checked(err)
}

// Epoch counts the shard's forced recoveries.
func (s *tenure) Epoch() uint32 { return s.desc.Epoch }
