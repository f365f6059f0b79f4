package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

// A model is rows in a plain map.
type model map[string]string

// rowFuzzer makes keys that share prefixes, are prefixes of each other, and lie in several kinds and stripes.
type rowFuzzer struct {
	*testing.T
	*rand.Rand
}

func (f rowFuzzer) key() []byte {
	key := []byte{[]byte{KindHistory, kindInPebble, KindJournal, KindJournal + 1}[f.IntN(4)], []byte{0, 0, 9, 63, 200}[f.IntN(5)]}
	for range f.IntN(6) {
		key = append(key, []string{"\x00", "a", "b", "\xff", "shipment/"}[f.IntN(5)]...)
	}
	return key[:len(key)-f.IntN(2)]
}

func (f rowFuzzer) span() Span {
	s := Span{Start: f.key(), End: f.key()}
	if bytes.Compare(s.Start, s.End) > 0 {
		s.Start, s.End = s.End, s.Start
	}
	return s
}

func (f rowFuzzer) write(b *Batch, m model) {
	switch key, dice := f.key(), f.IntN(1000); {
	case dice < 12:
		s := Span{Start: append(key, 'a'), End: append(slices.Clip(key), 'c')}
		if dice == 0 {
			s = f.span()
		}
		b.DeleteSpan(s)
		maps.DeleteFunc(m, func(key, _ string) bool { return s.Contains([]byte(key)) })
	case dice < 250:
		b.Delete(key)
		delete(m, string(key))
	default:
		value := bytes.Repeat([]byte{byte(f.Uint32())}, f.IntN(1<<f.IntN(15)))
		b.Set(key, value)
		m[string(key)] = string(value)
	}
}

func (f rowFuzzer) checkGets(r Reader, m model) {
	for range 10 {
		key, got, found := f.key(), "", false
		must(f.T, get(r, key, func(value []byte) error { got, found = string(value), true; return nil }))
		if want, exists := m[string(key)]; got != want || found != exists {
			f.Fatalf("row %q has %d bytes (%v), want %d (%v)", key, len(got), found, len(want), exists)
		}
	}
}

// A walker is an iterator beside what it should see.
type walker struct {
	*Iterator
	rows model
	keys []string
	at   int
}

func (f rowFuzzer) newWalker(r Reader, m model) *walker {
	s := []Span{f.span(), f.span(), {Start: f.key()}}[f.IntN(3)]
	it, err := r.NewIter(s)
	must(f.T, err)
	w := &walker{Iterator: it, rows: maps.Clone(m)}
	w.keys = slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(key string) bool { return !s.Contains([]byte(key)) })
	it.First()
	return w
}

func (f rowFuzzer) walk(w *walker) {
	move := 0
	for range 40 {
		if valid := 0 <= w.at && w.at < len(w.keys); valid != w.Valid() {
			f.Fatalf("after move %d, at %d of %d rows, valid is %v: %v", move, w.at, len(w.keys), w.Valid(), w.Error())
		} else if valid {
			if value, err := w.Value(); err != nil || string(w.Key()) != w.keys[w.at] || string(value) != w.rows[w.keys[w.at]] {
				f.Fatalf("after move %d it is at %q with %d bytes, want %q: %v", move, w.Key(), len(value), w.keys[w.at], err)
			}
		}
		if move < 4 || f.IntN(8) == 0 {
			move = f.IntN(10)
		}
		key := f.key()
		from, _ := slices.BinarySearch(w.keys, string(key))
		switch move {
		case 0:
			w.at, _ = 0, w.First()
		case 1:
			w.at, _ = len(w.keys)-1, w.Last()
		case 2:
			w.at, _ = from, w.SeekGE(key)
		case 3:
			w.at, _ = from-1, w.SeekLT(key)
		case 4, 5, 6:
			w.at, _ = min(w.at+1, len(w.keys)), w.Next()
		default:
			w.at, _ = max(w.at-1, -1), w.Prev()
		}
	}
}

// Snapshots and iterators stay open through writes, flushes and detachments, and the power is cut now and then.
func TestRowsAreThoseOfAPlainMap(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { rowFuzzer{t, rand.New(rand.NewPCG(seed, 0))}.run() })
		})
	}
}

