package sealed

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// caller is a connection that keeps its socket, so that many guests can share one.
type caller struct {
	net.Conn
	ip     string
	closed bool
}

func (c *caller) NetConn() net.Conn    { return c.Conn }
func (c *caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.ip)} }
func (c *caller) Close() error {
	c.closed = true
	return nil
}

// accepted returns a server's end of a connection that has carried these bytes.
func accepted(t *testing.T, said string) net.Conn {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close(); conn.Close() })
	if said != "" {
		_, _ = client.Write([]byte(said))
		_, _ = conn.Read(make([]byte, 1))
	}
	return conn
}

func inRoster(ip netip.Addr) bool { return ip == netip.MustParseAddr("10.0.0.1") }

// A peer gives up if it waits in the kernel behind 3,000 strangers. Once it is in, more of them must not push it out.
func TestStrangersKeepNoPeerWaitingUntilItGivesUp(t *testing.T) {
	silent, spoken := accepted(t, ""), accepted(t, "x")
	for name, stranger := range map[string]func(int) *caller{
		"silent, at the peer's own address": func(int) *caller { return &caller{Conn: silent, ip: "10.0.0.1"} },
		"speaking, at another":              func(int) *caller { return &caller{Conn: spoken, ip: "10.0.0.9"} },
		"speaking, at many":                 func(i int) *caller { return &caller{Conn: spoken, ip: fmt.Sprint("10.0.9.", i%256)} },
	} {
		synctest.Test(t, func(t *testing.T) {
			lobby, began := newPeerLobby(env.MaxLobby, inRoster), time.Now()
			var crowd []*caller
			flood := func() {
				for i := range 3000 {
					crowd = append(crowd, stranger(i))
					lobby.enter(crowd[len(crowd)-1])
				}
			}
			peer := &caller{Conn: spoken, ip: "10.0.0.1"}
			flood()
			lobby.enter(peer)
			flood()
			if waited := time.Since(began); waited > 0 || peer.closed {
				t.Errorf("%s: the port waited for %v, and the peer was closed: %v", name, waited, peer.closed)
			}
			open := slices.DeleteFunc(crowd, func(c *caller) bool { return c.closed })
			if len(open) != env.MaxLobby-1 {
				t.Errorf("%s: %d strangers are open", name, len(open))
			}
		})
	}
}

func TestACrowdAtAMembersAddressLeavesRoomForANewNode(t *testing.T) {
	spoken, lobby := accepted(t, "x"), newPeerLobby(env.MaxLobby, inRoster)
	joiner := &caller{Conn: spoken, ip: "10.0.0.2"}
	lobby.enter(joiner)
	for range 3000 {
		lobby.enter(&caller{Conn: spoken, ip: "10.0.0.1"})
	}
	if joiner.closed {
		t.Error("the new node was closed")
	}
}

func TestAFloodFromFewNetworksPushesOutOnlyItself(t *testing.T) {
	spoken := accepted(t, "x")
	for name, c := range map[string]struct {
		node  string
		flood func(int) string
	}{
		"a new node, and one address":         {"10.0.0.2", func(int) string { return "10.0.0.9" }},
		"a new node, and a hundred":           {"10.0.0.2", func(i int) string { return fmt.Sprint("10.0.9.", i%100) }},
		"a new node, and one network of IPv6": {"fd00:1::2", func(i int) string { return fmt.Sprintf("fd00:9::%x", i) }},
	} {
		lobby, node := newPeerLobby(env.MaxLobby, inRoster), &caller{Conn: spoken, ip: c.node}
		lobby.enter(node)
		for i := range 3000 {
			lobby.enter(&caller{Conn: spoken, ip: c.flood(i)})
		}
		if node.closed {
			t.Errorf("%s: the node was closed", name)
		}
	}
}
