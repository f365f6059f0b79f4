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
	ordered     rowID // how many rows of the part were in order when those were right
}

func (c *cursor) open(t *Table, l layer, bounds Span) {
	*c = cursor{table: t, layer: l, bounds: bounds, part: partOf(bounds.Start)}
	c.lock()
	c.deleted = l.deleted.seenAt(bounds, l.view)
	c.unlock()
}

func (c *cursor) lock() { c.table.lockToRead(c.part.stripe()) }

func (c *cursor) unlock() { c.table.locks[c.part.stripe()].Unlock() }

func (c *cursor) rows() *partRows { return c.layer.rows[c.part.stripe()].part(c.part.kind()) }

// orderedPerLock bounds how long a cursor keeps writers waiting.
const orderedPerLock = 256

// enter takes the part's lock, and sees to it that all rows which the view may see there are in order.
// It returns nil if there are none. The view's batches have all been written, since it has waited for the lock.
func (c *cursor) enter() *partRows {
	c.lock()
	rows := c.rows()
	if rows == nil {
		return nil
	}
	end := rowID(len(rows.latest))
	for rows.order.count+orderedPerLock < end {
		rows.orderUpTo(rows.order.count + orderedPerLock)
		c.unlock()
		c.lock()
	}
	rows.orderUpTo(end)
	return rows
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
	if !c.layer.kinds.has(c.part.kind()) {
		return
	}
	rows := c.enter()
	defer c.unlock()
	if rows == nil {
		return
	}
	c.find(rows, key)
	if d == backward {
		c.slot--
	}
	c.settle(rows, d)
}

func (c *cursor) find(rows *partRows, key []byte) {
	p := rows.place(key)
	c.fence, c.slot = p.fence, p.slot
}

// step moves on from a row, in the direction of the last seek.
func (c *cursor) step(d direction) {
	c.lock()
	rows := c.rows()
	if c.ordered != rows.order.count {
		c.find(rows, c.row.key())
	}
	c.slot += int(d)
	c.settle(rows, d)
	c.unlock()
	c.finish(d)
}

// settle stops at the first row that the view sees, from the slot on and within the part.
func (c *cursor) settle(rows *partRows, d direction) {
	c.row, c.ordered = nil, rows.order.count
	for fences := rows.order.fences; 0 <= c.fence && c.fence < len(fences); c.fence += int(d) {
		l := fences[c.fence].leaf
		if d == backward {
			c.slot = min(c.slot, int(l.count)-1)
		}
		for ; 0 <= c.slot && c.slot < int(l.count); c.slot += int(d) {
			if c.row = rows.arena.seenAt(rows.latest[l.rows[c.slot]], c.layer.view); c.row != nil {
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
		} else if !c.layer.kinds.has(c.part.kind()) {
			continue
		}
		if rows := c.enter(); rows != nil {
			if c.fence, c.slot = 0, 0; d == backward {
				c.fence, c.slot = len(rows.order.fences)-1, leafRows
			}
			c.settle(rows, d)
		}
		c.unlock()
	}
	if d == forward && c.bounds.End != nil && bytes.Compare(c.row.key(), c.bounds.End) >= 0 ||
		d == backward && bytes.Compare(c.row.key(), c.bounds.Start) < 0 {
		c.row = nil
	} else {
		c.row.check()
	}
}
