package clients_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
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

// Each page has one turn, and the second comes from another host. After a recovery, that one has taken the first turn too.
func testRecoveredHistory(t *testing.T, tell teller) {
	for recovered, want := range map[bool]string{false: "history 1 2\n", true: "history expired\n"} {
		var begun atomic.Bool
		node := serve(t, func(w http.ResponseWriter, r *http.Request) {
			position, token := r.URL.Query().Get("from"), 9
			if position == "3" {
				fmt.Fprint(w, `{"turns": []}`)
				return
			} else if position == "2" {
				begun.Store(true)
			} else if !recovered || !begun.Load() {
				token = 5
			}
			fmt.Fprintf(w, `{"turns": [{"position": %s, "token": %d, "node": "n1", "time_ms": 0, "message": "m", "body": {}, "outcome": "applied"}]}`, position, token)
		})
		if got := tell(t, node, "box", "history=1"); got != want {
			t.Errorf("recovered %v: it was told\n%s", recovered, got)
		}
	}
}
