package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

// A proxy decodes paths, as nginx can, and turns some batches down.
func TestBugLoneMessageFailsBehindAProxy(t *testing.T) {
	behind := func(w *world, refuses func() bool) {
		w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			r.URL.RawPath = ""
			r.RequestURI = r.URL.RequestURI()
			if !strings.HasSuffix(r.URL.Path, "/batch") || !refuses() {
				return false
			}
			rw.WriteHeader(http.StatusForbidden)
			return true
		}})
	}
	t.Run("for a moment", func(t *testing.T) {
		inWorld(t, client.Config{}, func(w *world) {
			until := time.Now().Add(time.Millisecond)
			behind(w, func() bool { return time.Now().Before(until) })
			w.send(w.Context(), "eu/box", "a", client.InOrder).want(nil)
		})
	})
	t.Run("until it is mended", func(t *testing.T) {
		inWorld(t, client.Config{}, func(w *world) {
			until := time.Now().Add(time.Minute)
			behind(w, func() bool { return time.Now().Before(until) })
			ctx, cancel := context.WithDeadline(w.Context(), until)
			defer cancel()
			if err := w.send(ctx, "eu/box", "a", client.InOrder).wait().err; !errors.Is(err, client.ErrUnknown) || !api.HasCode(err, api.CodeInvalid) {
				w.Errorf("with no way through, it got %v", err)
			}
			<-ctx.Done()
			w.send(w.Context(), "eu/box", "b", client.InOrder).want(nil)
		})
	})
}
