package memnet

import (
	"io"
	"math/bits"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// The retransmission figures are Linux's.
const (
	window        = 256 << 10 // bytes written and not yet read, at most
	minRetransmit = 200 * time.Millisecond
	maxRetransmit = 2 * time.Minute
	maxRetries    = 15
)

// conn is one end of a stream.
type conn struct {
	process   *process
	id        int
	addr      netip.AddrPort
	peer      *conn
	out, back *link
	changed   sync.Cond

	flight  []segment   // sent, and not yet arrived
	timer   *time.Timer // for flight[0]
	retries int         // of flight[0]
	unread  int         // bytes sent that the peer has not read

	arrived       [][]byte // and not wholly read
	consumed      int      // of arrived[0]
	eof           bool     // the peer closed its end
	err           error    // this end was closed or broken
	reads, writes deadline
}

type segment struct {
	due        time.Time
	data       []byte
	fin, reset bool
}

func newConn(p *process, addr netip.AddrPort, far *host) *conn {
	p.opened++
	c := &conn{
		process: p, id: p.opened, addr: addr,
		out: p.net.link(p.ip, far.ip), back: p.net.link(far.ip, p.ip),
		changed: sync.Cond{L: &p.net.mu},
	}
	p.conns[c.id] = c
	return c
}

func (c *conn) Read(b []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		switch {
		case c.err == net.ErrClosed:
			return 0, c.opError("read", c.err)
		case c.reads.passed():
			return 0, c.opError("read", os.ErrDeadlineExceeded)
		case c.process.frozen:
		case len(c.arrived) > 0:
			n := c.consume(b)
			if c.peer.unread >= window {
				c.peer.changed.Broadcast()
			}
			c.peer.unread -= n
			return n, nil
		case c.eof:
			return 0, io.EOF
		case c.err != nil:
			return 0, c.opError("read", c.err)
		}
		c.changed.Wait()
	}
}

func (c *conn) Write(b []byte) (written int, err error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for written < len(b) {
		switch {
		case c.err != nil:
			return written, c.opError("write", c.err)
		case c.writes.passed():
			return written, c.opError("write", os.ErrDeadlineExceeded)
		case c.unread >= window:
			c.changed.Wait()
		default:
			n := min(len(b)-written, window-c.unread)
			c.send(segment{data: keep(b[written : written+n])})
			c.unread += n
			written += n
		}
	}
	return written, nil
}

func (c *conn) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if c.err == nil {
		// Like TCP, tell the peer if what it sent was never read.
		c.send(segment{fin: len(c.arrived) == 0, reset: len(c.arrived) > 0})
	}
	c.end(net.ErrClosed)
	return nil
}

// abort drops what is in flight and, if the host has power, tells the peer.
func (c *conn) abort(err error) {
	c.flight, c.retries = nil, 0
	c.end(err)
	if !c.process.off {
		c.send(segment{reset: true})
	}
}

func (c *conn) end(err error) {
	if c.err != net.ErrClosed {
		c.err = err
	}
	delete(c.process.conns, c.id)
	c.reads.set(time.Time{}, nil)
	c.writes.set(time.Time{}, nil)
	c.changed.Broadcast()
}

func (c *conn) send(s segment) {
	s.due = time.Now().Add(c.out.delay())
	c.flight = append(c.flight, s)
	if len(c.flight) == 1 {
		c.schedule()
	}
}

func (c *conn) schedule() {
	if len(c.flight) == 0 {
		return
	}
	if wait := time.Until(c.flight[0].due); c.timer == nil {
		c.timer = time.AfterFunc(wait, c.transmit)
	} else {
		c.timer.Reset(wait)
	}
}

// transmit delivers the segments that are due, in order.
func (c *conn) transmit() {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if c.process.frozen && c.err == nil {
		return // thaw schedules it again
	}
	for now := time.Now(); len(c.flight) > 0 && !c.flight[0].due.After(now); {
		if c.peer.process.off || c.back.cut || c.out.loses() {
			c.backOff(now)
			break
		}
		s := c.flight[0]
		c.flight, c.retries = slices.Delete(c.flight, 0, 1), 0
		c.peer.receive(s)
	}
	c.schedule()
}

func (c *conn) backOff(now time.Time) {
	if c.retries == maxRetries {
		c.flight = nil
		c.end(syscall.ETIMEDOUT)
		return
	}
	c.flight[0].due = now.Add(min(minRetransmit<<c.retries, maxRetransmit))
	c.retries++
}

func (c *conn) receive(s segment) {
	switch {
	case s.reset:
		c.flight = nil
		c.end(errReset)
	case s.fin:
		c.eof = true
	case c.err != nil:
		c.send(segment{reset: true})
	case len(s.data) > 0:
		c.arrived = append(c.arrived, s.data)
	}
	c.changed.Broadcast()
}

// consume fills b with as much as has arrived.
func (c *conn) consume(b []byte) (n int) {
	whole := 0
	for _, data := range c.arrived {
		copied := copy(b[n:], data[c.consumed:])
		if n, c.consumed = n+copied, c.consumed+copied; c.consumed < len(data) {
			break
		}
		spares[power(len(data))].Put(new(data))
		whole, c.consumed = whole+1, 0
	}
	c.arrived = slices.Delete(c.arrived, 0, whole)
	return n
}

// spares holds the buffers of segments that have been read, by size, since the simulator collects no garbage.
var spares [bits.UintSize]sync.Pool

func power(size int) int { return bits.Len(uint(size - 1)) }

// keep copies b, which is not empty.
func keep(b []byte) []byte {
	if spare, ok := spares[power(len(b))].Get().(*[]byte); ok {
		return append((*spare)[:0], b...)
	}
	return append(make([]byte, 0, 1<<power(len(b))), b...)
}

func (c *conn) opError(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.addr) }
func (c *conn) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

func (c *conn) SetDeadline(t time.Time) error      { return c.setDeadlines(t, &c.reads, &c.writes) }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.setDeadlines(t, &c.reads) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.setDeadlines(t, &c.writes) }

func (c *conn) setDeadlines(t time.Time, deadlines ...*deadline) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if c.err == net.ErrClosed {
		return c.opError("set", c.err)
	}
	for _, d := range deadlines {
		d.set(t, &c.changed)
	}
	return nil
}
