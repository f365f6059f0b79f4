package rig

import (
	"context"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// Narrow has each of the node's connections take in only so many bytes a second, unless that is zero.
func (n *Node) Narrow(bytesPerSecond int64) { n.bytesPerSecond.Store(bytesPerSecond) }

type narrowNet struct {
	env.Network
	node *Node
}

func (n narrowNet) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return n.narrow(n.Network.Dial(ctx, addr))
}

func (n narrowNet) Listen(addr string) (net.Listener, error) {
	l, err := n.Network.Listen(addr)
	return narrowListener{l, n}, err
}

func (n narrowNet) narrow(c net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return narrowConn{c, n.node}, nil
}

type narrowListener struct {
	net.Listener
	net narrowNet
}

func (l narrowListener) Accept() (net.Conn, error) { return l.net.narrow(l.Listener.Accept()) }

type narrowConn struct {
	net.Conn
	node *Node
}

func (c narrowConn) Read(b []byte) (int, error) {
	rate := c.node.bytesPerSecond.Load()
	if rate == 0 {
		return c.Conn.Read(b)
	}
	n, err := c.Conn.Read(b[:min(len(b), 8<<10)])
	time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
	return n, err
}

// SetLinger passes on the transport's wish to drop what is not sent.
func (c narrowConn) SetLinger(seconds int) error {
	if tcp, ok := c.Conn.(interface{ SetLinger(int) error }); ok {
		return tcp.SetLinger(seconds)
	}
	return nil
}
