package memtable

import (
	"iter"
	"slices"
)

// A view may be open for hours, as for a backup, and each may hold other windows. To keep
// within its memory the table then has those written to files, and the views read on from there.

// A File has the rows that [Table.Evict] gave for it.
type File interface {
	NewIter(Span) (Base, error)
	// Remove is called once no view needs it.
	Remove()
}

// Evict has write make a file of each window that only views keep in memory. The rows come in order.
func (t *Table) Evict(write func(rows iter.Seq2[[]byte, []byte]) (File, error)) error {
	for {
		t.mu.Lock()
		if len(t.retired) == 0 {
			t.mu.Unlock()
			return nil
		}
		w := t.retired[0]
		views := slices.Clone(w.views)
		t.mu.Unlock()

		file, err := write(t.whileViewed(w, w.versions(views)))
		if err != nil {
			return err
		}
		t.mu.Lock()
		needed := len(w.views) > 0
		if needed {
			w.file, t.retired = file, slices.Delete(t.retired, 0, 1)
			w.rows.Store(nil)
		}
		if t.mu.Unlock(); !needed {
			file.Remove()
		}
	}
}

// evictionStep is how many bytes are written between two looks at whether anybody still needs them.
const evictionStep = 64 << 10

// whileViewed cuts a retired window's rows short once its last view has closed. Mostly that is a brief read which
// was open as a flush ended, and the next flush must not wait seconds for a file that nobody will read.
//
// A retired window gets new views only as clones of open ones. So it has none ever again, and [Table.Evict] removes the partial file.
func (t *Table) whileViewed(w *Window, rows iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	viewed := func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return len(w.views) > 0
	}
	return func(yield func(key, versions []byte) bool) {
		written := 0
		for key, versions := range rows {
			if written >= evictionStep {
				if written = 0; !viewed() {
					return
				}
			}
			if written += len(key) + len(versions); !yield(key, versions) {
				return
			}
		}
	}
}

// versions yields each key that some of the views see, with those versions of it, the latest first.
func (w *Window) versions(views []uint32) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, versions []byte) bool) {
		var seen []byte
		for p := range part(256 * partsPerKind) {
			s := &w.rows.Load()[p.stripe()]
			for _, f := range s.fences(p.kind()) {
				l := s.leaf(f.leaf)
				for _, r := range l.rows[:l.count] {
					seen = seen[:0]
					for later := len(views); r != 0; r = s.version(r).older() {
						v := s.version(r)
						if first, _ := slices.BinarySearch(views, v.seq()); first < later {
							seen, later = append(seen, v[:v.size()]...), first
						}
					}
					if len(seen) > 0 && !yield(version(seen).key(), seen) {
						return
					}
				}
			}
		}
	}
}

// seenInFile picks from a file's row the version that a view sees, if any.
func seenInFile(versions version, view uint32) version {
	for ; len(versions) > 0; versions = versions[versions.size():] {
		if versions.seq() <= view {
			return versions
		}
	}
	return nil
}
