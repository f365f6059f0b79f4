package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A replica on a store that was set aside may have forgotten votes and acknowledgements,
// so it never runs again. But a forced recovery can start a new group from its rows.

// importBytes is how much of such a replica is copied by one write.
const importBytes = 4 << 20

// ErrMoreDamage says that a store which was set aside has lost something since its [Survey].
var ErrMoreDamage = errors.New("the disk that was set aside has more damage than before")

// AsMoreDamage classifies the error of a read that the survey had found possible.
func AsMoreDamage(err error) error {
	if disk.IsDamage(err) {
		return fmt.Errorf("%w: %w", ErrMoreDamage, err)
	}
	return err
}

// Salvageable is a replica of a shard of actors on a store that was set aside.
type Salvageable struct {
	Descriptor
	// The last entry of its log that can be read, with all before it.
	LastTerm, LastIndex uint64
	// Cut says that the log cannot be read beyond that entry, and may have gone on.
	Cut     bool
	Applied uint64
	// Log begins as far back as it can be read.
	Log ident.Outline
	// Parents are the logs on the same store that lead up to Log, if that is whole.
	Parents ident.ParentLogs
	splits  []loggedSplit // among its applied entries
	Remnant bool          // it is only the remnant of one
	// Unreadable are the slices that may have lost a row. An actor's rows all lie in
	// one slice, so leaving these out whole keeps every other actor as it was.
	Unreadable []ident.Range
	Begun      bool // see [Beginner]
	trail      savedTrail
}

