package express

import (
	"io"
	"net"
)

// longBody is one that is too long to be read before its handler has agreed to it. So the handler reads it from
// the connection, within the deadlines that it sets, as it would under net/http. It never reads past its length.
type longBody struct {
	conn    net.Conn
	arrived []byte // with the head
	missing int    // beyond that
}

func (b *longBody) Read(p []byte) (n int, err error) {
	switch {
	case len(b.arrived) > 0:
		n = copy(p, b.arrived)
		b.arrived = b.arrived[n:]
	case b.missing > 0:
		n, err = b.conn.Read(p[:min(len(p), b.missing)])
		b.missing -= n
	}
	switch {
	case len(b.arrived) == 0 && b.missing == 0:
		return n, io.EOF
	case err == io.EOF:
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}

func (*longBody) Close() error { return nil }
