package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// outlasting is a quiet actor of nine turns. Its shard is recovered during a watcher's first wait, and the third ends the stream.
type outlasting struct {
	recovered
	waits      uint32
	tokenAfter ident.Token
}

func (o *outlasting) Await(_ context.Context, _ ident.Actor, next ident.Position) (ident.Position, error) {
	if next > 0 {
		if o.waits++; o.waits == 3 {
			return 0, api.Errorf(api.CodeForbidden, "enough")
		}
	}
	return 9, nil
}

func (o *outlasting) History(context.Context, ident.Actor, ident.Position, int) (api.History, error) {
	turn := api.Turn{Position: 9, Token: 5, Body: []byte(`{}`)}
	if o.waits > 0 {
		turn.Token = o.tokenAfter
	}
	return api.History{Turns: []api.Turn{turn}}, nil
}

func TestQuietStreamTellsOfARecoveryThatKeptItsTurn(t *testing.T) {
	for token, want := range map[ident.Token]int{5: 1, 6: 0} {
		o := &outlasting{recovered: recovered{fake: new(fake)}, tokenAfter: token}
		c := config(t, o.fake)
		c.Actors, c.Browser = o, o
		c.Recoveries = func(ident.Actor) uint32 { return min(o.waits, 1) }
		got := call(gateway.New(c), "GET /v1/actors/shipment/box/watch", "", api.HeaderLastEvent, "9").Body.String()
		if strings.Count(got, "id: 9\nrecoveries: 1\n\n") != want || strings.Contains(got, "expired") != (want == 0) {
			t.Errorf("if the turn then has the token %d, the stream is %q", token, got)
		}
	}
}

// The request names a position, and neither a token nor a count of recoveries, as curl and earlier clients do.
func TestBugBareWatchSkipsTurns(t *testing.T) {
	if got := call(recoveredGateway(t), beginWatch+"?from=9", ""); got.Code != http.StatusGone {
		t.Errorf("a position that may be from before the recovery got %d", got.Code)
	}
}

func TestAWatchThatSaysWhichHistoryItMeansGoesOn(t *testing.T) {
	for _, query := range []string{"", "?from=9&recoveries=1"} {
		if got := call(recoveredGateway(t), beginWatch+query, ""); got.Code != http.StatusOK {
			t.Errorf("%q got %d", query, got.Code)
		}
	}
	if got := call(recoveredGateway(t), beginWatch+"?from=9&recoveries=1", "", "Last-Event-ID", "9"); got.Code != http.StatusOK {
		t.Errorf("the same request, resumed, got %d", got.Code)
	}
}

// The requests are a client's, which counts no recoveries for a position that it has not read.
func TestBugExpiredWatchGivesBadAdvice(t *testing.T) {
	g := recoveredGateway(t)
	expired := call(g, "GET /v1/actors/shipment/box/watch", "", api.HeaderLastEvent, "0", api.HeaderRecoveries, "0")
	if advice := expired.Body.String(); strings.Contains(advice, "watch from 9") || !strings.Contains(advice, "token") {
		t.Errorf("a watch from 1 got %d %s", expired.Code, advice)
	}
	if got := call(g, beginWatch, "", api.HeaderLastEvent, "8", api.HeaderRecoveries, "0"); got.Code != http.StatusGone {
		t.Errorf("a watch from the oldest turn got %d", got.Code)
	}
	token := fmt.Sprint(api.TokensPerRecovery + 1)
	if got := call(g, beginWatch, "", api.HeaderLastEvent, "9", api.HeaderRecoveries, "0", api.HeaderLastToken, token); got.Code != http.StatusOK {
		t.Errorf("a watch after that turn, with its token, got %d %s", got.Code, got.Body)
	}
}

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
