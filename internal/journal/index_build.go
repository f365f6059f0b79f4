package journal

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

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
// A function may change under one version, or be given other states by a changed Migrate or unmarshaler. So the catalog also names
// its last host's program, and any other runs the job too. Queries go on meanwhile, unless the job meets an entry that differs.
//
// Catalog and progress are rows of the slice, and not the shard's. So they are true of its other rows
// after a split, a restore or a recovery too, and none of those calls for a new build.

// catalogName is that of a slice's catalog, among its rows of progress.
var catalogName = []byte{byte(sweepIndexes), 'c'}

// checkedIndexVersion brought a catalog's program, and the stage in which an index is checked.
const checkedIndexVersion = 12

// indexWork is what a session's fence has found unfinished, in any of its slices.
type indexWork struct {
	unbuilt []uint64 // of the declared indexes
	types   []string // whose actors need a visit
	needed  []string // those of them that have more than a check to be made
	stale   sync.Map // has the indexes in which the job has changed an entry
}

func (w *indexWork) isStale(index uint64) bool { _, is := w.stale.Load(index); return is }

// noteStale takes an actor's entries as they were, and as they are to be.
func (w *indexWork) noteStale(old, entries []app.IndexEntry) {
	for _, e := range slices.Concat(old, entries) {
		if !slices.ContainsFunc(old, e.Equal) || !slices.ContainsFunc(entries, e.Equal) {
			w.stale.Store(e.Index, true)
		}
	}
}

func (w *indexWork) add(c *pb.Catalog) {
	for _, x := range c.Indexes {
		if x.Stage == pb.Catalog_BUILDING && !slices.Contains(w.unbuilt, x.Id) {
			w.unbuilt = append(w.unbuilt, x.Id)
		}
		if x.Stage != pb.Catalog_BUILT && !slices.Contains(w.types, x.Type) {
			w.types = append(w.types, x.Type)
		}
		if x.Stage != pb.Catalog_BUILT && x.Stage != pb.Catalog_CHECKING && !slices.Contains(w.needed, x.Type) {
			w.needed = append(w.needed, x.Type)
		}
	}
}

// declareIndexes is the last part of a fence. It commits nothing if the last host declared the same.
func (s *Session) declareIndexes(ctx context.Context) error {
	groups, err := s.catalogs()
	if err != nil {
		return s.checked(err)
	} else if len(groups) == 0 {
		return nil
	}
	occupied, err := s.firstOccupied(s.desc.Range.Start)
	if err := s.checked(err); err != nil {
		return err
	}
	var rows []*pb.SliceRow
	for _, g := range groups {
		old := new(pb.Catalog)
		if err := decode([]byte{byte(kindSweep)}, []byte(g.row), old); err != nil {
			return s.checked(err)
		} else if g.swept {
			finishCatalog(old)
		}
		c, changed := redeclare(old, s.Indexes)
		if old.Program != 0 || s.mayWrite(checkedIndexVersion) {
			changed = takeOver(c, s.Program) || changed
		}
		if changed && occupied == s.desc.Range.End { // so a new cluster answers at once
			finishCatalog(c)
		} else if changed {
			rows = append(rows, &pb.SliceRow{Kind: uint32(kindSweep), Slices: g.slices, Name: s.progressOf(sweepIndexes).name()})
		}
		if s.indexWork.add(c); changed {
			rows = append(rows, &pb.SliceRow{Kind: uint32(kindSweep), Slices: g.slices, Name: catalogName, Value: codec.Encode(c)})
		}
	}
	if len(rows) > 0 && s.commit(ctx, func(e *pb.Entry) { e.SliceRows = rows }) == nil {
		s.Close()
		return ErrEnded
	}
	return nil
}

// sliceCatalog is a slice's catalog as it is stored, and whether the job has since passed the slice and left nothing.
type sliceCatalog struct {
	row   string
	swept bool
}

// catalogGroup is the slices that have the same. Nearly all of a shard's do, so a fence decodes only a few.
type catalogGroup struct {
	sliceCatalog
	slices []uint32
}

// catalogs covers the shard's slices. It is empty if neither they nor the host know of any index.
func (s *Session) catalogs() (groups []catalogGroup, _ error) {
	all, progressName := s.desc.Range, s.progressOf(sweepIndexes).name()
	err := walk(s.DB, span(kindSweep, all), func(it *disk.Iterator) error {
		ok, last := it.First(), ""
		if !ok && len(s.Indexes) == 0 {
			return nil
		}
		var progress pb.Swept
		for slice := all.Start; slice < all.End; slice++ {
			var c sliceCatalog
			for ; ok && sliceOf(it.Key()) == slice; ok = it.NextPrefix() {
				value, err := it.Value()
				switch r, _ := cutRow(it.Key(), value); {
				case err != nil:
					return err
				case bytes.Equal(r.name, catalogName):
					if last != string(value) {
						last = string(value)
					}
					c.row = last
				case bytes.Equal(r.name, progressName):
					if progress.Reset(); decode(it.Key(), value, &progress) != nil {
						return malformed(it.Key())
					}
					c.swept = progress.Passed && progress.Unreadable+progress.Waiting == 0
				}
			}
			at := slices.IndexFunc(groups, func(g catalogGroup) bool { return g.sliceCatalog == c })
			if at < 0 {
				at, groups = len(groups), append(groups, catalogGroup{sliceCatalog: c})
			}
			groups[at].slices = append(groups[at].slices, uint32(slice))
		}
		return nil
	})
	return slices.DeleteFunc(groups, func(g catalogGroup) bool { return g.row == "" && len(s.Indexes) == 0 }), err
}

// finishCatalog is for a slice in which every actor has the entries that it should.
func finishCatalog(c *pb.Catalog) {
	c.Indexes = slices.DeleteFunc(c.Indexes, func(x *pb.Catalog_Index) bool { return x.Stage == pb.Catalog_VOID })
	for _, x := range c.Indexes {
		x.Stage = pb.Catalog_BUILT
	}
}

// redeclare returns a catalog as a host with these indexes must have it.
func redeclare(old *pb.Catalog, declared []app.Index) (c *pb.Catalog, changed bool) {
	c = &pb.Catalog{Indexes: old.Indexes, Program: old.Program}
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

// takeOver has a catalog's indexes checked, if another program has kept them.
func takeOver(c *pb.Catalog, program uint64) (changed bool) {
	if c.Program == program || len(c.Indexes) == 0 {
		return false
	}
	for _, x := range c.Indexes {
		if x.Stage == pb.Catalog_BUILT {
			x.Stage = pb.Catalog_CHECKING
		}
	}
	c.Program = program
	return true
}

// mayPassOver reports whether the job may end without a state that it cannot index. A mere check must not hold up the build of another type's index.
func (s *Session) mayPassOver(typ string) bool {
	w, others := &s.indexWork, false
	for _, x := range s.Indexes {
		if unready := slices.Contains(w.unbuilt, x.ID) || w.isStale(x.ID); unready && x.Type == typ {
			return false
		} else if unready {
			others = true
		}
	}
	return others && !slices.Contains(w.needed, typ)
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
			} else if err != nil && s.mayPassOver(v.Actor.Type) {
				return nil, nil
			} else if err != nil {
				v.Leave("the state", err.Error(), true)
				return nil, nil
			}
			old, err := a.indexEntries()
			if err != nil || slices.EqualFunc(old, entries, app.IndexEntry.Equal) {
				return nil, err
			}
			s.indexWork.noteStale(old, entries)
			return func(d *Draft) error { return d.setIndexed(entries) }, nil
		},
	}
}
