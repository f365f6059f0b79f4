package clients_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A recovery loses the only turn after the first page. The node can tell only if the client names that turn.
func testHistoryOfLostTurns(t *testing.T, tell teller) {
	const token = "9007199254740993" // which no float holds
	node := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get(api.HeaderLastToken) == token:
			http.Error(w, `{"status": 410, "code": "expired", "detail": ""}`, http.StatusGone)
		case r.URL.Query().Get("from") == "1":
			fmt.Fprintf(w, `{"turns": [{"position": 1, "token": %s, "node": "n1", "time_ms": 0, "message": "m", "body": {}, "outcome": "applied"}]}`, token)
		default:
			fmt.Fprint(w, `{"turns": []}`)
		}
	})
	if got := tell(t, node, "box", "history=1"); got != "history expired\n" {
		t.Errorf("it was told\n%s", got)
	}
}
