package sealed

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
)

// TLS gathers a handshake message of up to 256 KiB before it looks at it, in a buffer that
// doubles, and does so after the handshake too. So it is given only so many bytes until it has
// something to show for them.
const (
	// handshakeRation is for a whole handshake. A node or a browser sends 2 to 4 KiB.
	handshakeRation = 8 << 10
	// recordRation is for any plain text at all. The largest record is 18 KiB.
	recordRation = 20 << 10
	unrationed   = math.MaxInt
)

var errRation = errors.New("it sent more than any TLS handshake needs")

// rationed is a connection below TLS. Only its reader may touch left.
type rationed struct {
	net.Conn
	left int
}

func (c *rationed) Read(p []byte) (int, error) {
	switch c.left {
	case unrationed:
		return c.Conn.Read(p)
	case 0:
		return 0, errRation
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}

// NetConn returns the connection underneath.
func (c *rationed) NetConn() net.Conn { return c.Conn }

// SetLinger is that of [net.TCPConn].
func (c *rationed) SetLinger(seconds int) error { return setLinger(c.Conn, seconds) }

func setLinger(c net.Conn, seconds int) error {
	if tcp, ok := c.(interface{ SetLinger(int) error }); ok {
		return tcp.SetLinger(seconds)
	}
	return nil
}

// clientConn is TLS with a client, who is never trusted with more than a record at a time.
type clientConn struct {
	*tls.Conn
	below *rationed
}

func newClientConn(raw net.Conn, config *tls.Config) *clientConn {
	below := &rationed{raw, handshakeRation}
	return &clientConn{tls.Server(below, config), below}
}

func (c *clientConn) Read(p []byte) (int, error) {
	c.below.left = recordRation
	return c.Conn.Read(p)
}

// Write hangs up if it fails, since TLS cannot write again after that. Close would otherwise
// wait 5 s more for a client that reads nothing to make room for an alert.
func (c *clientConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if err != nil {
		_ = c.below.Close()
	}
	return n, err
}

// NetConn returns the connection underneath, which is TLS.
func (c *clientConn) NetConn() net.Conn { return c.Conn }
