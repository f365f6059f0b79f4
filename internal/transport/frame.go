package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// After the handshake a connection carries frames. Numbers are big-endian.
//
//	0   CRC32C of all that follows
//	4   length of the payload
//	8   type
//	9   kind
//	10  id, which pairs a call with its answer
//	18  the sender's cluster
//	26  the sender's history, or zero for what may pass between histories
//	34  payload
//
// The cluster is repeated because a node may join one while a connection lasts.
const headerSize = 34

type frameType uint8

const (
	framePost frameType = iota + 1
	frameCall
	frameAnswer
	frameUnhandled // the answer to a call of a kind that has no handler
	framePing
	framePong
	frameStream
	// These stand in for a frame that its sender or its reader had no memory for.
	frameCallDropped
	frameAnswerDropped
	frameOtherHistory // the answer to a call from another history
)

type frame struct {
	typ     frameType
	kind    Kind
	id      uint64
	cluster ident.Cluster
	history ident.History
	payload []byte
	corked  bool   // see [Cork]; not on the wire
	gone    func() // see [Transport.HandleBulkCall]; may be nil
}

// errProtocol marks bytes that no healthy node would send.
var errProtocol = errors.New("protocol violation")

func (f frame) unexpected() error {
	return fmt.Errorf("%w: a frame of type %d does not belong on this connection", errProtocol, f.typ)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (f frame) appendTo(b []byte) []byte {
	start := len(b)
	b = append(b, 0, 0, 0, 0)
	b = binary.BigEndian.AppendUint32(b, uint32(len(f.payload)))
	b = append(b, byte(f.typ), byte(f.kind))
	b = binary.BigEndian.AppendUint64(b, f.id)
	b = binary.BigEndian.AppendUint64(b, uint64(f.cluster))
	b = binary.BigEndian.AppendUint64(b, uint64(f.history))
	b = append(b, f.payload...)
	binary.BigEndian.PutUint32(b[start:], crc32.Checksum(b[start+4:], castagnoli))
	return b
}

// A node may have thousands of connections, of which few are busy at any
// moment. Each keeps only a small buffer, and borrows a large one as needed.
const (
	ownBuffer      = 2 << 10
	borrowedBuffer = 64 << 10
)

var spareBuffers = sync.Pool{New: func() any { return new([borrowedBuffer]byte) }}

// frameReader splits a connection into frames. A read that times out loses
// nothing, and may be tried again.
type frameReader struct {
	from     io.Reader
	memory   *admission.Budget // for large calls and answers, which no stream has
	drained  func()            // unless nil, runs before each read
	unread   []byte            // its spare capacity takes the next read
	busy     bool              // the last read would not have fitted own
	own      [ownBuffer]byte
	borrowed *[borrowedBuffer]byte
}

// next returns the next frame, whose payload belongs to the caller.
func (r *frameReader) next() (frame, error) {
	f, err := r.nextInPlace()
	if headerSize+len(f.payload) <= borrowedBuffer { // a larger frame had a buffer to itself
		f.payload = bytes.Clone(f.payload)
	}
	return f, err
}

// nextInPlace returns a payload that is valid until the reader is used again.
func (r *frameReader) nextInPlace() (frame, error) {
	if err := r.fill(headerSize); err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(r.unread[4:])
	if length > MaxPayload {
		return frame{}, fmt.Errorf("%w: a frame claims %d bytes, and the limit is %d", errProtocol, length, MaxPayload)
	}
	size := headerSize + int(length)
	if standIn := dropped[frameType(r.unread[8])]; standIn != 0 && size > borrowedBuffer && Kind(r.unread[9]).droppable() {
		claim := r.memory.Claim(nil)
		if !claim.Grow(size) {
			return r.skip(size, standIn)
		}
		defer claim.Release() // the handler counts what it keeps
	}
	if err := r.fill(size); err != nil {
		return frame{}, err
	}
	b := r.unread[:size:size]
	r.unread = r.unread[size:]
	if binary.BigEndian.Uint32(b) != crc32.Checksum(b[4:], castagnoli) {
		return frame{}, errChecksum
	}
	f := frame{
		typ:     frameType(b[8]),
		kind:    Kind(b[9]),
		id:      binary.BigEndian.Uint64(b[10:]),
		cluster: ident.Cluster(binary.BigEndian.Uint64(b[18:])),
		history: ident.History(binary.BigEndian.Uint64(b[26:])),
		payload: b[headerSize:],
	}
	return f, nil
}

var errChecksum = fmt.Errorf("%w: a frame fails its checksum; suspect the network or the sender's memory", errProtocol)

var dropped = [256]frameType{frameCall: frameCallDropped, frameAnswer: frameAnswerDropped}

// skip reads past a frame whose header has come, and returns a stand-in for it.
func (r *frameReader) skip(size int, standIn frameType) (frame, error) {
	header := r.unread[:headerSize]
	f := frame{typ: standIn, id: binary.BigEndian.Uint64(header[10:]), cluster: ident.Cluster(binary.BigEndian.Uint64(header[18:]))}
	want, sum := binary.BigEndian.Uint32(header), crc32.Checksum(header[4:], castagnoli)
	r.unread = r.unread[headerSize:]
	for left := size - headerSize; left > 0; {
		n := min(left, borrowedBuffer)
		if err := r.fill(n); err != nil {
			return frame{}, err
		}
		sum, r.unread, left = crc32.Update(sum, castagnoli, r.unread[:n]), r.unread[n:], left-n
	}
	if sum != want {
		return frame{}, errChecksum
	}
	return f, nil
}

// fill reads until size bytes are unread.
func (r *frameReader) fill(size int) error {
	for len(r.unread) < size {
		if r.drained != nil {
			r.drained()
		}
		r.makeRoom(size)
		have := len(r.unread)
		n, err := r.from.Read(r.unread[have:cap(r.unread)])
		r.unread, r.busy = r.unread[:have+n], have+n >= ownBuffer
		if n == 0 && err != nil {
			r.giveBack() // there may be no other read
			if err == io.EOF && have > 0 {
				return io.ErrUnexpectedEOF
			}
			return err
		}
	}
	return nil
}

// makeRoom moves the unread bytes to the start of a buffer that suits a frame
// of that size.
func (r *frameReader) makeRoom(size int) {
	switch {
	case size > borrowedBuffer:
		// Grow with the bytes that have come, so that a false length costs its
		// sender about as much as it costs us.
		if len(r.unread) == cap(r.unread) {
			room := min(size, 4*max(len(r.unread), borrowedBuffer))
			r.unread = append(make([]byte, 0, room), r.unread...)
		}
	case size > ownBuffer || r.busy:
		if r.borrowed == nil {
			r.borrowed = spareBuffers.Get().(*[borrowedBuffer]byte)
		}
		r.unread = append(r.borrowed[:0], r.unread...)
	default:
		r.giveBack()
	}
}

// giveBack moves the unread bytes to the reader's own buffer, if they fit, and returns the borrowed one.
func (r *frameReader) giveBack() {
	if len(r.unread) > ownBuffer {
		return
	}
	r.unread = append(r.own[:0], r.unread...)
	if r.borrowed != nil {
		spareBuffers.Put(r.borrowed)
		r.borrowed = nil
	}
}

// batch gathers frames for one write. The zero batch is empty and holds no memory.
type batch struct {
	earlier   []codec.Buffer // a large batch is in parts, since to grow one buffer would copy it many times
	last      codec.Buffer
	bytes     int
	claim     admission.Claim // for its answers
	gone      []func()        // its frames'
	frames    int
	signalled bool
}

func (b *batch) add(f frame) {
	if len(b.last.Bytes()) > borrowedBuffer {
		b.earlier, b.last = append(b.earlier, b.last), codec.Buffer{}
	}
	b.bytes += len(f.appendTo(b.last.Extend(headerSize + len(f.payload))[:0]))
	if b.frames++; f.gone != nil {
		b.gone = append(b.gone, f.gone)
	}
}

// release is for a batch that has been written, or never will be.
func (b *batch) release() {
	b.claim.Release()
	for _, gone := range b.gone {
		gone()
	}
}

// signal tells the writer that there are frames, unless it has been told.
func (b *batch) signal(writer chan struct{}) {
	if b.frames > 0 && !b.signalled {
		b.signalled = true
		wake.Up(writer)
	}
}

func (b *batch) size() int { return b.bytes }

// take empties b and returns what it held.
func (b *batch) take() batch {
	taken := *b
	*b = batch{}
	return taken
}

// flush writes the batch, which must not be used again.
func (b batch) flush(w io.Writer, m *metrics) error {
	if b.frames == 0 {
		return nil
	}
	defer b.last.Release()
	defer b.release()
	m.writes.Inc()
	m.frames.Add(float64(b.frames))
	m.bytes.Add(float64(b.size()))
	for i := range b.earlier {
		_, err := w.Write(b.earlier[i].Bytes())
		if b.earlier[i].Release(); err != nil {
			return err
		}
	}
	_, err := w.Write(b.last.Bytes())
	return err
}
