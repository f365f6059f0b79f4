package transport

import (
	"context"
	"net"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Stream opens a connection of its own to the peer's handler for that kind.
// The context covers only the opening. No watchdog guards a stream, because only
// its users know how long a silence is too long: both ends must set deadlines.
func (t *Transport) Stream(ctx context.Context, to ident.Node, k Kind) (net.Conn, error) {
	p := t.peer(to)
	return t.streamBy(ctx, p, p.path.Load(), k)
}

// DirectStream is [Transport.Stream] by the direct path alone, for whoever wants to try that.
func (t *Transport) DirectStream(ctx context.Context, to ident.Node, k Kind) (net.Conn, error) {
	return t.streamBy(ctx, t.peer(to), nil, k)
}

func (t *Transport) streamBy(ctx context.Context, p *peer, by *path, k Kind) (net.Conn, error) {
	if t.ctx.Err() != nil {
		return nil, notSent(errClosed)
	}
	c, err := t.connect(ctx, p, by, forStream, k)
	if err != nil {
		return nil, notSent(err)
	}
	return t.newStream(c, k), nil
}

// stream puts the bytes in frames for the sake of their checksum. TCP's own is
// 16 bits, too few for gigabytes that will be written to a disk.
type stream struct {
	*conn
	frames frameReader
	unread []byte

	t *Transport
	// history is this node's as the stream was opened, which is what its bytes are of.
	history ident.History
}

func (t *Transport) newStream(c *conn, k Kind) *stream {
	return &stream{conn: c, frames: frameReader{from: c}, t: t, history: t.historyFor(k)}
}

func (s *stream) Read(b []byte) (int, error) {
	for len(s.unread) == 0 {
		f, err := s.frames.nextInPlace()
		if err != nil {
			return 0, err
		}
		if f.typ != frameStream {
			return 0, f.unexpected()
		}
		if s.t.estranged(f) {
			return 0, errOtherHistory
		}
		s.unread = f.payload
	}
	n := copy(b, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		s.frames.giveBack() // few streams are read to their end
	}
	return n, nil
}

func (s *stream) Write(b []byte) (written int, err error) {
	for chunk := range slices.Chunk(b, borrowedBuffer-headerSize) {
		var out batch
		out.add(frame{typ: frameStream, history: s.history, payload: chunk})
		if err := out.flush(s.conn, s.metrics); err != nil {
			return written, err
		}
		written += len(chunk)
	}
	return written, nil
}
