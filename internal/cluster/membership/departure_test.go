package membership

import (
	"bytes"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// deafTo loses the packets that arrive with that news in them.
type deafTo struct {
	env.Network
	news []byte
}

func (d deafTo) ListenPacket(addr string) (net.PacketConn, error) {
	conn, err := d.Network.ListenPacket(addr)
	return deafConn{conn, d.news}, err
}

type deafConn struct {
	net.PacketConn
	news []byte
}

func (c deafConn) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		n, from, err := c.PacketConn.ReadFrom(p)
		if err != nil || !bytes.Contains(p[:n], c.news) {
			return n, from, err
		}
	}
}

// The rumour that a node is leaving misses one member, and memberlist's verdict reaches it.
// A beat may bring the news by chance, so it is played several times.
func TestBugDepartureIsTakenForAFalseDeath(t *testing.T) {
	for range 20 {
		var farewell []byte
		settled(t, 5, func(c *cluster) {
			var leaving sync.WaitGroup
			defer leaving.Wait()
			leaving.Go(c.nodes[0].Leave)
			c.within(500*time.Millisecond, "the others drop it", c.nodes[1:].agreed)
		}, func(cfg *Config) {
			switch cfg.Listen {
			case addrOf(0):
				farewell = profile{Member: cfg.Self, starting: true, left: true}.encode()
			case addrOf(4):
				cfg.Env.Net = deafTo{cfg.Env.Net, farewell}
			}
		})
	}
}

// News of a node that only one peer can reach is late often, and not once in thousands of runs.
func TestBugLateContactDropsALiveMember(t *testing.T) {
	simulate(t, 20, func(c *cluster) {
		subject, peer := c.nodes[0], c.nodes[1]
		c.within(15*time.Second, "all see each other", c.nodes.agreed)
		c.net.Cut([]string{subject.ip}, c.nodes[2:].ips())
		c.throughout(30*time.Second, "the peer that it answers sees it", func() bool { return peer.View().Alive(subject.id) })
	}, func(cfg *Config) { cfg.Env.Net = packetsOnly{cfg.Env.Net} })
}
