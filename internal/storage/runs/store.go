// Package runs keeps the rows that every turn writes: heads, history and receipts.
//
// Such rows fall evenly among the old ones, so a levelled tree rewrites a whole level to add a few.
// Here each batch of them becomes a run: sorted files that are never changed. A run is merged only
// with others of about its size, so a row is rewritten once each time that its run grows severalfold.
// The price is more runs to look in, which a filter in each makes cheap for a row that is not there.
//
// The first byte of a key is its kind, and each kind has its own runs, from the oldest to the newest.
// Of the rows with one key, the newest run's counts. A run is a list of pieces, and a piece is a span of
// a file. So to delete a span is only to cut it out of the pieces, and a file goes with its last piece.
//
// The package makes nothing durable but its files. The list of them is rows that the caller saves, all or none,
// with whatever else belongs to the same moment. A file is removed only when neither the saved list nor a reader has it.
//
// Read view.go, run.go and merge.go for the structure, and writer.go and page.go for the files.
package runs

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged says that a file is not as it was written.
var ErrDamaged = errors.New("a file of sorted runs is damaged")

// Config describes a [Store].
type Config struct {
	FS  vfs.FS
	Dir string

	FileBytes  int64 // from which a file is full. It is also how much one step of a merge writes.
	CacheBytes int64
	OpenFiles  int
	Mergers    int // how many merges may advance at once, when one at a time is too slow

	// Fan is how many runs of a kind are merged into one. More cost fewer writes, and more reads.
	Fan func(kind byte) int
	// Mutable is the kinds whose rows are read one at a time, and replaced again and again.
	Mutable []byte
	// Seed is a secret for new files' hashes, so that nobody can choose keys that pass the filters.
	Seed func() uint64
	// Applied is how many bytes of all kinds the caller has been given so far. It paces the merges.
	Applied func() int64
	// Damaged is told of each [ErrDamaged] before it is returned.
	Damaged func(error)
}

func (c *Config) mutable(kind int) bool { return slices.Contains(c.Mutable, byte(kind)) }

// Store is the runs in one folder. It is safe for concurrent use.
type Store struct {
	cfg         Config
	cache       cache
	descriptors descriptors
	lastFile    atomic.Uint64
	current     atomic.Pointer[View]
	purges      atomic.Uint64 // begun
	purging     atomic.Bool

	added, rewritten, unsaved atomic.Int64 // bytes

	// These two locks are held across writes, for which virtual time must be able to pass.
	editing chan struct{} // held to replace current
	saved   *View         // guarded by editing. It has the same rows as current, perhaps in other files.
	working chan struct{} // held for a step that rewrites files
	merges  []*merge      // under way; guarded by working
	pacer   pacer

	fullMerges   [kinds]time.Time // when the last merge of all of a kind's runs began; guarded by working
	surveys      [kinds]survey    // likewise
	lastSurveyed int              // a kind; likewise
}

// A Listing is one row of the list of files. Its value is nil if the row is to be deleted.
type Listing struct{ Key, Value []byte }

// Save makes changes to the list durable, all or none, and the folder's new names before them. They come in the order of their keys.
type Save func([]Listing) error

// Open takes the list as it was saved, and reads no file. If beneath is set, the
// caller has older rows of these kinds elsewhere, until [Store.Adopt] has taken the last.
func Open(cfg Config, list []Listing, beneath bool) (*Store, error) {
	s := &Store{cfg: cfg, editing: make(chan struct{}, 1), working: make(chan struct{}, 1)}
	s.pacer.applied, s.pacer.most = cfg.Applied, mostSlacks*cfg.slack()
	s.cache.resize(cfg.CacheBytes)
	s.descriptors.limit = cfg.OpenFiles
	v, err := s.decodeList(list)
	if err != nil {
		return nil, err
	}
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil {
		return nil, err
	}
	for name := range v.Files() {
		names = append(names, name)
	}
	for _, name := range names {
		s.lastFile.Store(max(s.lastFile.Load(), fileNumber(name)))
	}
	v.beneath = beneath
	s.install(v)
	s.saved = s.View()
	return s, nil
}

// Tidy fails unless each listed file is there with its size, and removes those that a crash has left. It must come before any write.
func (s *Store) Tidy() error {
	names, err := s.cfg.FS.List(s.cfg.Dir)
	if err != nil {
		return err
	}
	for p := range s.saved.pieces() {
		if info, err := s.cfg.FS.Stat(p.file.path()); err != nil {
			return p.file.failed(err)
		} else if info.Size() != p.file.size {
			return p.file.damaged(fmt.Errorf("it has %d bytes of %d", info.Size(), p.file.size))
		}
	}
	listed := s.saved.Files()
	for _, name := range slices.Sorted(slices.Values(names)) {
		if _, ok := listed[name]; !ok && fileNumber(name) != 0 {
			_ = s.cfg.FS.Remove(s.cfg.FS.PathJoin(s.cfg.Dir, name)) // the next start tries again
		}
	}
	return nil
}

// Close releases the descriptors. Nothing else may use the store any more.
func (s *Store) Close() { s.descriptors.closeAll() }

// ShrinkCache empties the cache, and keeps it to so many bytes until restore is called.
func (s *Store) ShrinkCache(bytes int64) (restore func()) {
	s.cache.resize(min(bytes, s.cfg.CacheBytes))
	return func() { s.cache.resize(s.cfg.CacheBytes) }
}

// Written is how many bytes have gone into files since the store was opened: as new rows, and by rewriting.
func (s *Store) Written() (added, rewritten int64) { return s.added.Load(), s.rewritten.Load() }

// A Change deletes spans, and then adds rows.
type Change struct {
	Deleted []Span
	Added   []*Writer // finished, and with no key between two of another's

	// Replaces says that the rows take the place of the deleted ones. They then join
	// the oldest run that they can, since they are as many as those and need no merge.
	Replaces bool
}

// Commit saves a change, and then shows it to readers. Whatever happens, the writers' files are the store's from the call on.
func (s *Store) Commit(c Change, save Save) error {
	defer hold(s.editing)()
	next := s.current.Load().clone()
	added := next.apply(c)
	s.added.Add(added)
	if err := save(listChanges(s.saved, next)); err != nil {
		return err
	}
	s.install(next)
	s.noteSaved()
	return nil
}

// apply edits a view that nobody reads yet, and returns the size of the files that it has added.
func (v *View) apply(c Change) (added int64) {
	for _, span := range c.Deleted {
		v.cut(span)
	}
	var begun [kinds]bool
	for _, w := range c.Added {
		for _, f := range w.take() {
			p := f.whole()
			runs := &v.kinds[p.kind()]
			if c.Replaces {
				*runs = runs.with(p, runs.deepestFor(p))
			} else if begun[p.kind()] {
				*runs = runs.with(p, len(*runs)-1)
			} else {
				*runs, begun[p.kind()] = runs.with(p, len(*runs)), true
			}
			added += f.size
			v.commits[p.kind()]++
		}
	}
	return added
}

// Unsaved is how many bytes have been rewritten since the list was saved. The files that they replace are kept until it is again.
func (s *Store) Unsaved() int64 { return s.unsaved.Load() }

func (s *Store) noteSaved() {
	s.saved.Release()
	s.saved = s.View()
	s.unsaved.Store(0)
}

func (s *Store) install(v *View) {
	v.debt = s.debtOf(v)
	v.open()
	if last := s.current.Swap(v); last != nil {
		last.Release()
	}
}

func hold(lock chan struct{}) (release func()) {
	lock <- struct{}{}
	return func() { <-lock }
}
