package replication

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A replica that misses a split still has the rows of both halves. When it is then
// narrowed or dropped, the upper half's rows become a remnant. They are out of date, and
// take no part in any group. But that half may yet lose its other replicas, and then
// they are all that a forced recovery has to start from.
//
// A remnant is the machine's rows, left in place, and one row that describes them. It
// overlaps no replica and no other remnant. It goes when a snapshot or a recovery takes
// its slices, or when the directory says that they are no longer this node's concern.
type remnant struct{ *pb.Remnant }

func remnantKey(start ident.Slice) []byte {
	return binary.BigEndian.AppendUint16([]byte{disk.KindRemnant}, uint16(start))
}

// leaveRemnant keeps a stopped replica's slices from start onwards, if it has any.
func (g *group) leaveRemnant(b *disk.Batch, start ident.Slice) error {
	left, err := g.remnantFrom(start)
	for _, r := range left {
		r.save(b, r.descriptor().Range)
	}
	return err
}

// remnantFrom describes those slices: it returns one remnant or none.
func (g *group) remnantFrom(start ident.Slice) ([]remnant, error) {
	if start >= g.desc.Range.End {
		return nil, nil
	}
	r := remnant{&pb.Remnant{Desc: g.desc.proto(), Applied: g.applied}}
	err := g.entries.read(g.applied.Index+1, func(e *raftpb.Entry) bool {
		r.Unapplied = append(r.Unapplied, wireEntry(e))
		return true
	})
	return r.part(ident.Range{Start: start, End: g.desc.Range.End}), err
}

// remnantRows is all the remnants that some slices are to have, in order. A snapshot writes
// them in the step that replaces its own slices, so that no power cut can leave rows that
// nothing describes, or take a remnant's rows and not bring the snapshot's.
type remnantRows struct {
	slices ident.Range // empty if no remnant changes
	rows   []remnant
}

// remnantsAround works out what a snapshot of those slices leaves of the remnants there,
// and of the stopped replica that it replaces, which may be nil. It adds the purges to b.
func (s *Store) remnantsAround(b *disk.Batch, taken ident.Range, old *group) (left remnantRows, err error) {
	before, err := s.remnants(taken)
	if err != nil {
		return left, err
	}
	left.slices = taken
	for _, r := range before {
		d := r.descriptor()
		whole := d.Range
		d.Range = ident.Range{Start: max(whole.Start, taken.Start), End: min(whole.End, taken.End)}
		purgeSpans(b, s.Actors.Spans(d)...)
		left.rows = slices.Concat(left.rows, r.part(ident.Range{Start: whole.Start, End: taken.Start}), r.part(ident.Range{Start: taken.End, End: whole.End}))
	}
	if old != nil {
		upper, err := old.remnantFrom(taken.End)
		if err != nil {
			return left, err
		}
		left.rows = append(left.rows, upper...)
	}
	if len(before)+len(left.rows) == 0 {
		return remnantRows{}, nil
	}
	for _, r := range left.rows {
		own := r.descriptor().Range
		left.slices = ident.Range{Start: min(left.slices.Start, own.Start), End: max(left.slices.End, own.End)}
	}
	return left, nil
}

func (l remnantRows) changed() bool { return l.slices.Start < l.slices.End }

func (l remnantRows) span() Span {
	return Span{Start: remnantKey(l.slices.Start), End: remnantKey(l.slices.End)}
}

func (l remnantRows) write(set func(key, value []byte) error) (err error) {
	for _, r := range l.rows {
		err = cmp.Or(err, set(remnantKey(r.descriptor().Range.Start), codec.Encode(r.Remnant)))
	}
	return err
}

func (l remnantRows) put(b *disk.Batch) {
	if l.changed() {
		clearSpans(b, l.span())
	}
	for _, r := range l.rows {
		r.save(b, r.descriptor().Range)
	}
}

func (r remnant) descriptor() Descriptor { return descriptorOf(r.Desc) }

