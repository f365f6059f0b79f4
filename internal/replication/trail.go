package replication

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A replica lags once it lacks so many applied entries, or one so old.
const lagEntries, lagTime = 256, time.Second

// A trail records which slices were written while another replica lagged. It outlives the log, which may be
// truncated or damaged meanwhile. A replay can then cross that gap for the slices that the gap left alone:
//
//   - Every applied entry after Since has left its footprint, in the batch of its own rows. So up to the
//     first that wrote some slices, their rows are those of any replica that has applied Since.
//   - Besides rows a machine has only [Tx.Meta], and the footprint has that as it was before the entry.
//
// So the replay resumes there from the donor's very state, whatever fences the gap had. Once the lag has
// shown, only a slice's first write is kept, which bounds the rows. While nobody lags nothing is written. It belongs to the applier.
type trail struct {
	floor  atomic.Uint64 // every replica has had the log up to here
	loaded bool

	recent []footprint // beyond the floor, while there is no head
	head   *pb.Trail
	seen   *[everySlice + 1]bool // the slices that have a row, as far as this run knows
}

type footprint struct {
	before *pb.Mark
	term   uint64
	slices []uint32
	at     time.Time
}

func (f footprint) mark() *pb.Mark {
	return &pb.Mark{Index: f.before.Index, Term: f.before.Term, Meta: f.before.Meta}
}

func footprintSpan(shard ident.Shard) Span {
	return Span{Start: rowKey(shard, rowFootprint), End: rowKey(shard, rowFootprint+1)}
}

func footprintKey(shard ident.Shard, before uint64) []byte {
	return binary.BigEndian.AppendUint64(rowKey(shard, rowFootprint), before)
}

// allHave needs the group's lock. A new leader's floor starts from nothing, but no replica has lost anything by that.
func (t *trail) allHave(index uint64) { t.floor.Store(max(index, t.floor.Load())) }

// note takes in an entry of that term, which follows a mark, and whose rows are in tx.
func (t *trail) note(tx *Tx, before *pb.Mark, term uint64) error {
	shard, floor := tx.Descriptor.Shard, t.floor.Load()
	if shard == ident.Directory {
		return nil
	}
	if !t.loaded {
		head := new(pb.Trail)
		if err := get(tx.Read, rowKey(shard, rowTrail), head); err == nil {
			t.head, t.seen = head, new([everySlice + 1]bool)
		} else if !errors.Is(err, disk.ErrNotFound) {
			return err
		}
		t.loaded = true
	}
	caughtUp := floor > t.head.GetSince().GetIndex() && floor+lagEntries/2 > before.Index
	if t.head != nil && (caughtUp || !reaches(t.head, tx.Descriptor.Epoch, before.Index)) {
		tx.Write.Delete(rowKey(shard, rowTrail))
		tx.Write.DeleteSpan(footprintSpan(shard))
		t.head, t.seen = nil, nil
	}

	now := time.Now()
	if len(t.recent) > 0 && t.recent[0].before.Index < floor {
		t.recent = slices.DeleteFunc(t.recent, func(f footprint) bool { return f.before.Index < floor })
	}
	t.recent = append(t.recent, footprint{before, term, slicesOf(tx.Write), now})
	if t.head == nil {
		if len(t.recent) < lagEntries && now.Sub(t.recent[0].at) < lagTime {
			return nil
		}
		t.head, t.seen = &pb.Trail{Epoch: tx.Descriptor.Epoch, Since: t.recent[0].mark(), Whole: before.Index + 1}, new([everySlice + 1]bool)
	}
	for _, f := range t.recent {
		if f.before.Index >= t.head.Whole {
			f.slices = slices.DeleteFunc(f.slices, func(s uint32) (seen bool) {
				seen, t.seen[s] = t.seen[s], true
				return seen
			})
		}
		if len(f.slices) > 0 {
			put(tx.Write, footprintKey(shard, f.before.Index), &pb.Footprint{Before: f.mark(), Term: f.term, Slices: f.slices})
		}
	}
	clear(t.recent)
	t.recent, t.head.Through = t.recent[:0], before.Index+1
	put(tx.Write, rowKey(shard, rowTrail), t.head)
	return nil
}

// reaches reports whether a trail has every entry up to that one. After a snapshot or a recovery it has not.
func reaches(head *pb.Trail, epoch uint32, applied uint64) bool {
	return head.Epoch == epoch && head.Through == applied
}

