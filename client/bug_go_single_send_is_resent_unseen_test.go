package client_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/standin"
)

// A proxy allows no batches. The first single send fails, which ends all doubt. The second is lost with its kept
// connection, and may be applied. Every later one is refused, which says nothing of that.
func TestBugGoSingleSendIsResentUnseen(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		singles := 0
		w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodGet || r.URL.Path == "/v1/batch" {
				rw.WriteHeader(http.StatusForbidden)
				return true
			}
			switch singles++; singles {
			case 1:
				http.Error(rw, `{"status": 500, "code": "handler_failed", "settled": true}`, http.StatusInternalServerError)
			case 2:
				conn, _, _ := http.NewResponseController(rw).Hijack()
				conn.Close()
			default:
				http.Error(rw, `{"status": 429, "code": "overloaded"}`, http.StatusTooManyRequests)
			}
			return true
		}})
		ctx, cancel := context.WithTimeout(w.Context(), 10*time.Second)
		defer cancel()
		if err := w.send(ctx, "box", "a", client.InOrder).wait().err; !errors.Is(err, client.ErrUnknown) {
			w.Errorf("after %d single sends it got %v", singles, err)
		}
	})
}