func (f rowFuzzer) run() {
	files, rows := vfs.NewCrashableMem(), model{}
	d := mustOpen(f.T, files)
	defer d.Close()
	enrol(f.T, d)
	var snapshots [3]*Snapshot
	var seen [3]model
	var walkers [4]*walker
	for i := range snapshots {
		snapshots[i], seen[i] = d.DB.NewSnapshot(), model{}
		defer func() { snapshots[i].Close() }()
	}
	for i := range walkers {
		walkers[i] = f.newWalker(d.DB, rows)
		defer func() { must(f.T, walkers[i].Close()) }()
	}
	for range 400 {
		b := d.DB.NewBatch()
		for range f.IntN(60) {
			f.write(b, rows)
		}
		must(f.T, errors.Join(d.Sync(b), b.Close()))
		switch s, w, dice := f.IntN(len(snapshots)), f.IntN(len(walkers)), f.IntN(100); {
		case dice < 2:
			d.flusher.begin()
		case dice < 5:
			must(f.T, d.flusher.flush())
		case dice < 7:
			crashed := mustOpen(f.T, func() *vfs.MemFS { synctest.Wait(); return powerCut(files) }())
			after := f.newWalker(crashed.DB, rows)
			f.walk(after)
			must(f.T, errors.Join(after.Close(), crashed.Close()))
		case dice < 14:
			snapshots[s].Close()
			snapshots[s], seen[s] = d.DB.NewSnapshot(), maps.Clone(rows)
		case dice < 22:
			must(f.T, walkers[w].Close())
			walkers[w] = f.newWalker(snapshots[s], seen[s])
		case dice < 30:
			must(f.T, walkers[w].Close())
			walkers[w] = f.newWalker(d.DB, rows)
		case dice < 32: // with a window frozen, both before the tree has it and after
			d.flusher.alone(func() error {
				window := d.DB.recent.Freeze(func(*memtable.Batch) {})
				defer d.flusher.retire(window, &spill{store: d.DB})
				look := func() error {
					b := d.DB.NewBatch()
					for range 200 {
						f.write(b, rows)
					}
					commit := d.DB.commits.begin() // as Commit does, but that may wait for the flusher, whose part this plays
					d.DB.apply(b, d.DB.log.Append(countSize+b.Len(), b.encode))
					commit.Done()
					must(f.T, errors.Join(b.Close(), walkers[w].Close()))
					walkers[w] = f.newWalker(d.DB, rows)
					f.walk(walkers[w])
					f.checkGets(d.DB, rows)
					return d.DB.log.SyncAll()
				}
				return errors.Join(d.flusher.absorb(window, &spill{store: d.DB}, nil, look), look())
			})
		}
		f.checkGets(d.DB, rows)
		for i, s := range snapshots {
			f.checkGets(s, seen[i])
		}
		for _, w := range walkers {
			f.walk(w)
		}
	}
}

// Each batch moves an amount between rows of different stripes, so every reader must find the same sum.
func TestReadersSeeWholeBatches(t *testing.T) {
	d := mustOpen(t, vfs.NewMem())
	defer d.Close()
	var writing, reading sync.WaitGroup
	var done atomic.Bool
	for writer := range byte(3) {
		writing.Go(func() {
			for n := range uint64(3000) {
				b := d.DB.NewBatch()
				b.Set([]byte{KindJournal, writer, writer}, binary.BigEndian.AppendUint64(nil, n))
				b.Set([]byte{kindInPebble, writer + 1, writer}, binary.BigEndian.AppendUint64(nil, n))
				b.Set([]byte{KindHistory, writer}, binary.BigEndian.AppendUint64(nil, -n-n))
				if _, _ = b.Commit(), b.Close(); n%300 == 0 {
					d.flusher.begin()
				}
			}
		})
	}
	for range 2 {
		reading.Go(func() {
			for !done.Load() {
				it, _ := d.DB.NewIter(Span{Start: []byte{KindHistory}, End: []byte{kindsEnd}})
				var sum uint64
				for ok := it.First(); ok; ok = it.Next() {
					value, _ := it.Value()
					sum += binary.BigEndian.Uint64(value)
				}
				if err := it.Close(); err != nil || sum != 0 {
					t.Errorf("the sum is %d: %v", int64(sum), err)
					return
				}
			}
		})
	}
	writing.Wait()
	done.Store(true)
	reading.Wait()
}

func TestRewrittenRowTakesNoMoreMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem())
		defer d.Close()
		commit(t, d, "head", noise(200))
		defer d.DB.NewSnapshot().Close()
		for i := range 5000 {
			commit(t, d, "head", noise(200+i%50))
		}
		if total := d.DB.recent.Sizes().Total; total > 16<<10 || d.DB.Stats().Flushed > 16<<10 {
			t.Errorf("it takes %d bytes, and %d were flushed", total, d.DB.Stats().Flushed)
		}
	})
}

func TestRowThatComesAndGoesWithinAWindowIsNotFlushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem())
		defer d.Close()
		writeOut(t, d, func(b *Batch) { b.Set([]byte("mail 500"), nil) })
		before := d.DB.Stats().Flushed
		writeOut(t, d, func(b *Batch) {
			for i := range 5000 {
				b.Set(fmt.Append(nil, "mail ", i), nil)
				b.Delete(fmt.Append(nil, "mail ", i))
			}
		})
		if flushed := d.DB.Stats().Flushed - before; flushed > 3000 || has(d, "mail 500") {
			t.Errorf("%d bytes were flushed; the older row is there: %v", flushed, has(d, "mail 500"))
		}
	})
}

// checkMemtableIsPaidFor allows writes two windows and snapshots a third, all of which the cache must do without.
func checkMemtableIsPaidFor(t *testing.T, d *Disk) {
	t.Helper()
	const slack = 128 << 10
	sizes, window, loan := d.DB.recent.Sizes(), d.flusher.window, &d.flusher.cache
	if sizes.Unflushed > 2*window+slack || sizes.Total > min(3*window, d.cache.MaxSize())+slack {
		t.Fatalf("with windows of %d bytes and a cache of %d, the memtable takes %+v", window, d.cache.MaxSize(), sizes)
	}
	lent := loan.steps.Load() * loan.step
	if total := min(sizes.Total, d.DB.recent.Sizes().Total); total > lent+loan.step+slack {
		t.Fatalf("the memtable takes %d bytes, and the cache has lent only %d", total, lent)
	}
}

func TestOldSnapshotsKeepNoMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files, WithMemory(windowsInMemory<<20)) // the least at which a window is its usual share
		defer d.Close()
		var snapshots []*Snapshot
		for step := range uint64(12) {
			for row := range 200 {
				commit(t, d, fmt.Sprint("row ", step%2, row), stamped(step, 4000))
			}
			snapshots = append(snapshots, d.DB.NewSnapshot())
			checkMemtableIsPaidFor(t, d)
		}
		synctest.Wait()
		if sizes := d.DB.recent.Sizes(); sizes.Total-sizes.Unflushed > d.flusher.window/8 {
			t.Errorf("they still keep flushed windows: %+v", sizes)
		}
		for step, s := range snapshots {
			value, closer, err := s.Get([]byte(fmt.Sprint("row ", step%2, 7)))
			if must(t, err); !bytes.Equal(value, stamped(uint64(step), 4000)) {
				t.Errorf("snapshot %d sees step %d", step, binary.BigEndian.Uint64(value))
			}
			closer.Close()
			s.Close()
		}
		left, err := files.List(d.folder.store)
		left = slices.DeleteFunc(left, func(name string) bool { return !strings.HasSuffix(name, ".run") })
		if err != nil || len(left) > 0 {
			t.Errorf("they have left %v: %v", left, err)
		}
	})
}

func TestStartSpillsMoreEntriesThanTheMemtableHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files, WithSegments(8<<20))
		for index := range uint64(60) {
			b := d.DB.NewBatch()
			b.SetEntry(1, index, stampedEntry(1, index, 100<<10))
			must(t, errors.Join(d.Sync(b), b.Close()))
		}
		must(t, d.Close())
		d = mustOpen(t, files)
		defer d.Close()
		if got := stateOf(t, d.DB); len(got) != 60 {
			t.Errorf("it has %d entries", len(got))
		}
	})
}
