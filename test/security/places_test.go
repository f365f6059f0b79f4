package security_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

func TestStrangersGetASixteenthOfThePlacesWhenClientsHaveTheRest(t *testing.T) {
	const places = 1280 // with the least memory
	run(t, true, func(w *world) {
		addr, seated := w.nodes[0].ip+apiPort, 0
		for ; seated <= places; seated++ {
			conn := w.dialTLS(addr)
			fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", w.admin.Token)
			if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
				break
			}
		}
		var strangers atomic.Int32
		for range places / 8 {
			conn, err := w.net.Host(strangerIP).Dial(w.ctx, addr)
			w.must(err)
			strangers.Add(1)
			w.running.Go(func() {
				_, _ = io.Copy(io.Discard, conn)
				strangers.Add(-1)
				conn.Close()
			})
		}
		if time.Sleep(3 * time.Second); seated != places-places/16 || strangers.Load() != places/16 {
			w.Errorf("clients have %d places, and strangers %d", seated, strangers.Load())
		}
	})
}

// Strangers make room for a new client, although other clients have so many connections that the lobby never fills.
func TestBugStrangersKeepTheirPlaces(t *testing.T) {
	run(t, true, func(w *world) {
		for range 5 * 64 { // as five Go clients have
			if !answers(w.dialTLS(w.nodes[0].ip+apiPort), "Bearer "+w.admin.Token) {
				w.Fatal("a client was turned away")
			}
		}
		strangers := 0
		for range env.MaxLobby {
			if answers(w.dialTLS(w.nodes[0].ip+apiPort), "Bearer none") { // which keeps it open for two minutes, and can be repeated
				strangers++
			}
		}
		time.Sleep(time.Minute)

		if status, answer := w.request(w.admin, "GET "+w.nodes[0].url+"/v1/actors/shipment/box", ""); status != 200 {
			w.Errorf("a minute after %d strangers had connected, an admin got %d: %s", strangers, status, answer)
		}
	})
}
