package runs

import "sync"

// Most iterators read a few rows and many files are small, so their buffers would cost more than their work. They are used again.
var (
	spareCursors = sync.Pool{New: func() any { return new(cursors) }}
	sparePages   = sync.Pool{New: func() any { return new(pageBuffer) }}
	spareWriters = sync.Pool{New: func() any { return new(writeBuffers) }}
)

// maxSpare bounds a writer's spare buffer, which no budget counts.
const maxSpare = 1 << 20

func emptied(b []byte) []byte {
	if cap(b) > maxSpare {
		return nil
	}
	return b[:0]
}

// cursors are those of one merger. It reads one value at a time, so they share a buffer for the large ones.
type cursors struct {
	all   []*runCursor
	taken int
	large *pageBuffer // nil until one is read, so that readers of small rows keep no large buffer alive
}

func (cs *cursors) take(r *run, limit []byte) *runCursor {
	if cs.taken == len(cs.all) {
		cs.all = append(cs.all, new(runCursor))
	}
	c := cs.all[cs.taken]
	cs.taken++
	c.run, c.limit, c.peers = r, limit, cs
	return c
}

// largeBuffer gives a new one each time to a cursor that is nobody's.
func (cs *cursors) largeBuffer() *pageBuffer {
	if cs == nil {
		return new(pageBuffer)
	}
	if cs.large == nil {
		cs.large = sparePages.Get().(*pageBuffer)
	}
	return cs.large
}

// takeBack leaves them nothing but their buffers.
func (cs *cursors) takeBack() {
	for _, c := range cs.all[:cs.taken] {
		*c = runCursor{fileCursor: fileCursor{key: c.key[:0], ahead: c.ahead[:0], room: c.room}}
	}
	cs.taken = 0
}

func (cs *cursors) release() {
	cs.takeBack()
	if cs.large != nil {
		sparePages.Put(cs.large)
		cs.large = nil
	}
	spareCursors.Put(cs)
}

// writeBuffers hold the parts of a file that are not yet written.
type writeBuffers struct {
	pending            []byte
	block, index, root []byte
	hashes             []uint64 // of the section's keys
}

func (b *writeBuffers) release() {
	*b = writeBuffers{emptied(b.pending), b.block[:0], b.index[:0], emptied(b.root), b.hashes[:0]}
	spareWriters.Put(b)
}
