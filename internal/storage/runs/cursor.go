package runs

import (
	"bytes"
	"slices"
)

// maxReadAhead is reached by doubling, so that a reader of a few rows pays for few more.
const maxReadAhead = 64 << 10

// fileCursor moves forward among all the rows of a file. Each move reports whether it ended on a row.
// A seek goes through the cache. The blocks that follow do not, or one scan would empty it.
type fileCursor struct {
	file           *file
	root, index    *page
	section, block int
	blockSize      int
	rows           []byte // the rest of the block

	key, stored []byte
	form        uint64

	ahead   []byte // the file's bytes from aheadAt on
	aheadAt int64
	room    []byte // for a block that was compressed

	peers *cursors // or nil
}

// seek moves to the first row whose key is at least that one.
func (c *fileCursor) seek(key []byte) (found bool, err error) {
	for found, err = c.seekBlock(key); found && bytes.Compare(c.key, key) < 0; {
		found, err = c.next()
	}
	return found, err
}

// seekBlock moves to the first row of the block in which seek would end.
func (c *fileCursor) seekBlock(key []byte) (found bool, err error) {
	f := c.file
	if c.root, err = f.root(); err != nil {
		return false, err
	}
	if c.section, c.block = c.root.find(key), 0; c.section == len(c.root.entries) {
		return false, nil
	}
	if c.index, err = f.cached(&c.root.below[c.section].page, c.root.entries[c.section].extent, indexPage); err != nil {
		return false, err
	}
	c.block = c.index.find(key)
	block, err := f.cached(&c.index.below[c.block].page, c.index.entries[c.block].extent, plainPage)
	if err != nil {
		return false, err
	}
	c.rows, c.blockSize, c.ahead = block.data, len(block.data), c.ahead[:0]
	return c.next()
}

// before is the greatest key that is less, or nil. It leaves the cursor at no row.
func (c *fileCursor) before(key []byte) (last []byte, _ error) {
	found, err := c.seekBlock(key)
	switch {
	case err != nil:
	case c.block > 0:
		last = bytes.Clone(c.index.key(c.block - 1))
	case c.section > 0:
		last = bytes.Clone(c.root.key(c.section - 1))
	}
	for ; found && bytes.Compare(c.key, key) < 0; found, err = c.next() {
		last = append(last[:0], c.key...)
	}
	return last, err
}

func (c *fileCursor) next() (found bool, err error) {
	if len(c.rows) == 0 {
		if found, err = c.nextBlock(); !found {
			return false, err
		}
	}
	var r storedRow
	c.rows = r.cut(c.rows)
	c.key, c.form, c.stored = append(c.key[:r.shared], r.rest...), r.form, r.stored
	return true, nil
}

func (c *fileCursor) nextBlock() (found bool, err error) {
	f := c.file
	if c.block++; c.block == len(c.index.entries) {
		if c.section, c.block = c.section+1, 0; c.section == len(c.root.entries) {
			return false, nil
		}
		data, err := f.read(c.root.entries[c.section].extent)
		if err != nil {
			return false, err
		}
		c.index = indexPage(data)
	}
	at := c.index.entries[c.block].extent
	if len(c.ahead) == 0 || at.end() > c.aheadAt+int64(len(c.ahead)) {
		size := max(at.size, int(min(int64(2*len(c.ahead)), maxReadAhead, f.size-at.offset)))
		c.ahead, c.aheadAt = slices.Grow(c.ahead[:0], size)[:size], at.offset
		// Only the block itself may fail the read. What lies beyond could be a bad sector that nobody needs.
		if size == at.size || f.store.descriptors.readAt(f, c.ahead, at.offset) != nil {
			c.ahead = c.ahead[:at.size]
			if err := f.readAt(c.ahead, at.offset); err != nil {
				return false, err
			}
		}
	}
	c.rows, err = f.unseal(at.offset, c.ahead[at.offset-c.aheadAt:][:at.size], &c.room)
	c.blockSize = len(c.rows)
	return err == nil, err
}

// value is valid until the next move.
func (c *fileCursor) value() ([]byte, error) {
	if c.form == formLarge {
		return c.file.readInto(c.peers.largeBuffer(), largeExtent(c.stored))
	}
	return c.stored, nil
}

// offset is about how much of the file lies before the row.
func (c *fileCursor) offset() int64 {
	if c.form == formLarge {
		return largeExtent(c.stored).offset
	}
	at := c.index.entries[c.block]
	return at.end() - int64(at.size*(len(c.rows)+len(c.stored))/c.blockSize)
}

// runCursor is a [source] of the rows of a run, up to a limit.
type runCursor struct {
	fileCursor
	run   *run
	limit []byte
	piece int
	end   []byte // of the piece or the limit; nil if the file's comes first
}

func (c *runCursor) seek(key []byte) (row, error) {
	for c.piece = c.run.find(key); c.piece < len(c.run.pieces); c.piece++ {
		p := c.run.pieces[c.piece]
		wanted := p.within(Span{key, c.limit})
		if wanted.empty() {
			break
		}
		if c.file, c.end = p.file, wanted.End; !below(c.end, p.file.bounds.End) {
			c.end = nil
		}
		if r, err := c.row(c.fileCursor.seek(wanted.Start)); r.key != nil || err != nil {
			return r, err
		}
	}
	return row{}, nil
}

func (c *runCursor) next() (row, error) {
	if r, err := c.row(c.fileCursor.next()); r.key != nil || err != nil {
		return r, err
	}
	return c.seek(c.run.pieces[c.piece].End)
}

func (c *runCursor) row(found bool, err error) (row, error) {
	if !found || !below(c.key, c.end) {
		return row{}, err
	}
	return row{c.key, c.form == formDeleted}, nil
}

// last is the greatest key that a run has in a span, or nil.
func (r *run) last(s Span) ([]byte, error) {
	for _, p := range slices.Backward(r.overlapping(s)) {
		wanted := p.within(s)
		if key, err := (&fileCursor{file: p.file}).before(wanted.End); err != nil || wanted.contains(key) {
			return key, err
		}
	}
	return nil, nil
}
