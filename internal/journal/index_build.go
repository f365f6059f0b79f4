package journal

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// An index is built in a slice if each actor there has just the entry that its state gives. Turns keep
// that true, but only under a host that declares the index, and any build may come to host.
//
// So each slice has a catalog of the indexes that have rows in it. A host that declares others than its
// catalog says rewrites that before its fence returns, and so before its first turn: those that it lacks are
// void, and those that are new or were void are to be built. The same entry opens the slice to [IndexJob], which gives
// every actor of those types the entries that it should have, and no others. Once the job has passed the slice and
// left nothing, all that are declared are built, and the void ones have no rows.
//
// Catalog and progress are rows of the slice, and not the shard's. So they are true of its other rows
// after a split, a restore or a recovery too, and none of those calls for a new build.

// catalogName is that of a slice's catalog, among its rows of progress.
var catalogName = []byte{byte(sweepIndexes), 'c'}

// indexWork is what a session's fence has found unfinished, in any of its slices.
type indexWork struct {
	unbuilt []uint64 // of the declared indexes
	types   []string // whose actors need a visit
}

func (w *indexWork) add(c *pb.Catalog) {
	for _, x := range c.Indexes {
		if x.Stage == pb.Catalog_BUILDING && !slices.Contains(w.unbuilt, x.Id) {
			w.unbuilt = append(w.unbuilt, x.Id)
		}
		if x.Stage != pb.Catalog_BUILT && !slices.Contains(w.types, x.Type) {
			w.types = append(w.types, x.Type)
		}
	}
}

// declareIndexes is the last part of a fence. It commits nothing if the last host declared the same.
func (s *Session) declareIndexes(ctx context.Context) error {
	catalogs, err := s.catalogs()
	if err != nil {
		return s.checked(err)
	} else if len(catalogs)+len(s.Indexes) == 0 {
		return nil
	}
	occupied, err := s.firstOccupied(s.desc.Range.Start)
	if err := s.checked(err); err != nil {
		return err
	}
	var rows []*pb.SliceRow
	reopened := &pb.SliceRow{Kind: uint32(kindSweep), Name: s.progressOf(sweepIndexes).name()}
	for slice := s.desc.Range.Start; slice < s.desc.Range.End; slice++ {
		c, changed := redeclare(catalogs[slice], s.Indexes)
		if changed && occupied == s.desc.Range.End { // so a new cluster answers at once
			finishCatalog(c)
		} else if changed {
			reopened.Slices = append(reopened.Slices, uint32(slice))
		}
		if s.indexWork.add(c); !changed {
			continue
		}
		value := codec.Encode(c)
		at := slices.IndexFunc(rows, func(r *pb.SliceRow) bool { return bytes.Equal(r.Value, value) })
		if at < 0 {
			at, rows = len(rows), append(rows, &pb.SliceRow{Kind: uint32(kindSweep), Name: catalogName, Value: value})
		}
		rows[at].Slices = append(rows[at].Slices, uint32(slice))
	}
	if len(rows) > 0 && s.commit(ctx, func(e *pb.Entry) { e.SliceRows = append(rows, reopened) }) == nil {
		s.Close()
		return ErrEnded
	}
	return nil
}

// catalogs reads those of the shard's slices, each with what the job has since finished.
func (s *Session) catalogs() (map[ident.Slice]*pb.Catalog, error) {
	all := map[ident.Slice]*pb.Catalog{}
	err := walk(s.DB, span(kindSweep, s.desc.Range), func(it *disk.Iterator) (err error) {
		for ok := it.First(); ok && err == nil; ok = it.NextPrefix() {
			if slice := sliceOf(it.Key()); bytes.Equal(it.Key(), sliceRowKey(kindSweep, slice, catalogName)) {
				all[slice] = new(pb.Catalog)
				err = current(it, all[slice])
			}
		}
		return err
	})
	if err != nil || len(all) == 0 {
		return nil, err
	}
	return all, s.progressOf(sweepIndexes).each(s.desc.Range, func(slice ident.Slice, row *pb.Swept) bool {
		if c := all[slice]; c != nil && summarise(row).clean() {
			finishCatalog(c)
		}
		return true
	})
}

// finishCatalog is for a slice in which every actor has the entries that it should.
func finishCatalog(c *pb.Catalog) {
	c.Indexes = slices.DeleteFunc(c.Indexes, func(x *pb.Catalog_Index) bool { return x.Stage == pb.Catalog_VOID })
	for _, x := range c.Indexes {
		x.Stage = pb.Catalog_BUILT
	}
}

// redeclare returns a catalog as a host with these indexes must have it. The old one may be nil.
func redeclare(old *pb.Catalog, declared []app.Index) (c *pb.Catalog, changed bool) {
	c = &pb.Catalog{Indexes: old.GetIndexes()}
	for _, x := range c.Indexes {
		switch has := slices.ContainsFunc(declared, func(d app.Index) bool { return d.ID == x.Id }); {
		case !has && x.Stage != pb.Catalog_VOID:
			x.Stage, changed = pb.Catalog_VOID, true
		case has && x.Stage == pb.Catalog_VOID:
			x.Stage, changed = pb.Catalog_BUILDING, true
		}
	}
	for _, d := range declared {
		if !slices.ContainsFunc(c.Indexes, func(x *pb.Catalog_Index) bool { return x.Id == d.ID }) {
			c.Indexes, changed = append(c.Indexes, &pb.Catalog_Index{Id: d.ID, Type: d.Type, Stage: pb.Catalog_BUILDING}), true
		}
	}
	return c, changed
}

// Indexer gives the entries that the program has for a state. Its error is [ErrEnded] if the session is over.
type Indexer func(ident.Actor, ident.Position, app.State) ([]app.IndexEntry, error)

// IndexJob builds the session's new indexes, and takes away the rows of its void ones. A state that the
// program cannot index keeps the job from ending, since a query would otherwise leave its actor out.
func IndexJob(s *Session, index Indexer) *SweepJob {
	return &SweepJob{
		id: sweepIndexes, kinds: []kind{kindHead}, onDemand: true,
		picks: func(r sweptRow) bool { return hasType(s.indexWork.types, r.address) },
		revise: func(a *Actor, _ []sweptRow, v *Visit) (Aside, error) {
			entries, err := index(v.Actor, a.Position(), a.State())
			if errors.Is(err, ErrEnded) {
				return nil, err
			} else if err != nil {
				v.Leave("the state", err.Error(), true)
				return nil, nil
			}
			if old, err := a.indexEntries(); err != nil || slices.EqualFunc(old, entries, app.IndexEntry.Equal) {
				return nil, err
			}
			return func(d *Draft) error { return d.setIndexed(entries) }, nil
		},
	}
}
