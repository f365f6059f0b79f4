package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/codec"
	"github.com/keelhaul/keelhaul/internal/limits"
	"golang.org/x/time/rate"
)

const (
	maxCopies     = 4 // snapshots that a node sends at once, and receives at once
	chunkBytes    = limits.ChunkFull
	streamTimeout = 10 * time.Second // for each frame
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// throttle keeps copying from crowding out the work that clients wait for. It
// is the node's, not a shard's: a dead node brings many copies at once.
type throttle struct {
	slots
	bytes *rate.Limiter
}

// stream carries the messages of one snapshot, each framed by length and CRC.
type stream struct {
	ctx  context.Context
	conn net.Conn
	pace *rate.Limiter
}

func (s *Store) newStream(conn net.Conn, t throttle) (st *stream, closeStream func()) {
	stop := context.AfterFunc(s.ctx, func() { conn.Close() })
	return &stream{s.ctx, conn, t.bytes}, func() {
		stop()
		conn.Close()
	}
}

// admit waits until n more bytes may pass.
func (st *stream) admit(n int) error {
	for ; n > 0; n -= chunkBytes {
		if err := st.pace.WaitN(st.ctx, min(n, chunkBytes)); err != nil {
			return err
		}
	}
	return st.conn.SetDeadline(time.Now().Add(streamTimeout))
}

func (st *stream) write(m codec.Message) error {
	data := codec.Encode(m)
	if err := st.admit(len(data)); err != nil {
		return err
	}
	head := binary.BigEndian.AppendUint32(nil, uint32(len(data)))
	head = binary.BigEndian.AppendUint32(head, crc32.Checksum(data, castagnoli))
	_, err := st.conn.Write(append(head, data...))
	return err
}

func (st *stream) read(m codec.Message) error {
	var head [8]byte
	if err := st.admit(0); err != nil {
		return err
	}
	if _, err := io.ReadFull(st.conn, head[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(head[:])
	if size > limits.Frame {
		return errors.New("snapshot frame too large")
	}
	if err := st.admit(int(size)); err != nil {
		return err
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(st.conn, data); err != nil {
		return err
	}
	if crc32.Checksum(data, castagnoli) != binary.BigEndian.Uint32(head[4:]) {
		return errors.New("snapshot frame damaged on its way")
	}
	return m.UnmarshalVT(data)
}
