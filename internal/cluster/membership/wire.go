package membership

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	maxPacket   = 16 << 10 // a beat for 14,000 seats
	maxStreams  = 32       // accepted and still open; with many more, all would time out together
	dialTimeout = time.Second
	errorPause  = 50 * time.Millisecond // so that a socket that keeps failing does not spin

	// A newcomer cannot tell a slow network from a dead seed. So after some dials
	// that ran out of time, or one that was slow, the next is given longer.
	longDial      = 3 * time.Second
	longDialAfter = 3
)

// wire is memberlist's transport, on an [env.Network].
type wire struct {
	network   env.Network
	advertise netip.AddrPort
	udp       net.PacketConn
	tcp       net.Listener
	metrics   *metrics
	log       *logger

	packets chan *memberlist.Packet
	streams chan net.Conn
	slots   chan struct{} // one token for each accepted stream

	timeOuts atomic.Int32 // of dials, since the last that was long or succeeded

	ctx     context.Context // ends at Shutdown
	cancel  context.CancelFunc
	readers sync.WaitGroup
}

func listen(network env.Network, addr string, advertise netip.AddrPort, metrics *metrics, log *logger) (*wire, error) {
	tcp, err := network.Listen(addr)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for gossip: %w", err)
	}
	udp, err := network.ListenPacket(addr)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot listen for gossip: %w", err), tcp.Close())
	}
	w := &wire{
		network: network, advertise: advertise, udp: udp, tcp: tcp, metrics: metrics, log: log,
		packets: make(chan *memberlist.Packet),
		streams: make(chan net.Conn),
		slots:   make(chan struct{}, maxStreams),
	}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	return w, nil
}

func (w *wire) start() {
	w.readers.Go(w.readPackets)
	w.readers.Go(w.acceptStreams)
}

func (w *wire) readPackets() {
	buf := make([]byte, maxPacket)
	for w.ctx.Err() == nil {
		n, from, err := w.udp.ReadFrom(buf)
		if err != nil {
			wake.After(w.ctx, errorPause)
			continue
		}
		w.metrics.received.Add(float64(n))
		if theirs, other := otherWireVersion(buf[:n]); other {
			w.log.otherBuild(from, theirs)
			continue
		}
		select {
		case w.packets <- &memberlist.Packet{Buf: bytes.Clone(buf[:n]), From: from, Timestamp: time.Now()}:
		case <-w.ctx.Done():
		}
	}
}

func (w *wire) acceptStreams() {
	for w.ctx.Err() == nil {
		conn, err := w.tcp.Accept()
		if err != nil {
			wake.After(w.ctx, errorPause)
			continue
		}
		select {
		case w.slots <- struct{}{}:
		default:
			_ = conn.Close() // a real peer tries again
			continue
		}
		select {
		case w.streams <- w.newStream(&vetted{Conn: conn, log: w.log}, func() { <-w.slots }):
		case <-w.ctx.Done():
		}
	}
}

func (w *wire) PacketCh() <-chan *memberlist.Packet { return w.packets }
func (w *wire) StreamCh() <-chan net.Conn           { return w.streams }

func (w *wire) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return w.advertise.Addr().AsSlice(), int(w.advertise.Port()), nil
}

// WriteTo treats a packet that cannot be sent as lost. To memberlist, some
// errors would mean that the probe never happened, and its target not be suspected.
func (w *wire) WriteTo(packet []byte, addr string) (time.Time, error) {
	if w.ctx.Err() != nil {
		return time.Time{}, net.ErrClosed
	}
	if to, err := netip.ParseAddrPort(addr); err == nil {
		n, _ := w.udp.WriteTo(withChecksum(packet), net.UDPAddrFromAddrPort(to))
		w.metrics.sent.Add(float64(max(n, 0)))
	}
	return time.Now(), nil
}

func (w *wire) DialTimeout(addr string, timeout time.Duration) (net.Conn, error) {
	limit := dialTimeout
	if w.timeOuts.Load() >= longDialAfter {
		w.timeOuts.Store(0)
		limit = longDial
	}
	ctx, cancel := context.WithTimeout(w.ctx, min(timeout, limit))
	defer cancel()
	began := time.Now()
	conn, err := w.network.Dial(ctx, addr)
	if err != nil {
		if ctx.Err() != nil {
			w.timeOuts.Add(1)
		}
		return nil, err
	}
	if w.timeOuts.Store(0); time.Since(began) >= dialTimeout {
		w.timeOuts.Store(longDialAfter)
	}
	return w.newStream(conn, func() {}), nil
}

func (w *wire) Shutdown() error {
	w.cancel()
	err := errors.Join(w.udp.Close(), w.tcp.Close())
	w.readers.Wait()
	return err
}

// stream is a connection that counts its bytes and does not outlive the wire.
type stream struct {
	net.Conn
	metrics *metrics
	release func()
}

func (w *wire) newStream(conn net.Conn, closed func()) *stream {
	unwatch := context.AfterFunc(w.ctx, func() { _ = conn.Close() })
	return &stream{conn, w.metrics, sync.OnceFunc(func() {
		unwatch()
		closed()
	})}
}

func (s *stream) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	s.metrics.received.Add(float64(n))
	return n, err
}

func (s *stream) Write(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	s.metrics.sent.Add(float64(n))
	return n, err
}

func (s *stream) Close() error {
	s.release()
	return s.Conn.Close()
}
