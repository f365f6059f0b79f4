package security_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// Strangers make room for a new client, although other clients have so many connections that the lobby never fills.
func TestBugStrangersKeepTheirPlaces(t *testing.T) {
	run(t, true, func(w *world) {
		check := func(conn net.Conn, token string) bool {
			fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", token)
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err == nil {
				_, err = io.Copy(io.Discard, response.Body)
			}
			return err == nil
		}
		for range 5 * 64 { // as five Go clients have
			if !check(w.dialTLS(w.nodes[0].ip+apiPort), w.admin.Token) {
				w.Fatal("a client was turned away")
			}
		}
		strangers := 0
		for range env.MaxLobby {
			if check(w.dialTLS(w.nodes[0].ip+apiPort), "none") { // which keeps it open for two minutes, and can be repeated
				strangers++
			}
		}
		time.Sleep(time.Minute)

		if status, answer := w.request(w.admin, "GET "+w.nodes[0].url+"/v1/actors/shipment/box", ""); status != 200 {
			w.Errorf("a minute after %d strangers had connected, an admin got %d: %s", strangers, status, answer)
		}
	})
}
