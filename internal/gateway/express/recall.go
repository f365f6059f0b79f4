package express

import (
	"net/http"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// recallAfter so many requests, net/http has cost more than several handshakes.
const recallAfter = 500

// recallStrays ends a connection that has left the lane, and has long carried only what would suit it. Otherwise
// one late body would make all later requests dear. It does so only to our own clients, which open another.
func (l *Lane) recallStrays(server *http.Server) {
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, ok := r.Context().Value(rewoundKey{}).(*rewound); ok {
			if c.plain++; r.ContentLength < 0 || r.Header[api.HeaderEcho] == nil || !l.takes(r) {
				c.plain = 0
			} else if c.plain >= recallAfter {
				w.Header().Set("Connection", "close")
			}
		}
		handler.ServeHTTP(w, r)
	})
}
