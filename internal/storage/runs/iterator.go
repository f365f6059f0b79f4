package runs

import (
	"bytes"
	"cmp"
)

// A source moves forward among rows. At the end, and with an error, it gives one with no key.
type source interface {
	seek(key []byte) (row, error)
	next() (row, error)
	value() ([]byte, error)
}

type row struct {
	key     []byte
	deleted bool
}

// merger goes through the newest row of each key in some sources, deletions included.
// It ends at the first error, since the row that could not be read may hide another's.
type merger struct {
	heap    []ranked // the least key first, and of equal keys the newest
	last    []byte
	steps   int
	cursors *cursors // nil until it has runs
	err     error
}

type ranked struct {
	row
	source
	rank int // higher if newer
}

func (m *merger) reset() {
	if m.heap, m.err = m.heap[:0], nil; m.cursors != nil {
		m.cursors.takeBack()
	}
}

// release ends the life of the last key and value.
func (m *merger) release() {
	if m.cursors != nil {
		m.cursors.release()
	}
	m.heap, m.cursors = nil, nil
}

func (m *merger) valid() bool { return len(m.heap) > 0 && m.err == nil }

func (m *merger) top() *ranked { return &m.heap[0] }

// add takes a source's rows from a key on.
func (m *merger) add(s source, rank int, from []byte) {
	r, err := s.seek(from)
	if m.err = cmp.Or(m.err, err); r.key == nil {
		return
	}
	m.heap = append(m.heap, ranked{r, s, rank})
	for i := len(m.heap) - 1; i > 0 && m.less(i, (i-1)/2); i = (i - 1) / 2 {
		m.heap[i], m.heap[(i-1)/2] = m.heap[(i-1)/2], m.heap[i]
	}
}

func (m *merger) addRuns(runs stack, s Span) {
	if m.cursors == nil && len(runs) > 0 {
		m.cursors = spareCursors.Get().(*cursors)
	}
	for i, r := range runs {
		m.add(m.cursors.take(r, s.End), i, s.Start)
	}
}

func (m *merger) less(i, j int) bool {
	order := bytes.Compare(m.heap[i].key, m.heap[j].key)
	return order < 0 || order == 0 && m.heap[i].rank > m.heap[j].rank
}

func (m *merger) next() {
	for m.last = append(m.last[:0], m.top().key...); ; {
		if m.advance(); !m.valid() || !bytes.Equal(m.top().key, m.last) {
			return
		}
	}
}

func (m *merger) advance() {
	m.steps++
	top := m.top()
	if top.row, m.err = top.next(); top.key == nil {
		*top, m.heap = m.heap[len(m.heap)-1], m.heap[:len(m.heap)-1]
	}
	for i, child := 0, 1; child < len(m.heap); i, child = child, 2*child+1 {
		if child+1 < len(m.heap) && m.less(child+1, child) {
			child++
		}
		if !m.less(child, i) {
			break
		}
		m.heap[i], m.heap[child] = m.heap[child], m.heap[i]
	}
}

// Rows is an iterator over rows that are older than any run's.
type Rows interface {
	SeekGE(key []byte) bool
	SeekLT(key []byte) bool
	Last() bool
	Next() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	Error() error
	Close() error
}

// older makes a [source] of them.
type older struct{ Rows }

func (o older) seek(key []byte) (row, error) {
	if len(key) == 0 { // no row's is, and Pebble's own checks panic at that
		key = []byte{0}
	}
	return o.row(o.SeekGE(key))
}

func (o older) next() (row, error)     { return o.row(o.Next()) }
func (o older) value() ([]byte, error) { return o.ValueAndErr() }

func (o older) row(found bool) (row, error) {
	if !found {
		return row{}, o.Error()
	}
	return row{key: o.Key()}, nil
}

// Iterator moves among the rows of a span, in the order of their keys. Each move reports whether it
// ended on a row. A seek clears the error. A step backwards costs two seeks.
type Iterator struct {
	view    *View
	span    Span
	beneath Rows // or nil
	rows    merger
	atEnd   bool // if at no row: after the last, and not before the first

	// The kinds whose runs are not yet among the rows. A seek opens no more than it must.
	nextKind, endKind int
}

