package memtable

import (
	"iter"
	"slices"
)

// A View is a table as it was at one moment. It goes with any state of the tree from that moment on,
// until [View.Outdated]. The tree may have the frozen window's rows already, since those then hide themselves.
type View struct {
	table  *Table
	layers [2]layer // the active window, and the frozen one if there was any
}

type layer struct {
	*Window
	view uint32
}

// View returns one that the caller closes.
func (t *Table) View() View {
	t.mu.Lock()
	defer t.mu.Unlock()
	v := View{t, [2]layer{{t.active, t.active.seq}, {t.frozen, everything}}}
	v.register()
	return v
}

func (v View) register() {
	for _, l := range v.layers {
		if l.Window != nil {
			i, _ := slices.BinarySearch(l.views, l.view)
			l.views = slices.Insert(l.views, i, l.view)
		}
	}
}

// Clone returns the same view, to be closed once more.
func (v View) Clone() View {
	v.table.mu.Lock()
	defer v.table.mu.Unlock()
	v.register()
	return v
}

// Outdated reports whether a window has been frozen or retired since. If not, the tree has no write that came after the view.
func (v View) Outdated() bool {
	v.table.mu.Lock()
	defer v.table.mu.Unlock()
	return v.table.active != v.layers[0].Window || v.table.frozen != v.layers[1].Window
}

// Close lets the table forget what only this view sees.
func (v View) Close() {
	t := v.table
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range v.layers {
		if l.Window == nil {
			continue
		}
		i, _ := slices.BinarySearch(l.views, l.view)
		l.views = slices.Delete(l.views, i, i+1)
		if len(l.views) == 0 {
			t.retired = slices.DeleteFunc(t.retired, func(w *Window) bool { return w == l.Window })
		}
	}
}

// Over reports whether the view has two windows, of which w is the older.
func (v View) Over(w *Window) bool { return v.layers[1].Window == w }

// Top returns a view of only the window that was active, which the caller closes. It goes with a tree that has all before that.
func (v View) Top() View { return View{v.table, [2]layer{v.layers[0]}}.Clone() }

// Retired reports whether the table keeps all of the view's windows only for views.
func (v View) Retired() bool {
	v.table.mu.Lock()
	defer v.table.mu.Unlock()
	return slices.Contains(v.table.retired, v.layers[0].Window)
}

// TopChanges gives what [View.Top] changes within a span: the spans that it deletes, and then the rows that it sets or deletes.
func (v View) TopChanges(within Span) ([]Span, iter.Seq[Row]) {
	var c cursor
	c.open(v.table, v.layers[0], within)
	return c.deleted.spans(within), func(yield func(Row) bool) {
		for c.seek(within.Start, forward); c.row != nil; c.step(forward) {
			row := Row{Key: c.row.key(), Value: c.row.value(), Deleted: c.row.deleted()}
			if !c.deleted.hide(row.Key, c.row.seq()) && !yield(row) {
				return
			}
		}
	}
}
