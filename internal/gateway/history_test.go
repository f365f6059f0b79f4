package gateway_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// onePage is a host that fails after a history's first page. That of the actor "large" is one large turn.
type onePage struct{ *fake }

func (p onePage) History(ctx context.Context, a ident.Actor, from ident.Position, limit int) (api.History, error) {
	if from > 1 {
		return api.History{}, failure("fail:unavailable")
	} else if a.Key == "large" {
		return api.History{Turns: []api.Turn{{Position: 1, Body: []byte(`{}`)}}, Full: true}, nil
	}
	return p.fake.History(ctx, a, from, limit)
}

func TestAFailureCutsAHistoryShortOnlyAfterLargeTurns(t *testing.T) {
	f := &fake{turns: 2500}
	c := config(t, f)
	c.Actors = onePage{f}
	h := gateway.New(c)
	if w := call(h, "GET /v1/actors/shipment/large/history", ""); w.Code != http.StatusOK || len(decode[api.History](t, w.Body).Turns) != 1 {
		t.Errorf("large turns got %d %s", w.Code, w.Body)
	}
	if w := call(h, "GET /v1/actors/shipment/small/history?limit=2000", ""); w.Code != http.StatusServiceUnavailable {
		t.Errorf("small turns got %d", w.Code)
	}
}

// A reader has had three turns of five, and so many have since outlived the retention.
func TestBugHistorySkipsExpiredPagesInSilence(t *testing.T) {
	for expired, want := range map[ident.Position]int{3: http.StatusOK, 4: http.StatusGone, 5: http.StatusGone} {
		actor := outliving{&rewinding{ticking{fake: new(fake)}, []ident.Token{5, 5, 5, 5, 5}, nil}, expired}
		c := config(t, actor.fake)
		c.Browser, c.Actors = actor, actor
		g := gateway.New(c)
		const page = "GET /v1/actors/shipment/a/history?from=4"
		if got := call(g, page, "", api.HeaderLastToken, "5"); got.Code != want {
			t.Errorf("with %d expired: %d %s", expired, got.Code, got.Body)
		}
		if got := call(g, page, ""); got.Code != http.StatusOK {
			t.Errorf("with %d expired, a first page got %d", expired, got.Code)
		}
	}
}
