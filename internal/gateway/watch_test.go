package gateway_test

import (
	"context"
	"strings"
	"testing"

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
