package memtable

import (
	"bytes"
	"io"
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

// Outdated reports whether the tree may have writes that came after the view.
func (v View) Outdated() bool {
	v.table.mu.Lock()
	defer v.table.mu.Unlock()
	return v.table.active != v.layers[0].Window
}

// Close lets the table forget what only this view sees.
func (v View) Close() {
	t := v.table
	var unused []File
	t.mu.Lock()
	for _, l := range v.layers {
		if l.Window == nil {
			continue
		}
		i, _ := slices.BinarySearch(l.views, l.view)
		if l.views = slices.Delete(l.views, i, i+1); len(l.views) == 0 {
			t.retired = slices.DeleteFunc(t.retired, func(w *Window) bool { return w == l.Window })
			if l.file != nil {
				unused = append(unused, l.file)
			}
		}
	}
	t.mu.Unlock()
	for _, f := range unused {
		f.Remove()
	}
}

// Get is [Table.Get] as of the view.
func (v View) Get(key []byte) (value []byte, closer io.Closer, known bool, err error) {
	only := Span{key, append(slices.Clip(key), 0)}
	for _, l := range v.layers {
		if l.Window == nil || known {
			break
		}
		var c cursor
		c.open(v.table, l, only)
		if c.seek(key, forward); c.row == nil {
			known = len(c.deleted) > 0
		} else if known = true; !c.row.deleted() && !c.deleted.hide(key, c.row.seq()) {
			value, closer = bytes.Clone(c.row.value()), unchanging{}
		}
		if err := c.close(); err != nil {
			return nil, nil, false, err
		}
	}
	return value, closer, known, nil
}
