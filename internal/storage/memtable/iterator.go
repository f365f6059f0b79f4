package memtable

import (
	"bytes"
	"cmp"
	"sync"
)

// Base iterates over the rows that lie under a table.
type Base interface {
	SeekGE(key []byte) bool
	SeekLT(key []byte) bool
	Last() bool
	Next() bool
	Prev() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	// Steps is as [Iterator.Steps].
	Steps() int
	Error() error
	Close() error
}

// seekBase is as [cursor.seek].
func seekBase(b Base, key []byte, d direction) bool {
	switch {
	case d == forward:
		return b.SeekGE(key)
	case key == nil:
		return b.Last()
	}
	return b.SeekLT(key)
}

func stepBase(b Base, d direction) bool {
	if d == forward {
		return b.Next()
	}
	return b.Prev()
}

// Iterator moves among the rows of a span, in the order of their keys. Each move reports
// whether it ended on a row. If not, there is none or a read failed, which Close tells apart.
type Iterator struct {
	view    View
	bounds  Span
	cursors []cursor // the later window's first
	base    Base
	onBase  bool // that is at a row

	heading direction // zero before the first move
	valid   bool
	key     []byte
	row     version // nil if the row is the base's
	steps   int
	err     error

	room   [2]cursor
	copied []byte // the bounds, and the key that was last sought
}

var iterators = sync.Pool{New: func() any { return &Iterator{copied: []byte{}} }}

// NewIter shows a span of the view on top of base, which has the same bounds. The iterator closes both.
func (v View) NewIter(s Span, base Base) *Iterator {
	it := iterators.Get().(*Iterator)
	it.view, it.base, it.copied = v, base, append(append(it.copied, s.Start...), s.End...)
	if it.bounds.Start = it.copied[:len(s.Start)]; s.End != nil {
		it.bounds.End = it.copied[len(s.Start):]
	}
	for i, l := range v.layers {
		if l.Window != nil {
			it.cursors = it.room[:i+1]
			it.cursors[i].open(v.table, l, it.bounds)
		}
	}
	return it
}

// First moves to the first row.
func (it *Iterator) First() bool { return it.seek(it.bounds.Start, forward) }

// Last moves to the last row.
func (it *Iterator) Last() bool { return it.seek(it.bounds.End, backward) }

// SeekGE moves to the first row whose key is at least that one. It clears [Iterator.Error].
func (it *Iterator) SeekGE(key []byte) bool { return it.seek(greater(it.bounds.Start, key), forward) }

// SeekLT moves to the last row whose key is less than that one.
func (it *Iterator) SeekLT(key []byte) bool {
	if it.bounds.End != nil {
		key = lesser(key, it.bounds.End)
	}
	if key == nil {
		key = []byte{}
	}
	return it.seek(key, backward)
}

// Next moves to the next row.
func (it *Iterator) Next() bool {
	switch {
	case it.err != nil:
		return false
	case it.heading == forward:
		return it.valid && it.leave() && it.settle()
	case it.valid:
		return it.seek(append(bytes.Clone(it.key), 0), forward)
	}
	return it.First()
}

// NextPrefix is Next.
func (it *Iterator) NextPrefix() bool { return it.Next() }

// Prev moves to the previous row.
func (it *Iterator) Prev() bool {
	switch {
	case it.err != nil:
		return false
	case it.heading == backward:
		return it.valid && it.leave() && it.settle()
	case it.valid:
		return it.SeekLT(it.key)
	}
	return it.Last()
}

func (it *Iterator) seek(key []byte, d direction) bool {
	it.heading, it.err = d, nil
	if n := len(it.bounds.Start) + len(it.bounds.End); key != nil { // it may lie in what is about to move
		it.copied = append(it.copied[:n], key...)
		key = it.copied[n:]
	}
	for i := range it.cursors {
		it.cursors[i].seek(key, d)
	}
	if gone := it.deletionOver(key); gone != nil && key != nil {
		it.leap(gone) // what lies under it may be large, or damaged
	} else {
		it.moved(seekBase(it.base, key, d))
	}
	return it.settle()
}

