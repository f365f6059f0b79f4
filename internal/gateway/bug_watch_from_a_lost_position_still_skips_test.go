package gateway_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// recovered is an actor of nine turns, of which only the last is kept, in a shard that has been recovered once.
type recovered struct {
	*fake
	gateway.Browser
}

func (recovered) Await(context.Context, ident.Actor, ident.Position) (ident.Position, error) {
	return 9, nil
}

func (recovered) History(context.Context, ident.Actor, ident.Position, int) (api.History, error) {
	return api.History{Turns: []api.Turn{{Position: 9, Token: api.TokensPerRecovery + 1, Body: []byte(`{}`)}}}, nil
}

func recoveredGateway(t *testing.T) *gateway.Gateway {
	r := recovered{fake: new(fake)}
	c := config(t, r.fake)
	c.Actors, c.Browser = r, r
	c.Recoveries = func(ident.Actor) uint32 { return 1 }
	return gateway.New(c)
}

const beginWatch = "HEAD /v1/actors/shipment/box/watch"

func TestBugWatchFromALostPositionStillSkips(t *testing.T) {
	for count, want := range map[string]int{"0": http.StatusGone, "1": http.StatusOK} {
		got := call(recoveredGateway(t), beginWatch, "", api.HeaderLastEvent, "8", api.HeaderLastToken, "5", api.HeaderRecoveries, count)
		if got.Code != want {
			t.Errorf("with an old token, and a position as of %s recoveries: %d %s", count, got.Code, got.Body)
		}
	}
}
