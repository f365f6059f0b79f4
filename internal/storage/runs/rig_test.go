package runs

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

var ample = Room{Bytes: math.MaxInt64}

func hasRoom() error { return nil }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rows is the plain model.
type rows map[string]string

func (r rows) cut(s Span) {
	maps.DeleteFunc(r, func(key, _ string) bool { return s.contains([]byte(key)) })
}

func (r rows) iter(s Span) *plainIter {
	it := &plainIter{rows: rows{}, at: -1}
	for key, value := range r {
		if s.contains([]byte(key)) {
			it.rows[key] = value
		}
	}
	it.keys = slices.Sorted(maps.Keys(it.rows))
	return it
}

type plainIter struct {
	rows rows
	keys []string
	at   int
}

func (it *plainIter) move(to int) bool {
	it.at = min(max(to, -1), len(it.keys))
	return it.at >= 0 && it.at < len(it.keys)
}

func (it *plainIter) find(key []byte) int {
	at, _ := slices.BinarySearch(it.keys, string(key))
	return at
}

func (it *plainIter) SeekGE(key []byte) bool       { return it.move(it.find(key)) }
func (it *plainIter) SeekLT(key []byte) bool       { return it.move(it.find(key) - 1) }
func (it *plainIter) Last() bool                   { return it.move(len(it.keys) - 1) }
func (it *plainIter) Next() bool                   { return it.move(it.at + 1) }
func (it *plainIter) Prev() bool                   { return it.move(it.at - 1) }
func (it *plainIter) Key() []byte                  { return []byte(it.keys[it.at]) }
func (it *plainIter) ValueAndErr() ([]byte, error) { return []byte(it.rows[it.keys[it.at]]), nil }
func (it *plainIter) Error() error                 { return nil }
func (it *plainIter) Close() error                 { return nil }

// rig is a store, what its caller keeps durably, and the rows that both should show.
type rig struct {
	*Store
	t              testing.TB
	files          *vfs.MemFS
	list, beneath  rows
	want           rows
	applied, reads atomic.Int64
	beforeWrite    func()
}

func newRig(t testing.TB, fileBytes int64, beneath rows) *rig {
	return (&rig{t: t, files: vfs.NewCrashableMem(), list: rows{}, beneath: beneath, want: maps.Clone(beneath)}).open(fileBytes)
}

func (r *rig) open(fileBytes int64) *rig {
	var list []Listing
	for key, value := range r.list {
		list = append(list, Listing{[]byte(key), []byte(value)})
	}
	var err error
	r.Store, err = Open(Config{
		FS: errorfs.Wrap(r.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && r.beforeWrite != nil {
				r.beforeWrite()
			} else if op.Kind == errorfs.OpFileReadAt {
				r.reads.Add(1)
			}
			return nil
		})),
		FileBytes: fileBytes, CacheBytes: 64 << 10, OpenFiles: 3, Mutable: []byte("ae"),
		Fan: func(kind byte) int { return 2 + int(kind)%3 }, Seed: func() uint64 { return 7 }, Damaged: func(error) {},
		Applied: func() int64 { return r.applied.Load() },
	}, list, len(r.beneath) > 0)
	must(r.t, err)
	must(r.t, r.Tidy())
	return r
}

// restarted is what a start would find in those files.
func (r *rig) restarted(files *vfs.MemFS) *rig {
	return (&rig{t: r.t, files: files, list: maps.Clone(r.list), beneath: maps.Clone(r.beneath), want: maps.Clone(r.want)}).open(r.cfg.FileBytes)
}

func (r *rig) save(changes []Listing) error {
	dir, err := r.cfg.FS.OpenDir("")
	must(r.t, err)
	must(r.t, dir.Sync())
	for _, c := range changes {
		if r.list[string(c.Key)] = string(c.Value); c.Value == nil {
			delete(r.list, string(c.Key))
		}
	}
	return dir.Close()
}

const deletion = "(deleted)"

func (r *rig) commit(c Change, written rows) {
	w := r.NewWriter("")
	for _, key := range slices.Sorted(maps.Keys(written)) {
		must(r.t, w.Add([]byte(key), []byte(written[key]), written[key] == deletion))
	}
	must(r.t, w.Finish())
	c.Added = []*Writer{w}
	must(r.t, r.Commit(c, func(changes []Listing) error {
		err := r.save(changes)
		for _, s := range c.Deleted {
			r.want.cut(s)
			r.beneath.cut(s)
		}
		maps.Copy(r.want, written)
		maps.DeleteFunc(r.want, func(_, value string) bool { return value == deletion })
		return err
	}))
}

func (r *rig) adopt() bool {
	more, err := r.Adopt(r.t.Context(), func() (Rows, error) { return r.beneath.iter(Span{}), nil }, func(s Span) Save {
		return func(changes []Listing) error {
			defer r.beneath.cut(s)
			return r.save(changes)
		}
	})
	must(r.t, err)
	return more
}

func (r *rig) step(room Room) bool {
	worked, err := r.Step(r.t.Context(), room)
	must(r.t, err)
	return worked
}

func (r *rig) settle(room Room) {
	for r.step(room) {
	}
	r.commit(Change{}, nil)
}

// A moment is a view, and what it should show for as long as it is held.
type moment struct {
	*View
	beneath, want rows
}

func (r *rig) now() moment { return moment{r.View(), maps.Clone(r.beneath), maps.Clone(r.want)} }

func (m moment) iter(s Span) *Iterator { return m.Share().NewIter(s, m.beneath.iter(s)) }

func (m moment) checkGet(key string) (wrong, err error) {
	value, is, err := m.Get([]byte(key))
	if old, ok := m.beneath[key]; ok && is == Absent && m.Beneath() {
		value, is = []byte(old), Present
	}
	if want, ok := m.want[key]; err == nil && (ok != (is == Present) || want != string(value)) {
		wrong = fmt.Errorf("%q is %.20q (%d), want %.20q (%v)", key, value, is, want, ok)
	}
	return wrong, err
}

// checkScan accepts a read that fails, if all that it showed before was right.
func (m moment) checkScan() (wrong, err error) {
	got, want := m.iter(Span{}), m.want.iter(Span{})
	defer got.Close()
	for got.Next() {
		if value, err := got.ValueAndErr(); err != nil {
			return nil, err
		} else if !want.Next() || !bytes.Equal(got.Key(), want.Key()) || string(value) != m.want[string(got.Key())] {
			return fmt.Errorf("row %d of a scan is %q, with %.20q", want.at, got.Key(), value), nil
		}
	}
	if got.Error() == nil && want.Next() {
		wrong = fmt.Errorf("a scan ends before %q", want.Key())
	}
	return wrong, got.Error()
}

func (m moment) checkAndRelease(t testing.TB) {
	t.Helper()
	if wrong, err := m.checkScan(); wrong != nil || err != nil {
		t.Fatal(wrong, err)
	}
	m.Release()
}

// contents gives the bytes of each file in the folder.
func (r *rig) contents() map[string][]byte {
	all := map[string][]byte{}
	names, err := r.files.List("")
	must(r.t, err)
	for _, name := range names {
		f, err := r.files.Open(name)
		must(r.t, err)
		all[name], err = io.ReadAll(f)
		must(r.t, err)
		must(r.t, f.Close())
	}
	return all
}

func (r *rig) size() (sum int64) {
	for _, data := range r.contents() {
		sum += int64(len(data))
	}
	return sum
}
