package wal

import (
	"slices"
	"sync"
)

// smallBuffer is the largest that is kept for good.
const smallBuffer = 256 << 10

// buffers reuses the memory of frames. A large buffer is dear to grow, and a new one for each
// frame would be garbage faster than the collector clears it. But it must not outlast the load
// that needed it, so those wait in a pool, which the collector empties.
type buffers struct {
	small []byte
	large sync.Pool // of *[]byte
}

// get returns an empty frame.
func (b *buffers) get() []byte {
	frame := append(b.small[:0], make([]byte, headerSize)...)
	b.small = nil
	return frame
}

// grow returns the frame with room for n more bytes.
func (b *buffers) grow(frame []byte, n int) []byte {
	size := len(frame) + n
	if size <= max(cap(frame), smallBuffer) {
		return slices.Grow(frame, n)
	}
	large, _ := b.large.Get().(*[]byte)
	if large == nil || cap(*large) < size {
		large = new(make([]byte, 0, size+min(size, minBacklog/2)))
	}
	if cap(frame) <= smallBuffer {
		b.small = frame
	}
	return append((*large)[:0], frame...)
}

// put takes back a frame that has been written.
func (b *buffers) put(frame []byte) {
	if cap(frame) <= smallBuffer {
		b.small = frame
	} else {
		b.large.Put(new(frame))
	}
}
