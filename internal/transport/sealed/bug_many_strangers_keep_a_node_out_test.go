//go:build openbugs

package sealed

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// speaker is a connection from some address, which is not known to be silent.
type speaker struct {
	net.Conn
	ip net.IP
}

func (s *speaker) RemoteAddr() net.Addr { return &net.TCPAddr{IP: s.ip} }
func (s *speaker) Close() error         { return nil }

// Strangers who send a few bytes, each from another address, look like honest peers and get the whole grace.
func TestBugManyStrangersKeepANodeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lobby, began := newPeerLobby(env.MaxLobby), time.Now()
		for i := range 3000 {
			lobby.Enter(&speaker{ip: net.IPv4(10, 0, 9, byte(i))})
		}
		if lobby.Enter(&speaker{ip: net.IPv4(10, 0, 0, 1)}); time.Since(began) > 1200*time.Millisecond {
			t.Errorf("the peer waited for longer than it dials: %v", time.Since(began))
		}
	})
}
