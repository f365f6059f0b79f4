package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

const (
	maxSending    = 6 // snapshots at once, and so two to one node
	maxReceiving  = 4
	chunkBytes    = limits.ChunkFull
	streamTimeout = 10 * time.Second // for each chunkBytes, since one row may be many times that
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// stream carries the messages of one snapshot or replay, each framed by length and CRC.
type stream struct {
	ctx      context.Context
	breakOff context.CancelFunc // ends ctx, and so any read or write
	conn     net.Conn
	peer     ident.Node // whose share of the memory its rows take; replays have one between them
	memory   *memory

	writing  chan struct{} // held for the whole of a frame
	awaiting atomic.Bool   // a read waits for the other end
	moved    atomic.Bool   // part of a frame has come
}

func newStream(ctx context.Context, peer ident.Node, conn net.Conn, m *memory) (st *stream, closeStream func()) {
	ctx, breakOff := context.WithCancel(ctx)
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	return &stream{ctx: ctx, breakOff: breakOff, conn: conn, peer: peer, memory: m, writing: make(chan struct{}, 1)}, func() {
		stop()
		breakOff()
		conn.Close()
	}
}

// renewDeadline holds for both directions, so a write that is blocked goes on waiting while messages are read.
func (st *stream) renewDeadline() error { return st.conn.SetDeadline(time.Now().Add(streamTimeout)) }

// spareFrames are for the chunks of snapshots, which would otherwise keep the collector busy. They have room for an ordinary one.
var spareFrames = sync.Pool{New: func() any { return new([2 * chunkBytes]byte) }}

// borrowFrame returns memory of that size, which may hold anything.
func borrowFrame(size int) (frame []byte, giveBack func()) {
	if size < chunkBytes || size > 2*chunkBytes {
		return make([]byte, size), func() {}
	}
	spare := spareFrames.Get().(*[2 * chunkBytes]byte)
	return spare[:size], func() { spareFrames.Put(spare) }
}

type sizedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func (st *stream) write(m sizedMessage) error {
	data, giveBack := borrowFrame(m.SizeVT())
	defer giveBack()
	_, _ = m.MarshalToSizedBufferVT(data) // see [codec.Encode]
	st.writing <- struct{}{}
	defer func() { <-st.writing }()
	head := binary.BigEndian.AppendUint32(nil, uint32(len(data)))
	head = binary.BigEndian.AppendUint32(head, crc32.Checksum(data, castagnoli))
	for _, piece := range slices.AppendSeq([][]byte{head}, slices.Chunk(data, chunkBytes)) {
		if err := st.renewDeadline(); err != nil {
			return err
		}
		if _, err := st.conn.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func (st *stream) fill(b []byte) error {
	st.awaiting.Store(true)
	defer st.awaiting.Store(false)
	for piece := range slices.Chunk(b, chunkBytes) {
		if err := st.renewDeadline(); err != nil {
			return err
		}
		if _, err := io.ReadFull(st.conn, piece); err != nil {
			return err
		}
		st.moved.Store(true)
	}
	return nil
}

// read decodes the next message. If use is set it is then called, while the message's memory is set aside.
// A message that points into its frame is valid only until then.
func (st *stream) read(m codec.Message, use func() error) error {
	var head [8]byte
	if err := st.fill(head[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(head[:])
	if size > limits.Frame {
		return errors.New("snapshot frame too large")
	}
	if use != nil {
		release, err := st.memory.in.reserve(st.ctx, st.peer, int(size))
		if err != nil {
			return err
		}
		defer release()
	}
	data, giveBack := borrowFrame(int(size))
	defer giveBack()
	if err := st.fill(data); err != nil {
		return err
	}
	if crc32.Checksum(data, castagnoli) != binary.BigEndian.Uint32(head[4:]) {
		return errors.New("snapshot frame damaged on its way")
	}
	if err := m.UnmarshalVT(data); err != nil || use == nil {
		return err
	}
	return use()
}

// sayPending keeps a snapshot's sender waiting, and so keeping its log, while this node is what it waits for.
// A slow disk may take any time, and would take as long again over another snapshot. One that hangs ends its node.
// It also says so while bytes come, for on a narrow link those may have left the sender long ago. While it waits
// and none do, it says nothing, so a link that loses the chunks still times out.
func (st *stream) sayPending() (stop func()) {
	stopped := make(chan struct{})
	var saying sync.WaitGroup
	saying.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(streamTimeout / 10):
			}
			if st.moved.Swap(false) || !st.awaiting.Load() {
				_ = st.write(&pb.Verdict{Pending: true}) // the next read finds a broken stream
			}
		}
	})
	return func() {
		close(stopped)
		saying.Wait()
	}
}
