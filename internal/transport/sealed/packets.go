package sealed

import (
	"errors"
	"net"
	"slices"

	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

var errForged = errors.New("a packet is not sealed with it")

// packets seals what it sends, and drops what was not sealed. Only one goroutine
// may read. A recorded packet can be sent again; gossip takes it for a late one.
type packets struct {
	net.PacketConn
	network *network
	buffer  []byte // the reader's own
}

func (n *network) ListenPacket(addr string) (net.PacketConn, error) {
	inner, err := n.env.Net.ListenPacket(addr)
	if err != nil {
		return nil, err
	}
	return &packets{PacketConn: inner, network: n}, nil
}

func (p *packets) WriteTo(b []byte, to net.Addr) (int, error) {
	if _, err := p.PacketConn.WriteTo(p.network.ring.Seal(b), to); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (p *packets) ReadFrom(b []byte) (int, net.Addr, error) {
	room := len(b) + keys.Overhead // so that whatever unseals fits b
	p.buffer = slices.Grow(p.buffer[:0], room)[:room]
	for {
		n, from, err := p.PacketConn.ReadFrom(p.buffer)
		if err != nil {
			return 0, from, err
		}
		if packet, ok := p.network.ring.Unseal(b[:0], p.buffer[:n]); ok {
			return len(packet), from, nil
		}
		p.network.turnedAway(from, errForged)
	}
}