// save writes the remnant as covering part, unless that is empty.
func (r remnant) save(b *disk.Batch, part ident.Range) {
	for _, p := range r.part(part) {
		put(b, remnantKey(part.Start), p.Remnant)
	}
}

// part is the remnant as covering those slices, or none if there are none.
func (r remnant) part(of ident.Range) []remnant {
	if of.Start >= of.End {
		return nil
	}
	d := r.descriptor()
	d.Range = of
	return []remnant{{&pb.Remnant{Desc: d.proto(), Applied: r.Applied, Unapplied: r.Unapplied}}}
}

// lastEntry is how far the replica's log reached.
func (r remnant) lastEntry() entryID {
	if n := len(r.Unapplied); n > 0 {
		return entryID{r.Unapplied[n-1].Index, r.Unapplied[n-1].Term}
	}
	return entryID{r.Applied.Index, r.Applied.Term}
}

// revive adds to b the log of a replica of d that goes on from the remnant, and returns its
// other rows. The log has entries for the other half too, which the machine skips.
func (r remnant) revive(b *disk.Batch, d Descriptor) saved {
	for _, e := range r.Unapplied {
		putEntry(b, d.Shard, e)
	}
	rows := at(d, r.Applied)
	rows.hard.Term = r.lastEntry().term
	return rows
}

// remnants lists those that overlap a range.
func (s *Store) remnants(within ident.Range) ([]remnant, error) {
	return readRemnants(s.Disk.DB, within)
}

func readRemnants(from disk.Reader, within ident.Range) (found []remnant, err error) {
	var bad error
	err = scan(from, []Span{{Start: remnantKey(0), End: remnantKey(within.End)}}, nil, func(key, value []byte) bool {
		r := remnant{new(pb.Remnant)}
		if r.UnmarshalVT(value) != nil || r.Applied == nil {
			bad = fmt.Errorf("%w: row %x", disk.ErrCorrupt, key)
		} else if r.descriptor().Range.Overlaps(within) {
			found = append(found, r)
		}
		return bad == nil
	})
	return found, cmp.Or(err, bad)
}

// Remnants describes the rows that are left of missed splits. Each has the descriptor
// and the last entry of the replica that it was part of, but its own Range.
func (s *Store) Remnants() ([]Status, error) {
	remnants, err := s.remnants(ident.Range{End: ident.Slices})
	var list []Status
	for _, r := range remnants {
		list = append(list, r.status())
	}
	return list, s.fatal(err)
}

func (r remnant) status() Status {
	last := r.lastEntry()
	return Status{Descriptor: r.descriptor(), Commit: r.Applied.Index, LastIndex: last.index, LastTerm: last.term, Log: r.outline(nil)}
}

// DropRemnants deletes whatever remnants have of a range.
func (s *Store) DropRemnants(within ident.Range) error {
	return s.rebuild(func() error { return s.fatal(s.dropRemnants(within)) })
}

func (s *Store) dropRemnants(within ident.Range) error {
	remnants, err := s.remnants(within)
	if err != nil || len(remnants) == 0 {
		return err
	}
	b := s.Disk.DB.NewBatch()
	defer b.Close()
	for _, r := range remnants {
		spans := s.Actors.Spans(r.cede(b, within))
		clearSpans(b, spans...)
		purgeSpans(b, spans...)
	}
	return s.Disk.Sync(b)
}

// cede takes a range out of the remnant, and describes the rows that it had there.
func (r remnant) cede(b *disk.Batch, part ident.Range) Descriptor {
	d := r.descriptor()
	whole := d.Range
	d.Range = ident.Range{Start: max(whole.Start, part.Start), End: min(whole.End, part.End)}
	b.Delete(remnantKey(whole.Start))
	r.save(b, ident.Range{Start: whole.Start, End: d.Range.Start})
	r.save(b, ident.Range{Start: d.Range.End, End: whole.End})
	return d
}
