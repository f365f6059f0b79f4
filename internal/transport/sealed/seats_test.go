package sealed

import (
	"container/list"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestNewcomerTakesTheSeatOfItsTokensIdleConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &seats{lobby: NewLobby(1, tlsGrace), places: 4, lobbySize: 1, good: func(string) bool { return true }, holders: map[string]*list.List{}}
		arrive := func() (*visit, bool) {
			conn, _ := net.Pipe()
			v := &visit{Conn: conn, seats: s}
			v.begin()
			return v, s.take(v, "token")
		}
		busy, _ := arrive()
		recent, _ := arrive()
		idle, _ := arrive()
		idle.end()
		if _, seated := arrive(); seated {
			t.Error("a connection that is in use has lost its seat")
		}
		time.Sleep(idleAfter)
		recent.end()
		if _, seated := arrive(); !seated || !idle.gone || recent.gone || busy.gone {
			t.Errorf("seated: %t; closed: idle %t, recent %t, busy %t", seated, idle.gone, recent.gone, busy.gone)
		}
	})
}
