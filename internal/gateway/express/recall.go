package express

import (
	"net/http"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// recallAfter so many requests, net/http has cost more than several handshakes.
const recallAfter = 500

// recallStrays ends a connection that has left the lane, and has long carried only what would suit it. Otherwise
// one backlog's large batches would make all later ones dear. It does so only to our own clients, which open another.
func (l *Lane) recallStrays(server *http.Server) {
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, ok := r.Context().Value(rewoundKey{}).(*rewound); ok {
			if c.small++; r.ContentLength < 0 || r.ContentLength > maxRequest-ownBuffer || r.Header[api.HeaderEcho] == nil || !l.takes(r) {
				c.small = 0
			} else if c.small >= recallAfter {
				w.Header().Set("Connection", "close")
			}
		}
		handler.ServeHTTP(w, r)
	})
}
