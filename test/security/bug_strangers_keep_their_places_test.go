package security_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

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
