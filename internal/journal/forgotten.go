package journal

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A forced recovery takes a shard back while others remember its mail. The shard then takes lost turns again,
// and it may have kept turns that were never committed. So before it delivers anything, it finds the pieces that have come
// from it and that it does not know to be delivered (see scan.go), and keeps a list of this forgotten mail. From then on:
//
//   - A piece that equals one on the list is a repeat. It strikes that one off, and only its number is delivered.
//   - Any other piece with the root of one on a list may be a repeat that has taken another course. Its receiver
//     parks it, until an operator decides or all of that root's pieces are struck off.
//   - Until a release, every other piece is parked too: see unreleased.go.
//   - While a list has mail whose root is not known, every piece is parked.
//
// Every repeat begins with a turn on a recovered shard, so no other shard looks at a list. But it need not begin on
// the shard that sent the original, if the way between the two was lost as well. So each has a copy of the roots on all lists.
//
// The rows are of kindForgotten. After the slice comes one of these.
const (
	// In the sender's slice.
	tagSeries     = 's' // → Count, whose Last is added to the numbers of the slice's mail
	tagPiece      = 'p' // root, likeness, number → Forgotten
	tagDecided    = 'd' // root: an operator has judged a piece with that root, or skipped one of its route, which may stand for any on the list
	tagUnreleased = 'a' // a digest of route and name, one of the body, number → the root of a traced piece, until a release
	tagBlind      = 'b' // a digest of the route: see losses_at_both.go; until a release
	tagNumbers    = 'n' // a digest of the route, and a note: see losses.go
	// In the receiver's.
	tagSettled = 'm' // a digest of the route → Forgotten, with all the losses that have been released
	tagRecords = 'c' // the slice's rows have all that cluster version 12 records: see losses_inherited.go
	tagLost    = 'l' // a digest of the route → Forgotten
	// 'e' is taken: cluster version 12 wrote rows with it that nothing reads.
	// In the first slice of a recovered shard.
	tagRoot = 'r' // root, and a slice that had a piece with it
)

// rootAt is where the root is in a key that begins with one.
const rootAt = sliceKeyLen + 1

// anyRoot stands for the root of mail that could not be traced.
var anyRoot = make([]byte, rootLen)

func forgottenKey(slice ident.Slice, tag byte, rest ...[]byte) []byte {
	return append(append(appendSlice(nil, kindForgotten, slice), tag), slices.Concat(rest...)...)
}

// likeness is the same for a piece and its repeat.
func likeness(from, to, message string, way uint64, body []byte) []byte {
	d := digest(appendText(appendText(appendText(be64(way), from), to), message), app.Unmarked(body))
	return binary.BigEndian.AppendUint64(be64(d[0]), d[1])
}

func likenessOf(r Route, m *pb.Mail) []byte {
	return likeness(r.From.String(), r.To.String(), m.Message, wayOf(m.Scope, m.Cause), m.Body)
}

// Peers puts a question to the host of the slice where its cursor is.
type Peers func(context.Context, *pb.ScanQuestion) (*pb.ScanAnswer, error)

// Forgotten is a shard's list of forgotten mail, once that is complete. It is nil for a shard that was never recovered.
type Forgotten struct {
	s      *MailRecovery
	peers  Peers
	series map[ident.Slice]uint64
	blind  bool        // it had rows of tagBlind when the session began
	empty  atomic.Bool // and so it stays

	unreleased unreleased

	striking *semaphore.Weighted // of which a strike takes one, and whoever keeps them out allStrikes
}

const allStrikes = 1 << 30

// Series is what a route's numbers are raised by in a delivery.
func (f *Forgotten) Series(r Route) uint64 {
	if f == nil {
		return 0
	}
	return f.series[r.From.Slice()]
}

// Empty reports whether mail may leave with no [Forgotten.Check].
func (f *Forgotten) Empty() bool { return f == nil || f.empty.Load() }

// Check returns a run of a route's mail as it must be delivered. It waits for the disk, and perhaps for other shards.
func (f *Forgotten) Check(r Route, run []*pb.Mail) ([]*pb.Mail, error) {
	run, err := f.strike(r, run)
	if err != nil {
		return nil, err
	}
	return run, f.doubt(r, run)
}

// runBytes bounds a read of mail that the relay has not counted.
const runBytes = 32 << 10

