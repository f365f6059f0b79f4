package runs

import (
	"context"
	"errors"
)

// Adopt moves a file's worth of the rows beneath into the oldest run, and reports whether there were any.
// The rows come from open, which may give any span that begins with the first of them. Readers see
// them in the run before drop is called, which must save the list and delete that span beneath, all or none.
func (s *Store) Adopt(ctx context.Context, open func() (Rows, error), drop func(Span) Save) (more bool, _ error) {
	defer hold(s.working)()
	cuts := s.current.Load().cuts // before the rows are opened
	rows, err := open()
	if err != nil {
		return false, err
	}
	f, err := s.rewrite(func(w *fileWriter) (err error) {
		defer func() { err = errors.Join(err, rows.Close()) }()
		from := older{rows}
		r, err := from.seek(nil)
		for kind := kindOf(r.key); r.key != nil && kindOf(r.key) == kind && !w.full(); r, err = from.next() {
			if err := w.copy(ctx, r, &from); err != nil {
				return err
			}
		}
		return err
	})
	if err != nil {
		return false, err
	}
	adopted := s.replace(f, func(next *View) bool {
		if next.beneath = f != nil; f != nil {
			p, at := f.whole(), 0
			runs := &next.kinds[p.kind()]
			if len(*runs) > 0 && len((*runs)[0].overlapping(p.Span)) > 0 {
				at = -1
			}
			f.purged, *runs = 0, runs.with(p, at)
		}
		return next.cuts == cuts
	})
	if !adopted || f == nil {
		return !adopted, nil
	}
	return true, s.Commit(Change{}, drop(f.bounds))
}
