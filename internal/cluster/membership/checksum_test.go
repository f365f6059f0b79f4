package membership

import (
	"bytes"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// noisyNetwork sends, before each packet that has its mark, a copy for each bit with that bit flipped.
type noisyNetwork struct {
	env.Network
	mark []byte
}

type noisySocket struct {
	net.PacketConn
	mark []byte
}

func (n noisyNetwork) ListenPacket(addr string) (net.PacketConn, error) {
	socket, err := n.Network.ListenPacket(addr)
	return noisySocket{socket, n.mark}, err
}

func (s noisySocket) WriteTo(packet []byte, to net.Addr) (int, error) {
	if bytes.Contains(packet, s.mark) {
		for bit := range 8 * len(packet) {
			damaged := bytes.Clone(packet)
			damaged[bit/8] ^= 1 << (bit % 8)
			_, _ = s.PacketConn.WriteTo(damaged, to)
			time.Sleep(time.Millisecond) // so that no queue overflows
		}
	}
	return s.PacketConn.WriteTo(packet, to)
}

func TestADamagedBeatIsDropped(t *testing.T) {
	note := []byte("a note that travels on a beat")
	var arrived atomic.Int32
	settled(t, 3, func(c *cluster) {
		c.nodes[0].Note(c.nodes[1].id, note)
		time.Sleep(time.Second)
		if n := arrived.Load(); n != 1 {
			c.t.Errorf("%d copies of the beat were taken, and only one was sound", n)
		}
	}, func(cfg *Config) {
		cfg.Env.Net = noisyNetwork{cfg.Env.Net, note}
		cfg.Noted = func(ident.Node, []byte) []byte {
			arrived.Add(1)
			return nil
		}
	})
}