// Clears is for a route whose oldest piece is parked, and reports whether that is free of doubt. The
// repeats that would clear it may wait behind it, so it first checks the mail from one number up to another.
func (f *Forgotten) Clears(r Route, oldest, first, end uint64) (bool, error) {
	for first < end {
		run, _, err := f.s.outboxes.Outbox(r, first, MaxMails, runBytes)
		if err != nil || len(run) == 0 {
			return false, err
		}
		first = run[len(run)-1].Number + 1
		if _, err := f.strike(r, run); err != nil {
			return false, err
		}
	}
	run, _, err := f.s.outboxes.Outbox(r, oldest, 1, 0)
	if err != nil || len(run) == 0 {
		return false, err
	}
	err = f.doubt(r, run)
	return run[0].Doubt == pb.Doubt_NO_DOUBT, err
}

// doubt marks the pieces that may be repeats.
func (f *Forgotten) doubt(r Route, run []*pb.Mail) error {
	others, err := f.doubtOfAll(r)
	listed := map[string]bool{"": false} // the original of a piece with no root had none either
	for _, m := range run {
		if m.Ending != 0 || m.Repeat || err != nil {
			continue
		}
		root := listedRoot(m)
		if _, known := listed[string(root)]; !known {
			listed[string(root)], err = f.listed(root)
		}
		switch {
		case !listed[string(root)]:
			m.Doubt = others
		case m.Summed:
			m.Doubt = pb.Doubt_LISTED_SUM
		default:
			m.Doubt = pb.Doubt_LISTED_ROOT
		}
	}
	return err
}

// doubtOfAll is the doubt that a route's mail is in whatever its root.
func (f *Forgotten) doubtOfAll(r Route) (pb.Doubt, error) {
	if untraced, err := f.listed(anyRoot); untraced || err != nil {
		return pb.Doubt_UNTRACED, err
	}
	if blind, err := f.isBlind(r); blind || err != nil { // before the next, since a retry then gives new keys
		return pb.Doubt_LOST_AT_BOTH, err
	}
	if !f.s.Released() && f.unreleased.remains(f.s.ctx, f.peers) {
		return DoubtUnreleased, nil
	}
	return pb.Doubt_NO_DOUBT, nil
}

func listedRoot(m *pb.Mail) []byte {
	root := m.Scope.GetRoot()
	return root[:min(len(root), rootLen)]
}

// strike takes the pieces off the list that a run repeats. One entry does that and empties the
// repeats in the outbox, so no piece on the list can answer for two, and none of the run needs two.
func (f *Forgotten) strike(r Route, run []*pb.Mail) ([]*pb.Mail, error) {
	if f.striking.Acquire(f.s.ctx, 1) != nil {
		return nil, ErrEnded
	}
	defer f.striking.Release(1)
	run = slices.Clone(run)
	slice := r.From.Slice()
	step, struck := new(pb.ScanStep), map[string][]byte{} // the last key of each likeness
	err := f.s.walk(sliceSpan(kindForgotten, slice), func(it *disk.Iterator) error {
		has := func(prefix, from []byte) bool { return it.SeekGE(from) && bytes.HasPrefix(it.Key(), prefix) }
		for i, m := range run {
			root := listedRoot(m)
			pieces, decided := forgottenKey(slice, tagPiece, root), forgottenKey(slice, tagDecided, root)
			if len(root) > 0 && has(pieces, pieces) && !has(decided, decided) && it.Error() == nil {
				alike := append(pieces, likenessOf(r, m)...)
				if has(alike, slices.Concat(alike, struck[string(alike)])) {
					struck[string(alike)] = slices.Concat(it.Key()[len(alike):], []byte{0})
					run[i] = drop(r, m, step)
					step.Rows = append(step.Rows, &pb.Row{Key: bytes.Clone(it.Key())})
					step.Rows = append(step.Rows, strikeUnreleased(r, m, it.Key()[len(alike):])...)
				}
			}
			if it.Error() != nil {
				break // a seek would clear it
			}
		}
		return nil
	})
	if err := f.s.checked(err); err != nil || len(step.Rows) == 0 {
		return run, err
	}
	return run, f.s.commitScan(step)
}

