package gateway_test

import (
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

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
