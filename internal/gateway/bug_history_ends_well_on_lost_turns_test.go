package gateway_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// outliving is an actor whose first turns have outlived the retention.
type outliving struct {
	*rewinding
	expired ident.Position
}

func (o outliving) History(ctx context.Context, a ident.Actor, from ident.Position, limit int) (api.History, error) {
	return o.rewinding.History(ctx, a, max(from, o.expired+1), limit)
}

// A reader has had three turns with the token 5, and asks for more.
func TestBugHistoryEndsWellOnLostTurns(t *testing.T) {
	const next = api.TokensPerRecovery + 1
	for name, story := range map[string]struct {
		tokens     []ident.Token
		expired    ident.Position
		recoveries uint32
		want       int
	}{
		"it has them all":                      {[]ident.Token{5, 5, 5}, 0, 0, http.StatusOK},
		"another host has gone on":             {[]ident.Token{5, 5, 5, 6}, 0, 0, http.StatusOK},
		"a recovery has lost none":             {[]ident.Token{5, 5, 5, next}, 0, 1, http.StatusOK},
		"they have outlived the retention":     {[]ident.Token{5, 5, 5}, 3, 0, http.StatusOK},
		"the actor has fewer":                  {[]ident.Token{5, next}, 0, 1, http.StatusGone},
		"it has fewer, and this node is stale": {[]ident.Token{5, next}, 0, 0, http.StatusGone},
		"it has as many":                       {[]ident.Token{5, next, next}, 0, 1, http.StatusGone},
		"it has more":                          {[]ident.Token{5, next, next, next}, 0, 1, http.StatusGone},
		"their successors have expired too":    {[]ident.Token{5, next, next}, 3, 1, http.StatusGone},
	} {
		actor := outliving{&rewinding{ticking{fake: new(fake)}, story.tokens, nil}, story.expired}
		c := config(t, actor.fake)
		c.Browser, c.Actors, c.Recoveries = actor, actor, func(ident.Actor) uint32 { return story.recoveries }
		if got := call(gateway.New(c), "GET /v1/actors/shipment/a/history?from=4", "", api.HeaderLastToken, "5"); got.Code != story.want {
			t.Errorf("%s: %d %s", name, got.Code, got.Body)
		}
	}
}