// NewIter takes over one use of the view, and the rows of that span beneath it, which may be nil.
func (v *View) NewIter(span Span, beneath Rows) *Iterator {
	return &Iterator{view: v, span: span, beneath: beneath}
}

// SeekGE moves to the first row whose key is at least that one.
func (it *Iterator) SeekGE(key []byte) bool {
	it.rows.reset()
	it.rows.last = append(it.rows.last[:0], key...) // it may be a source's own
	rest := it.span.within(Span{Start: it.rows.last})
	if it.atEnd = true; rest.empty() {
		return false
	}
	if it.beneath != nil {
		it.rows.add(older{it.beneath}, -1, rest.Start)
	}
	it.nextKind, it.endKind = rest.kinds()
	it.openKind(rest)
	return it.settle()
}

func (it *Iterator) openKind(s Span) {
	it.rows.addRuns(it.view.kinds[it.nextKind], s)
	it.nextKind++
}

// settle passes deletions, and opens the kinds that it comes to.
func (it *Iterator) settle() bool {
	for m := &it.rows; m.err == nil; {
		switch {
		case it.nextKind < it.endKind && (!m.valid() || kindOf(m.top().key) >= it.nextKind):
			it.openKind(it.span)
		case m.valid() && m.top().deleted:
			m.next()
		default:
			return m.valid()
		}
	}
	return false
}

// First moves to the first row.
func (it *Iterator) First() bool { return it.SeekGE(it.span.Start) }

// Next moves to the next row.
func (it *Iterator) Next() bool {
	if !it.rows.valid() {
		return !it.atEnd && it.rows.err == nil && it.First()
	}
	it.rows.next()
	return it.settle()
}

// SeekLT moves to the last row whose key is less than that one.
func (it *Iterator) SeekLT(key []byte) bool { return it.lastBelow(append([]byte{}, key...)) }

// Last moves to the last row.
func (it *Iterator) Last() bool { return it.lastBelow(nil) }

// Prev moves to the previous row.
func (it *Iterator) Prev() bool {
	if !it.rows.valid() {
		return it.atEnd && it.rows.err == nil && it.Last()
	}
	return it.SeekLT(it.Key())
}

func (it *Iterator) lastBelow(end []byte) bool {
	for {
		key, err := it.lastKey(it.span.within(Span{End: end}))
		if key == nil || err != nil {
			it.rows.reset()
			it.rows.err, it.atEnd = err, false
			return false
		}
		if found := it.SeekGE(key) && bytes.Equal(it.Key(), key); found || it.rows.err != nil {
			return found
		}
		end = key // it is deleted
	}
}

// lastKey is the greatest in a span, of a row or a deletion.
func (it *Iterator) lastKey(s Span) (last []byte, _ error) {
	if s.empty() {
		return nil, nil
	}
	if b := it.beneath; b != nil {
		if s.End == nil && b.Last() || s.End != nil && b.SeekLT(s.End) {
			last = bytes.Clone(b.Key())
		} else if err := b.Error(); err != nil {
			return nil, err
		}
	}
	first, end := s.kinds()
	for kind := end - 1; kind >= max(first, kindOf(last)); kind-- {
		for _, r := range it.view.kinds[kind] {
			if key, err := r.last(s); err != nil {
				return nil, err
			} else if bytes.Compare(key, last) > 0 {
				last = key
			}
		}
	}
	return last, nil
}

// Key is the row's key. It is valid until the next move.
func (it *Iterator) Key() []byte { return it.rows.top().key }

// ValueAndErr is the row's value. It is valid until the next move.
func (it *Iterator) ValueAndErr() ([]byte, error) {
	value, err := it.rows.top().value()
	it.rows.err = cmp.Or(it.rows.err, err)
	return value, err
}

// Steps is how many rows it has passed going forward, with the deleted and replaced ones.
func (it *Iterator) Steps() int { return it.rows.steps }

// Error says why the last move failed, if it did.
func (it *Iterator) Error() error { return it.rows.err }

// Close releases the iterator, and returns [Iterator.Error].
func (it *Iterator) Close() (err error) {
	it.rows.release()
	if it.view.Release(); it.beneath != nil {
		err = it.beneath.Close()
	}
	return cmp.Or(it.rows.err, err)
}