// everySlice stands in a footprint for a write that is not within one slice.
const everySlice = uint32(ident.Slices)

// slicesOf lists those in which a batch writes the machine's rows. A row's slice follows its kind.
func slicesOf(b *disk.Batch) (written []uint32) {
	for key, end := range b.Writes() {
		if key[0] < disk.KindJournal {
			continue
		}
		slice := everySlice
		if len(key) >= 3 && (end == nil || len(end) >= 3 && [3]byte(end) == [3]byte(key)) {
			slice = min(uint32(binary.BigEndian.Uint16(key[1:])), everySlice)
		}
		if len(written) == 0 || written[len(written)-1] != slice {
			written = append(written, slice)
		}
	}
	return written
}

// A savedTrail is what a survey has read of one. It is zero if that is missing, damaged or out of date.
type savedTrail struct {
	head       *pb.Trail
	footprints []*pb.Footprint
}

func readTrail(r disk.Reader, d Descriptor, applied uint64) (savedTrail, error) {
	t := savedTrail{head: new(pb.Trail)}
	if err := get(r, rowKey(d.Shard, rowTrail), t.head); err != nil || !reaches(t.head, d.Epoch, applied) {
		return savedTrail{}, unlessDamage(err)
	}
	var bad error
	err := scan(r, []Span{footprintSpan(d.Shard)}, nil, func(_, value []byte) bool {
		f := new(pb.Footprint)
		t.footprints, bad = append(t.footprints, f), f.UnmarshalVT(value)
		return bad == nil
	})
	if err != nil || bad != nil {
		return savedTrail{}, unlessDamage(err)
	}
	return t, nil
}

// bridges finds, for each of some slices, the last write that a log lacks and the first that it has.
// A slice has no bridge if the trail may lack a write to it too. Neighbours with the same last write share one.
func (t savedTrail) bridges(over ident.Range, logAfter uint64) (found ident.Bridges) {
	since := ident.Entry{Index: t.head.Since.GetIndex(), Term: t.head.Since.GetTerm()}
	each := slices.Repeat(ident.Bridges{{Since: since, Until: t.head.Through}}, int(over.End-over.Start))
	broken := make([]bool, len(each))
	for _, f := range t.footprints {
		index := f.Before.GetIndex() + 1
		for _, written := range f.Slices {
			start, end := max(uint32(over.Start), written), min(uint32(over.End), written+1)
			if written == everySlice {
				start, end = uint32(over.Start), uint32(over.End)
			}
			for slice := start; slice < end; slice++ {
				switch i := slice - uint32(over.Start); {
				case index > logAfter:
					each[i].Until = min(each[i].Until, index-1)
				case index > t.head.Whole: // more may have followed
					broken[i] = true
				default:
					each[i].Since = ident.Entry{Index: index, Term: f.Term}
				}
			}
		}
	}
	for i, b := range each {
		slice, last := over.Start+ident.Slice(i), len(found)-1
		switch {
		case broken[i]:
		case last >= 0 && found[last].Range.End == slice && found[last].Since == b.Since:
			found[last].Range.End, found[last].Until = slice+1, min(found[last].Until, b.Until)
		default:
			b.Range = ident.Range{Start: slice, End: slice + 1}
			found = append(found, b)
		}
	}
	return found
}

// Bridges lead up to the log, for those unreadable slices that have one.
func (s Salvageable) Bridges() (bridges ident.Bridges) {
	if s.trail.head == nil {
		return nil
	}
	for _, bad := range s.Unreadable {
		parts := s.trail.bridges(bad, s.Log[0].Index)
		if joined := parts.Joined(); len(joined) == 1 && len(parts) > 1 { // a planner of cluster version 12 joins none
			bridges = append(bridges, joined...)
		}
		bridges = append(bridges, parts...)
	}
	return bridges
}

// resumption is the entry that takes the place of all those under a bridge.
func (s Salvageable) resumption(from disk.Reader, b ident.Bridge) (_ *pb.Entry, err error) {
	f := &pb.Footprint{Before: new(pb.Mark)}
	if b.Until == s.Applied {
		err = get(from, rowKey(s.Shard, rowApplied), f.Before)
	} else {
		err = get(from, footprintKey(s.Shard, b.Until), f)
	}
	command := &pb.Command{Kind: &pb.Command_Resume{Resume: &pb.Mark{Meta: f.Before.Meta}}}
	return &pb.Entry{Index: b.Until, Term: f.Before.Term, Data: codec.Encode(command)}, err
}
