package runs

import (
	"bytes"
	"container/list"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// Suffix ends the name of each file.
const Suffix = ".run"

// A file has rows of one kind, in order, and at least one.
type file struct {
	store    *Store
	number   uint64
	size     int64
	rootSize int
	seed     uint64
	bounds   Span // of all its rows, in a piece or not

	users      atomic.Int64 // its pieces in views
	pins       atomic.Int64 // and in those that are held for long: see [View.Pin]
	rootPage   slot
	descriptor *list.Element // guarded by the store's descriptors
	purged     uint64        // the last purge that it is known to owe nothing; guarded by the store's working
	surveyed   uint64        // the last survey of its kind that has weighed it; likewise
}

func (f *file) name() string { return fmt.Sprintf("%06d%s", f.number, Suffix) }

func (f *file) path() string { return f.store.cfg.FS.PathJoin(f.store.cfg.Dir, f.name()) }

// fileNumber is zero for a name that is no file's.
func fileNumber(name string) uint64 {
	digits, ours := strings.CutSuffix(name, Suffix)
	if number, err := strconv.ParseUint(digits, 10, 63); ours && err == nil {
		return number
	}
	return 0
}

func (f *file) remove() {
	f.store.descriptors.close(f)
	_ = f.store.cfg.FS.Remove(f.path()) // or else the next start does
}

func (f *file) damaged(how error) error {
	err := fmt.Errorf("%w: %s: %w", ErrDamaged, f.name(), how)
	f.store.cfg.Damaged(err)
	return err
}

// failed tells damage from the system's own errors, which say nothing against the file.
func (f *file) failed(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return f.damaged(err)
	}
	return err
}

func (f *file) readAt(b []byte, offset int64) error {
	return f.failed(f.store.descriptors.readAt(f, b, offset))
}

// read returns a page's bytes, in memory of their own.
func (f *file) read(at extent) ([]byte, error) { return f.readInto(new(pageBuffer), at) }

// A pageBuffer holds one page at a time.
type pageBuffer struct{ raw, decoded []byte }

func (f *file) readInto(b *pageBuffer, at extent) ([]byte, error) {
	b.raw = slices.Grow(b.raw[:0], at.size)[:at.size]
	if err := f.readAt(b.raw, at.offset); err != nil {
		return nil, err
	}
	return f.unseal(at.offset, b.raw, &b.decoded)
}

// cached is read by way of the cache.
func (f *file) cached(in *slot, at extent, parse func([]byte) *page) (*page, error) {
	if p := in.Load(); p != nil {
		if !p.used.Load() {
			p.used.Store(true)
		}
		return p, nil
	}
	data, err := f.read(at)
	if err != nil {
		return nil, err
	}
	p := parse(data)
	f.store.cache.put(in, p)
	return p, nil
}

func (f *file) root() (*page, error) {
	return f.cached(&f.rootPage, extent{f.size - int64(f.rootSize), f.rootSize}, indexPage)
}

func (f *file) filter(root *page, section int) (*page, error) {
	in := &root.below[section].filter
	if p := in.Load(); p != nil && p.used.Load() {
		return p, nil // without a look at the entry, which would be one more cache miss
	}
	return f.cached(in, root.entries[section].filter(), plainPage)
}

func (f *file) whole() *piece { return &piece{f.bounds, f, f.size} }

// part is the piece for a span within the bounds, or none if that has no row. If the file
// cannot be read, the piece stays, and fails those who need it.
func (f *file) part(s Span) []*piece {
	c := fileCursor{file: f}
	from, to := int64(0), f.size
	if found, err := c.seek(s.Start); found && below(c.key, s.End) {
		s.Start, from = bytes.Clone(c.key), c.offset()
	} else if err == nil {
		return nil
	}
	if found, _ := c.seek(s.End); found {
		to = c.offset()
	}
	return []*piece{{s, f, max(to-from, 1)}}
}