// drop has a step leave only the number of a piece in the outbox, and returns that.
func drop(r Route, m *pb.Mail, step *pb.ScanStep) *pb.Mail {
	from, to := ownerOf(r.From), r.To.String()
	left := &pb.Mail{Number: m.Number, Repeat: true, Emptied: rootAndName(m)}
	step.Rows = append(step.Rows, &pb.Row{Key: from.key(kindOutbox, r.Topic.order(), mailName(to, m.Number)), Value: codec.Encode(left)})
	step.Rows = append(step.Rows, note(from, to, noteDropped, m.Number))
	return left
}

// askTimeout is short, since a root whose shard does not answer only stays listed.
const askTimeout = 2 * time.Second

// askRoot puts the question ROOT. It returns nil if there is no answer.
func askRoot(ctx context.Context, peers Peers, sliceAndRoot []byte) *pb.ScanAnswer {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answer, err := peers(ctx, &pb.ScanQuestion{For: pb.ScanQuestion_ROOT, Cursor: sliceAndRoot})
	if err != nil {
		return nil
	}
	return answer
}

// listed reports whether any shard's list still has a piece with a root. It deletes the copies of which that is no longer true.
func (f *Forgotten) listed(root []byte) (bool, error) {
	at := f.s.desc.Range.Start
	for {
		key, err := f.s.firstKey(prefixed(forgottenKey(at, tagRoot, root)))
		if key == nil {
			if other, err := f.s.firstKey(prefixed(forgottenKey(at, tagRoot))); other == nil && err == nil && (!f.blind || f.s.Released()) {
				f.empty.Store(true)
			}
			return false, err
		}
		if answer := askRoot(f.s.ctx, f.peers, slices.Concat(key[len(key)-2:], root)); answer == nil || len(answer.Roots) > 0 {
			return true, nil
		} else if err := f.s.commitScan(&pb.ScanStep{Rows: []*pb.Row{{Key: key}}}); err != nil {
			return false, err
		}
	}
}

// NoteDecided is for checked mail that its receiver has saved. If any was in doubt for its root, an operator has judged
// it, and may have taken it for the repeat of a piece that is still on the list. So nothing strikes that one off any more.
func (f *Forgotten) NoteDecided(r Route, saved []*pb.Mail) error {
	step := new(pb.ScanStep)
	for _, m := range saved {
		if m.Doubt != pb.Doubt_NO_DOUBT {
			step.Rows = append(step.Rows, note(ownerOf(r.From), r.To.String(), noteJudged, m.Number))
		}
		if m.Doubt == pb.Doubt_LISTED_ROOT || m.Doubt == pb.Doubt_LISTED_SUM {
			step.Rows = append(step.Rows, &pb.Row{Key: forgottenKey(r.From.Slice(), tagDecided, listedRoot(m)), Value: []byte{}})
		}
	}
	if len(step.Rows) == 0 {
		return nil
	}
	return f.s.commitScan(step)
}

// firstKey is nil if a span has no row.
func (s *MailRecovery) firstKey(rows replication.Span) (key []byte, err error) {
	err = s.walk(rows, func(it *disk.Iterator) error {
		if it.First() {
			key = bytes.Clone(it.Key())
		}
		return nil
	})
	return key, s.checked(err)
}

// commitScan returns once a step is applied.
func (s *MailRecovery) commitScan(step *pb.ScanStep) error {
	saved := make(chan *pb.Meta, 1)
	s.enqueue(func(b *batch) (size int) {
		b.entry.ScanSteps, b.awaited = append(b.entry.ScanSteps, step), append(b.awaited, saved)
		return sizeInEntry(step.SizeVT()) + 1
	})
	if s.await(s.ctx, saved) == nil {
		return ErrEnded
	}
	return nil
}

// scanSteps applies an entry's.
func (a *appender) scanSteps(steps []*pb.ScanStep) {
	for _, step := range steps {
		for _, r := range step.Rows {
			switch {
			case len(r.Key) < sliceKeyLen || !a.Descriptor.Range.Contains(sliceOf(r.Key)):
			case kind(r.Key[0]) != kindForgotten && kind(r.Key[0]) != kindOutbox:
			case r.Value == nil:
				a.Write.Delete(r.Key)
			default:
				a.Write.Set(r.Key, r.Value)
			}
		}
		if old := a.meta.Scan; step.Scan != nil {
			a.meta.Scan = proto.CloneOf(step.Scan) // the entry's bytes are not its own
			a.meta.Scan.Released = old.GetReleased() && step.Scan.Stage != pb.Scan_PIECES
		} else if step.Releases && old != nil {
			old.Released = true
		}
	}
}
