package sealed

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

// A TLS handshake holds some 33 KiB for as long as its caller likes to stall. So only a few
// are begun on trust. Any further caller is first sent a challenge, which only a node can answer:
//
//	caller:   TLS's first record, which the listener throws away
//	listener: challengeMark, and random bytes
//	caller:   the proof for those, and that record again
//
// Until then a stranger costs only its connection. A proof is good for one connection, so one that
// was overheard is of no use. It admits nobody: TLS still follows, in full.
const (
	trustedHandshakes = 16
	// A full lobby's connections each get a turn five times a second.
	maxExaminers = 128
	examinerWait = 25 * time.Millisecond

	challengeMark   = 'K' // no TLS record begins so
	recordHeader    = 5
	handshakeRecord = 22
)

var (
	errNotTLS  = errors.New("it does not begin with a TLS handshake")
	errNoProof = errors.New("it could not answer a challenge")
)

// challenge is the mark and the random bytes.
type challenge [17]byte

// challenged is a connection that owes a proof.
type challenged struct {
	net.Conn
	asked  challenge
	since  time.Time
	read   int
	header [recordHeader]byte
	proof  [keys.Overhead]byte
}

// ask sends a challenge. So few bytes always fit a new connection, so it does not wait.
func ask(raw net.Conn) *challenged {
	c := &challenged{Conn: raw, asked: challenge{challengeMark}, since: time.Now()}
	rand.Read(c.asked[1:])
	_, _ = raw.Write(c.asked[:]) // the read will fail too
	return c
}

// listen returns nil once the proof has come. After a time-out it can go on where it left off.
func (c *challenged) listen(scratch []byte) error {
	for {
		var into []byte
		switch proofAt := recordHeader + int(binary.BigEndian.Uint16(c.header[3:])); {
		case c.read < recordHeader:
			into = c.header[c.read:]
		case c.header[0] != handshakeRecord:
			return errNotTLS
		case c.read < proofAt:
			into = scratch[:min(len(scratch), proofAt-c.read)]
		case c.read < proofAt+len(c.proof):
			into = c.proof[c.read-proofAt:]
		default:
			return nil
		}
		n, err := c.Read(into)
		if c.read += n; err != nil {
			return err
		}
	}
}

// examiners are the goroutines that wait for proofs. Even one for each stranger would take
// more memory than a small node has to spare, so in a crowd they go round.
type examiners struct {
	mu      sync.Mutex
	queue   []*challenged
	running int
}

// add reports whether the caller must start another examiner.
func (e *examiners) add(c *challenged) (start bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.queue = append(e.queue, c)
	if start = e.running < maxExaminers; start {
		e.running++
	}
	return start
}

// next takes back an examiner's last connection, unless that is nil. If it returns nil, the examiner must end.
func (e *examiners) next(unfinished *challenged) (c *challenged) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if unfinished != nil {
		e.queue = append(e.queue, unfinished)
	}
	if len(e.queue) == 0 {
		e.queue, e.running = nil, e.running-1
		return nil
	}
	c, e.queue[0] = e.queue[0], nil
	e.queue = e.queue[1:]
	return c
}

// examine is one of the examiners.
func (l *listener) examine() {
	scratch := make([]byte, 1<<10)
	for c := l.examiners.next(nil); c != nil; c = l.examiners.next(c) {
		err := l.ctx.Err()
		if err == nil {
			c.SetReadDeadline(time.Now().Add(examinerWait))
			err = c.listen(scratch)
		}
		if errors.Is(err, os.ErrDeadlineExceeded) && time.Since(c.since) < handshakeTimeout {
			continue
		}
		l.judge(c, err)
		c = nil
	}
}

// judge begins TLS with a connection that has given a good proof, and closes any other.
func (l *listener) judge(c *challenged, err error) {
	l.lobby.leave(c.Conn)
	if err == nil && !l.network.ring.Proves(c.proof[:], c.asked[:]) {
		err = errNoProof
	}
	if err == nil {
		c.SetReadDeadline(time.Time{})
		l.running.Go(func() { l.admit(c.Conn, func() {}) })
	} else if c.Close(); err == errNoProof || err == errNotTLS {
		l.network.turnedAway(c.RemoteAddr(), err)
	}
}

// answering is a dialled connection below TLS. Its first read and the writes before
// that are the handshake's, and so never concurrent.
type answering struct {
	net.Conn
	ring    *keys.Ring
	opening []byte // what was written before the first read
	heard   bool
}

func (c *answering) Write(p []byte) (int, error) {
	if !c.heard {
		c.opening = append(c.opening, p...)
	}
	return c.Conn.Write(p)
}

func (c *answering) Read(p []byte) (int, error) {
	if c.heard {
		return c.Conn.Read(p)
	}
	var asked challenge
	n, err := c.Conn.Read(p[:min(len(p), len(asked))])
	if n == 0 {
		return 0, err
	}
	opening := c.opening
	if c.heard, c.opening = true, nil; p[0] != challengeMark {
		return n, err
	}
	if _, err := io.ReadFull(c.Conn, asked[copy(asked[:], p[:n]):]); err != nil {
		return 0, err
	}
	if _, err := c.Conn.Write(append(c.ring.Prove(asked[:]), opening...)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// NetConn returns the connection underneath.
func (c *answering) NetConn() net.Conn { return c.Conn }

// SetLinger is that of [net.TCPConn].
func (c *answering) SetLinger(seconds int) error { return setLinger(c.Conn, seconds) }
