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
// void, and those that are new or were void are to be built. The same entry opens the slice to a sweep, which gives
// every actor of those types the entries that it should have, and no others. Once the job has passed the slice and
// left nothing, all that are declared are built, and the void ones have no rows.
//
// Catalog and progress are rows of the slice, and not the shard's. So they are true of its other rows
// after a split, a restore or a recovery too, and none of those calls for a new build.

// catalogName is that of a slice's catalog, among its rows of progress.
var catalogName = []byte{byte(sweepIndexes), 'c'}

// Indexing builds and checks a shard's indexes, and says which of them may be read. Turns keep them up without it.
type Indexing struct {
	access
	sweeps    *Sweeps
	indexWork indexWork
}

// indexWork is what a session's fence has found unfinished, in any of its slices.
type indexWork struct {
	unbuilt []uint64 // of the declared indexes
	types   []string // whose actors need a visit
	check   indexCheck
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
func (s *Indexing) declareIndexes(ctx context.Context) error {
	check, ahead := &s.indexWork.check, s.Checker.takeOver(s.desc.Shard)
	for _, v := range ahead {
		context.AfterFunc(s.ctx, v.stop)
	}
	groups, err := s.catalogs()
	if err != nil {
		return s.checked(err)
	} else if len(groups) == 0 {
		check.start(s, ahead)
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
		inherited := false
		for _, x := range s.Indexes {
			if keeps(old, x.ID) && !slices.ContainsFunc(check.indexes, func(other app.Index) bool { return other.ID == x.ID }) {
				check.indexes = append(check.indexes, x)
			}
			inherited = inherited || keeps(old, x.ID) && occupied < s.desc.Range.End
		}
		c, changed := redeclare(old, s.Indexes)
		if changed && occupied == s.desc.Range.End { // so a new cluster answers at once
			finishCatalog(c)
		} else if changed {
			rows = append(rows, g.put(s.sweeps.progressOf(sweepIndexes).name(), nil))
		}
		if c.Program != s.Program && len(c.Indexes) > 0 {
			if c.Program, changed = s.Program, true; inherited {
				rows, g.unchecked = append(rows, g.put(s.sweeps.progressOf(sweepIndexChecks).name(), nil)), true
			}
		}
		if g.unchecked {
			for _, slice := range g.slices {
				check.open = append(check.open, ident.Slice(slice))
			}
		}
		if s.indexWork.add(c); changed {
			rows = append(rows, g.put(catalogName, codec.Encode(c)))
		}
	}
	check.start(s, ahead)
	return s.commitSliceRows(ctx, rows)
}

// keeps reports whether a catalog's host has kept an index up. A host that declares any other builds it from nothing.
func keeps(c *pb.Catalog, index uint64) bool {
	return slices.ContainsFunc(c.Indexes, func(x *pb.Catalog_Index) bool { return x.Id == index && x.Stage != pb.Catalog_VOID })
}

func (s *Indexing) declares(index uint64) bool {
	return slices.ContainsFunc(s.Indexes, func(x app.Index) bool { return x.ID == index })
}

func (s *Appender) commitSliceRows(ctx context.Context, rows []*pb.SliceRow) error {
	if len(rows) > 0 && s.commit(ctx, func(e *pb.Entry) { e.SliceRows = append(e.SliceRows, rows...) }) == nil {
		s.Close()
		return ErrEnded
	}
	return nil
}

// sliceCatalog is a slice's catalog as it is stored, and whether the job has since passed the slice and left nothing.
type sliceCatalog struct {
	row   string
	swept bool
	// unchecked says that the check has been opened, and has not ended.
	unchecked bool
}

// catalogGroup is the slices that have the same. Nearly all of a shard's do, so a fence decodes only a few.
type catalogGroup struct {
	sliceCatalog
	slices []uint32
}

// put sets a row in each of the slices. A row of progress with no value opens them to its job.
func (g catalogGroup) put(name, value []byte) *pb.SliceRow {
	return &pb.SliceRow{Kind: uint32(kindSweep), Slices: g.slices, Name: name, Value: value}
}

// catalogs covers the shard's slices. It is empty if neither they nor the host know of any index.
func (s *Indexing) catalogs() (groups []catalogGroup, _ error) {
	all, progressName, checkName := s.desc.Range, s.sweeps.progressOf(sweepIndexes).name(), s.sweeps.progressOf(sweepIndexChecks).name()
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
				case bytes.Equal(r.name, progressName), bytes.Equal(r.name, checkName):
					if progress.Reset(); decode(it.Key(), value, &progress) != nil {
						return malformed(it.Key())
					}
					ended := progress.Passed && progress.Unreadable+progress.Waiting == 0
					if bytes.Equal(r.name, progressName) {
						c.swept = ended
					} else {
						c.unchecked = !ended
					}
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

// Indexer gives the entries that the program has for a state: in one index, or with 0 in all. Its error is [ErrEnded] if ctx has ended.
type Indexer func(ctx context.Context, _ ident.Actor, _ ident.Position, _ app.State, only uint64) ([]app.IndexEntry, error)

// mendingJob gives the actors that it picks the entries that they should have, and no others. A state that the
// program cannot index keeps the job from ending, since a query would otherwise leave its actor out.
func mendingJob(s *Indexing, id sweepID, index Indexer, picks func(sweptRow) bool) *SweepJob {
	return &SweepJob{
		id: id, kinds: []kind{kindHead}, onDemand: true, picks: picks,
		revise: func(a *Actor, _ []sweptRow, v *Visit) (Aside, error) {
			entries, err := index(s.ctx, v.Actor, a.Position(), a.State(), 0)
			if errors.Is(err, ErrEnded) {
				return nil, err
			} else if err != nil {
				v.Leave("the state", err.Error(), true)
				return nil, nil
			}
			old, err := a.indexEntries()
			if err != nil || slices.EqualFunc(old, entries, app.IndexEntry.Equal) {
				return nil, err
			}
			return func(d *Draft) error { return d.setIndexed(entries) }, nil
		},
	}
}
