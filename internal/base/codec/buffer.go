package codec

import (
	"math/bits"
	"slices"
	"sync"
)

// Sized is a [Message] that can be encoded in place.
type Sized interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Buffers are reused in sizes that are powers of two, so one never has more than twice the room that it needs.
const leastShift, mostShift = 10, 20

var spare [mostShift + 1]sync.Pool

// Buffer is memory for bytes on their way to being copied. Fresh memory costs more than the
// copy does: it has to be cleared, is in no cache, and brings the next collection closer.
//
// The zero Buffer is empty. Nothing may refer to its bytes once it has grown or been released.
type Buffer struct{ b *[]byte }

// Bytes is what it holds.
func (b *Buffer) Bytes() []byte {
	if b.b == nil {
		return nil
	}
	return slices.Clip(*b.b)
}

// Extend adds n bytes, all of which the caller must set.
func (b *Buffer) Extend(n int) []byte {
	had := b.Bytes()
	size := len(had) + n
	if b.b == nil || size > cap(*b.b) {
		larger := take(size)
		*larger = append((*larger)[:0], had...)
		b.Release()
		b.b = larger
	}
	*b.b = (*b.b)[:size]
	return (*b.b)[len(had):size:size]
}

// Encode adds a message, and returns its bytes.
func (b *Buffer) Encode(m Sized) []byte {
	data := b.Extend(m.SizeVT())
	_, _ = m.MarshalToSizedBufferVT(data) // see [Encode]
	return data
}

// Take moves another buffer's bytes to the end of this one.
func (b *Buffer) Take(from *Buffer) {
	if b.b == nil {
		b.b, from.b = from.b, nil
		return
	}
	copy(b.Extend(len(from.Bytes())), from.Bytes())
	from.Release()
}

// Release empties the buffer, and lets others have its memory.
func (b *Buffer) Release() {
	if b.b != nil && cap(*b.b) <= 1<<mostShift {
		spare[bits.Len(uint(cap(*b.b)))-1].Put(b.b)
	}
	b.b = nil
}

// DropLarge empties a buffer that is too large to be reused. Its bytes stay valid for whoever still refers to them.
func (b *Buffer) DropLarge() {
	if b.b != nil && cap(*b.b) > 1<<mostShift {
		b.b = nil
	}
}

func take(size int) *[]byte {
	if size > 1<<mostShift {
		return new(make([]byte, 0, size+1<<leastShift)) // so that a few more bytes need no second copy
	}
	shift := bits.Len(uint(max(size, 1<<leastShift) - 1))
	if b, ok := spare[shift].Get().(*[]byte); ok {
		return b
	}
	return new(make([]byte, 0, 1<<shift))
}