func (it *Iterator) moved(onBase bool) {
	if it.onBase = onBase; !onBase && it.err == nil {
		it.err = it.base.Error()
	}
}

// deletionOver finds one that hides the base's row of that key.
func (it *Iterator) deletionOver(key []byte) *deletion {
	for i := range it.cursors {
		if ds := it.cursors[i].deleted; len(ds) > 0 {
			if d := ds.over(key); d != nil {
				return d
			}
		}
	}
	return nil
}

// leap takes the base past a deleted span.
func (it *Iterator) leap(d *deletion) {
	if it.heading == forward {
		it.moved(it.base.SeekGE(d.End))
	} else {
		it.moved(it.base.SeekLT(d.Start))
	}
}

// settle finds the nearest row that is not deleted. After a failed read it shows none, since it might skip one.
func (it *Iterator) settle() bool {
	for it.valid = false; it.err == nil; it.leave() {
		for it.onBase {
			gone := it.deletionOver(it.base.Key())
			if gone == nil {
				break
			}
			it.leap(gone)
		}
		found, from := it.onBase, -1
		if it.row = nil; found {
			it.key = it.base.Key()
		}
		for i := len(it.cursors) - 1; i >= 0; i-- {
			if row := it.cursors[i].row; row != nil && (!found || bytes.Compare(row.key(), it.key)*int(it.heading) <= 0) {
				found, from, it.row, it.key = true, i, row, row.key()
			}
		}
		if !found || it.err != nil {
			break
		}
		if it.valid = from < 0 || !it.hidden(from); it.valid {
			return true
		}
	}
	return false
}

// hidden reports whether the row of a cursor is deleted.
func (it *Iterator) hidden(i int) bool {
	return it.row.deleted() || it.cursors[i].deleted.hide(it.key, it.row.seq()) || i > 0 && it.cursors[0].deleted.hide(it.key, 0)
}

// leave moves on all that are at the present key. The one that owns its bytes moves last.
func (it *Iterator) leave() bool {
	if it.row == nil || it.onBase && bytes.Equal(it.base.Key(), it.key) {
		it.moved(stepBase(it.base, it.heading))
	}
	for i := len(it.cursors) - 1; i >= 0 && it.row != nil; i-- {
		if c := &it.cursors[i]; c.row != nil && bytes.Equal(c.row.key(), it.key) {
			if &c.row[0] == &it.row[0] {
				it.row = nil
			}
			c.step(it.heading)
			it.steps++
		}
	}
	it.valid = false
	return it.err == nil
}

// Steps is how many rows it has passed, with the deleted and replaced ones that the store still has.
func (it *Iterator) Steps() int { return it.steps + it.base.Steps() }

// Valid reports whether the last move ended on a row.
func (it *Iterator) Valid() bool { return it.valid }

// Key is the row's key. It is valid until the next move.
func (it *Iterator) Key() []byte { return it.key }

// Value is the row's value. It is valid until the next move.
func (it *Iterator) Value() ([]byte, error) {
	if it.row != nil {
		return it.row.value(), nil
	}
	return it.base.ValueAndErr()
}

// AsBase lets the iterator lie under another.
func (it *Iterator) AsBase() Base { return asBase{it} }

type asBase struct{ *Iterator }

func (b asBase) ValueAndErr() ([]byte, error) { return b.Value() }

// Error says why the last move failed, if it did.
func (it *Iterator) Error() error { return it.err }

// Close releases the iterator, and returns [Iterator.Error].
func (it *Iterator) Close() error {
	err := cmp.Or(it.err, it.base.Close())
	it.view.Close()
	*it = Iterator{copied: it.copied[:0]}
	iterators.Put(it)
	return err
}
