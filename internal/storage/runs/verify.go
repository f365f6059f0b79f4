package runs

import (
	"cmp"
	"context"
)

// Verify reads every page of the files that the store has now, from the disk and not from the cache. It holds
// a view only for one file at a time, so that merges go on giving room back. They check what they read themselves.
func (s *Store) Verify(ctx context.Context) (err error) {
	for done, last := uint64(0), s.lastFile.Load(); done < last && err == nil; {
		v := s.View()
		var next *file
		for p := range v.pieces() {
			if p.file.number > done && (next == nil || p.file.number < next.number) {
				next = p.file
			}
		}
		if done = last; next != nil {
			done, err = next.number, cmp.Or(next.verify(), ctx.Err())
		}
		v.Release()
	}
	return err
}

func (f *file) verify() error {
	f = &file{store: f.store, number: f.number, size: f.size, rootSize: f.rootSize, seed: f.seed} // not open, and not cached
	defer f.store.descriptors.close(f)
	c := fileCursor{file: f}
	found, err := c.seek(nil)
	for ; found; found, err = c.next() {
		if _, err := c.value(); err != nil {
			return err
		}
	}
	for i := 0; err == nil && i < len(c.root.entries); i++ {
		_, err = f.read(c.root.entries[i].filter())
	}
	return err
}
