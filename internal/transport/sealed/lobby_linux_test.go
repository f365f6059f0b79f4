package sealed

import (
	"net"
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

// A peer waits in the kernel behind 3,000 strangers, and gives up after 1.2 s. Once it is in, more of them must not push it out.
func TestStrangersKeepNoPeerWaitingUntilItGivesUp(t *testing.T) {
	silent, spoken := accepted(t, ""), accepted(t, "x")
	for name, stranger := range map[string]caller{
		"silent, at the peer's own address": {Conn: silent, ip: "10.0.0.1"},
		"speaking, at another":              {Conn: spoken, ip: "10.0.0.9"},
	} {
		synctest.Test(t, func(t *testing.T) {
			lobby, began := newPeerLobby(env.MaxLobby), time.Now()
			for range 3000 {
				lobby.Enter(new(stranger))
			}
			peer := &caller{Conn: spoken, ip: "10.0.0.1"}
			if lobby.Enter(peer); time.Since(began) > 600*time.Millisecond {
				t.Errorf("%s: the peer waited for %v", name, time.Since(began))
			}
			for entered := time.Now(); time.Since(entered) < 200*time.Millisecond; {
				lobby.Enter(new(stranger))
			}
			if peer.closed {
				t.Errorf("%s: the peer was closed before it could answer", name)
			}
		})
	}
}
