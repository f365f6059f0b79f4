// Package sealed keeps strangers off a node's ports.
//
// [Network] wraps the network that gossip and the transport use. Every stream
// becomes mutual TLS, and every packet is encrypted and authenticated. Whatever
// comes out of it was sent by a holder of the cluster's key, so no decoder above
// it ever sees a stranger's bytes, and none needs to know about keys.
//
// A [Lobby] bounds what strangers can hold on a port before they are found out.
package sealed

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

// warnEvery keeps whoever can reach a port from filling the disk with log lines.
const warnEvery = 30 * time.Second

// Network returns e's network, sealed with the ring's keys.
func Network(e env.Env, ring *keys.Ring) env.Network {
	return NodeNetwork(e, ring, nil)
}

// NodeNetwork is [Network] for a node, which knows the addresses of its roster. No stranger displaces their callers.
func NodeNetwork(e env.Env, ring *keys.Ring, inRoster func(netip.Addr) bool) env.Network {
	return &network{env: e, ring: ring, inRoster: inRoster, warnings: rate.Sometimes{Interval: warnEvery}}
}

type network struct {
	env      env.Env
	ring     *keys.Ring
	inRoster func(netip.Addr) bool
	warnings rate.Sometimes
}

func (n *network) turnedAway(from net.Addr, why error) {
	n.warnings.Do(func() {
		n.env.Log.Warn("turned away traffic without this cluster's key; if it is from a node, compare their --keys", "from", from, "err", why)
	})
}

// Dial leaves the handshake to the first read or write, so that it falls under
// the caller's deadline for an answer, and not under that for connecting.
func (n *network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	raw, err := n.env.Net.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return &conn{Conn: tls.Client(&answering{Conn: raw, ring: n.ring}, n.ring.PeerConfig()), ring: n.ring}, nil
}

var errRetired = errors.New("the key that this connection was opened with has been rotated out")

// conn is a connection to another node.
type conn struct {
	*tls.Conn
	ring *keys.Ring
	peer tls.ConnectionState // the reader's own; set after the handshake
}

// Read ends a connection whose key is no longer in force. Otherwise whoever had
// stolen that key could outlast its rotation by staying connected.
func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n == 0 {
		return 0, err
	}
	if !c.peer.HandshakeComplete {
		c.peer = c.ConnectionState()
	}
	if chain := c.peer.VerifiedChains[0]; !c.ring.Trusts(chain[len(chain)-1]) {
		return 0, errRetired
	}
	return n, err
}

// Close skips TLS's close_notify, which waits up to five seconds for a peer that
// does not read. The protocols above know where their messages end.
func (c *conn) Close() error { return c.NetConn().Close() }

// SetLinger is that of [net.TCPConn].
func (c *conn) SetLinger(seconds int) error { return setLinger(c.NetConn(), seconds) }
