package memtable

import "bytes"

// A direction is added to an index to move that way.
type direction int

const forward, backward direction = 1, -1

// A cursor moves among the rows that a view sees in one window, deleted ones included. It holds
// a lock only while it moves. Its row stays as it is, because its view sees it.
type cursor struct {
	table   *Table
	layer   layer
	bounds  Span
	deleted deletions // that the view sees within the bounds

	row version // nil at the end

	part        part
	fence, slot int
	shape       uint32 // of the stripe, when those were right
}

func (c *cursor) open(t *Table, l layer, bounds Span) {
	*c = cursor{table: t, layer: l, bounds: bounds, part: partOf(bounds.Start)}
	c.lock()
	c.deleted = l.deleted.seenAt(bounds, l.view)
	c.unlock()
}

func (c *cursor) lock() {
	if c.layer.view != everything {
		c.table.locks[c.part.stripe()].Lock()
	}
}

func (c *cursor) unlock() {
	if c.layer.view != everything {
		c.table.locks[c.part.stripe()].Unlock()
	}
}

// seek goes forward to the first row from key on, or backward to the last before it. Backward, nil comes after all keys.
func (c *cursor) seek(key []byte, d direction) {
	c.row = nil
	if key == nil && d == backward {
		c.part = 256 * partsPerKind
	} else {
		c.part = partOf(key)
		c.seekInPart(key, d)
	}
	c.finish(d)
}

func (c *cursor) seekInPart(key []byte, d direction) {
	if !c.layer.has(c.part.kind()) {
		return
	}
	s := &c.layer.rows[c.part.stripe()]
	c.lock()
	defer c.unlock()
	c.find(s, key)
	if d == backward {
		c.slot--
	}
	c.settle(s, d)
}

func (c *cursor) find(s *stripe, key []byte) {
	p := s.find(c.part.kind(), key)
	c.fence, c.slot = p.fence, p.slot
}

// step moves on from a row, in the direction of the last seek.
func (c *cursor) step(d direction) {
	s := &c.layer.rows[c.part.stripe()]
	c.lock()
	if c.shape != s.shape {
		c.find(s, c.row.key())
	}
	c.slot += int(d)
	c.settle(s, d)
	c.unlock()
	c.finish(d)
}

// settle stops at the first row that the view sees, from the slot on and within the part.
func (c *cursor) settle(s *stripe, d direction) {
	c.row, c.shape = nil, s.shape
	for fences := s.fences(c.part.kind()); 0 <= c.fence && c.fence < len(fences); c.fence += int(d) {
		l := s.leaf(fences[c.fence].leaf)
		if d == backward {
			c.slot = min(c.slot, int(l.count)-1)
		}
		for ; 0 <= c.slot && c.slot < int(l.count); c.slot += int(d) {
			if c.row = s.seenAt(l.rows[c.slot], c.layer.view); c.row != nil {
				return
			}
		}
		if c.slot = 0; d == backward {
			c.slot = leafRows
		}
	}
}

// finish goes on to further parts until it has a row, and keeps within the bounds.
func (c *cursor) finish(d direction) {
	first, last := partOf(c.bounds.Start), part(256*partsPerKind-1)
	if c.bounds.End != nil {
		last = partOf(c.bounds.End)
	}
	for c.row == nil {
		if c.part += part(d); c.part < first || last < c.part {
			return
		} else if !c.layer.has(c.part.kind()) {
			continue
		}
		s := &c.layer.rows[c.part.stripe()]
		c.lock()
		if c.fence, c.slot = 0, 0; d == backward {
			c.fence, c.slot = len(s.fences(c.part.kind()))-1, leafRows
		}
		c.settle(s, d)
		c.unlock()
	}
	if d == forward && c.bounds.End != nil && bytes.Compare(c.row.key(), c.bounds.End) >= 0 ||
		d == backward && bytes.Compare(c.row.key(), c.bounds.Start) < 0 {
		c.row = nil
	} else {
		c.row.check()
	}
}
