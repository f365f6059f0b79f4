package env

import (
	"context"
	"net"
)

// sockets is the real network.
type sockets struct{}

func (sockets) Listen(addr string) (net.Listener, error) { return net.Listen("tcp", addr) }

func (sockets) ListenPacket(addr string) (net.PacketConn, error) {
	conn, err := net.ListenPacket("udp", addr)
	if err == nil {
		// As in memberlist's own transport, for bursts of gossip. The system may allow less.
		_ = conn.(*net.UDPConn).SetReadBuffer(2 << 20)
	}
	return conn, err
}

func (sockets) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}