// Survey reads all of a store that was set aside, and lists the replicas that it finds.
// One whose own few rows are damaged is left out, as there is no telling what it held.
func Survey(ctx context.Context, r *disk.Store, actors Machine) (found []Salvageable, err error) {
	shards, err := legibleShards(r)
	if err != nil {
		return nil, err
	}
	add := func(remains remnant, isRemnant, cut bool) (err error) {
		last := remains.lastEntry()
		s := Salvageable{Descriptor: remains.descriptor(), LastTerm: last.term, LastIndex: last.index, Cut: cut, Applied: remains.Applied.Index, Remnant: isRemnant}
		s.Unreadable, err = unreadable(r, actors, s.Descriptor)
		var applied ident.Outline
		if err == nil && !isRemnant {
			applied, s.splits, err = appliedOutline(r, s.Shard, s.Applied)
		}
		if err == nil && !isRemnant {
			s.trail, err = readTrail(r, s.Descriptor, s.Applied)
		}
		s.Log, s.Begun = remains.outline(applied), remains.begun(actors)
		found = append(found, s)
		return err
	}
	for _, shard := range shards {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		remains, cut, err := readRemnant(r, shard)
		if disk.IsDamage(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		if err := add(remains, false, cut); err != nil {
			return nil, err
		}
	}
	remnants, err := readRemnants(r, ident.Range{End: ident.Slices})
	if err != nil && !disk.IsDamage(err) {
		return nil, err
	}
	for _, remains := range remnants {
		if err := add(remains, true, false); err != nil {
			return nil, err
		}
	}
	for i := range found {
		found[i].Parents = parentLogs(found[i], found)
	}
	return found, nil
}

// ListReplicas lists the replicas and remnants of actors on a store that was set aside, each with
// the last entry that can be read. It fails if it might miss one.
func ListReplicas(r *disk.Store) (found []Status, err error) {
	shards, err := savedShards(r)
	if err != nil {
		return nil, err
	}
	all, err := readRemnants(r, ident.Range{End: ident.Slices})
	if err != nil {
		return nil, err
	}
	for _, remains := range all {
		found = append(found, remains.status())
	}
	for _, shard := range slices.DeleteFunc(shards, func(s ident.Shard) bool { return s == ident.Directory }) {
		remains, _, err := readRemnant(r, shard)
		if err != nil {
			return nil, err
		}
		found = append(found, remains.status())
	}
	return found, nil
}

// EndsBeforeVouch reports whether a vouch lies between the end of the replica's log and a later term of its group.
func (s Status) EndsBeforeVouch(term uint64) bool { return vouchedBetween(s.LastTerm, term) }

// read finds the replica or remnant again. It fails if less of the log is left than the survey found.
func (s Salvageable) read(from *disk.Store) (remnant, error) {
	remains, err := s.find(from)
	if err != nil {
		return remains, AsMoreDamage(err)
	}
	surveyed, last := ident.Entry{Index: s.LastIndex, Term: s.LastTerm}, remains.lastEntry()
	if surveyed.Later(ident.Entry{Index: last.index, Term: last.term}) {
		return remains, fmt.Errorf("%w: shard %d's log now ends at entry %d, and not at %d", ErrMoreDamage, s.Shard, last.index, s.LastIndex)
	}
	return remains, nil
}

func (s Salvageable) find(from *disk.Store) (remnant, error) {
	if !s.Remnant {
		remains, _, err := readRemnant(from, s.Shard)
		return remains, err
	}
	found, err := readRemnants(from, s.Range)
	if len(found) == 0 {
		return remnant{}, cmp.Or(err, errors.New("the remnant is no longer on the disk that was set aside"))
	}
	return found[0], nil
}

// legibleShards lists the shards of actors that have a descriptor, from both ends up to any damage.
func legibleShards(r disk.Reader) (shards []ident.Shard, err error) {
	it, err := r.NewIter(disk.Span{Start: rowKey(ident.Directory+1, 0), End: []byte{disk.KindReplica + 1}})
	if err != nil {
		return nil, err
	}
	defer it.Close()
	for _, way := range []struct{ start, step func() bool }{{it.First, it.Next}, {it.Last, it.Prev}} {
		for ok := way.start(); ok; ok = way.step() {
			if shard, ok := describedShard(it.Key()); ok {
				shards = append(shards, shard)
			}
		}
		if err := it.Error(); err != nil && !disk.IsDamage(err) {
			return nil, err
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards), nil
}

// readRemnant reads a replica's own rows, and its log up to any damage. It reports whether there was some.
func readRemnant(r *disk.Store, shard ident.Shard) (_ remnant, cut bool, _ error) {
	var desc pb.Descriptor
	remains := remnant{&pb.Remnant{Desc: &desc, Applied: new(pb.Mark)}}
	if err := get(r, rowKey(shard, rowDescriptor), &desc); err != nil {
		return remains, false, err
	}
	if err := get(r, rowKey(shard, rowApplied), remains.Applied); err != nil {
		return remains, false, err
	}
	if !remains.descriptor().hasSoundRange() {
		return remains, false, fmt.Errorf("%w: shard %d has no sound range", disk.ErrCorrupt, shard)
	}
	err := (&raftLog{db: r, shard: shard}).read(remains.Applied.Index+1, func(e *raftpb.Entry) bool {
		remains.Unapplied = append(remains.Unapplied, wireEntry(e))
		return true
	})
	return remains, disk.IsDamage(err), unlessDamage(err)
}

// unreadable finds the slices of d whose rows cannot all be read. It searches for the edges
// of each damaged stretch, because Pebble spends tens of milliseconds on every read that fails.
func unreadable(r disk.Reader, m Machine, d Descriptor) (damaged []ident.Range, err error) {
	reads := func(start, end ident.Slice) bool {
		part := d
		part.Range = ident.Range{Start: start, End: end}
		failure := scan(r, m.Spans(part), nil, func(_, _ []byte) bool { return true })
		if !disk.IsDamage(failure) {
			err = cmp.Or(err, failure)
		}
		return failure == nil
	}
	for at, end := d.Range.Start, d.Range.End; at < end && err == nil && !reads(at, end); {
		first := at
		for limit := end; limit-first > 1; {
			if middle := (first + limit) / 2; reads(first, middle) {
				first = middle
			} else {
				limit = middle
			}
		}
		// Steps double from there, so as not to leap over much that is sound to the next damage.
		bad, step := first, ident.Slice(1)
		for ; bad+step < end && !reads(bad+step, bad+step+1); step *= 2 {
			bad += step
		}
		at = bad + 1 + ident.Slice(sort.Search(int(min(step, end-bad))-1, func(i int) bool {
			next := bad + 1 + ident.Slice(i)
			return reads(next, next+1)
		}))
		damaged = append(damaged, ident.Range{Start: first, End: at})
	}
	return damaged, err
}

// readable lists the parts of a range that have lost no row.
func (s Salvageable) readable(within ident.Range) (parts []ident.Range) {
	for _, bad := range append(slices.Clone(s.Unreadable), ident.Range{Start: ident.Slices, End: ident.Slices}) {
		if end := min(bad.Start, within.End); within.Start < end {
			parts = append(parts, ident.Range{Start: within.Start, End: end})
		}
		within.Start = max(within.Start, bad.End)
	}
	return parts
}

// Import copies some slices of a replica that was set aside to this disk, as a remnant for
// [Store.Recover]. The row that makes it one comes last, so a part is never taken for the whole.
func (s *Store) Import(from *disk.Store, source Salvageable, part ident.Range) error {
	return s.rebuild(func() error {
		d := source.Descriptor
		d.Range = part
		if !s.started.Load() {
			return errNotStarted
		}
		if other := s.groups.overlapping(Descriptor{Range: part}); other != nil {
			return fmt.Errorf("shard %d on this node still covers those slices", other.shard)
		}
		remains, err := source.read(from)
		if err != nil {
			return err
		}
		if old, err := s.remnants(part); err != nil {
			return s.fatal(err)
		} else if len(old) > 0 { // perhaps an earlier import, which is all that is left if the source has failed since
			if err := source.scan(from, s.Actors, part, func(_, _ []byte) error { return s.ctx.Err() }); err != nil {
				return err
			}
		}
		if err := s.fatal(s.dropRemnants(part)); err != nil {
			return err
		}

		b := s.Disk.DB.NewBatch()
		defer b.Close()
		clearSpans(b, s.Actors.Spans(d)...)
		err = source.scan(from, s.Actors, part, func(key, value []byte) error {
			if b.Set(key, value); b.Len() < importBytes {
				return nil
			}
			defer b.Reset()
			return errors.Join(s.ctx.Err(), s.Disk.Sync(b))
		})
		if err != nil { // another node may be the next keeper, and then nothing would describe these rows
			clearSpans(b, s.Actors.Spans(d)...)
			purgeSpans(b, s.Actors.Spans(d)...)
			return errors.Join(err, s.Disk.Sync(b))
		}
		remains.save(b, part)
		return s.Disk.Sync(b)
	})
}

// scan visits the rows of the readable slices within a range, until visit fails.
func (s Salvageable) scan(from *disk.Store, m Machine, within ident.Range, visit func(key, value []byte) error) error {
	d := s.Descriptor
	for _, d.Range = range s.readable(within) {
		var stopped error
		err := scan(from, m.Spans(d), nil, func(key, value []byte) bool {
			stopped = visit(key, value)
			return stopped == nil
		})
		if err := errors.Join(AsMoreDamage(err), stopped); err != nil {
			return err
		}
	}
	return nil
}
