package gateway_test

import (
	"context"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// vanishing is an actor whose host answers a watch's opening, and is then out of reach.
type vanishing struct{ ticking }

func (vanishing) Await(ctx context.Context, _ ident.Actor, want ident.Position) (ident.Position, error) {
	if want == 0 {
		return 0, nil
	}
	<-ctx.Done()
	return 0, api.Errorf(api.CodeUnavailable, "no host answered")
}

type timedWriter struct {
	*httptest.ResponseRecorder
	writes []time.Time
}

func (w *timedWriter) Write(p []byte) (int, error) {
	w.writes = append(w.writes, time.Now())
	return w.ResponseRecorder.Write(p)
}

func TestBugQuietWatchIsLate(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			actor := vanishing{ticking{fake: new(fake)}}
			c := config(t, actor.fake)
			c.Cluster, c.Browser = actor, actor
			r := httptest.NewRequest("GET", "/v1/actors/shipment/a/watch", nil)
			r.Header.Set(api.HeaderTimeout, strconv.FormatInt(timeout.Milliseconds(), 10))
			w := &timedWriter{ResponseRecorder: httptest.NewRecorder()}
			gateway.New(c).ServeHTTP(w, r)
			if len(w.writes) < 5 {
				t.Fatalf("the stream ended early: %q", w.Body)
			}
			for i, at := range w.writes[1:] {
				if silence := at.Sub(w.writes[i]); silence >= timeout {
					t.Fatalf("with a time-out of %v the stream was silent for %v", timeout, silence)
				}
			}
		})
	}
}
