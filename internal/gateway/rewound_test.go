package gateway_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// rewinding is an actor whose history is replaced while a watcher waits for it. Each turn is only its token.
type rewinding struct {
	ticking
	tokens, later []ident.Token
}

func (r *rewinding) Await(_ context.Context, _ ident.Actor, want ident.Position) (ident.Position, error) {
	if want > 0 {
		time.Sleep(time.Second)
		r.tokens = r.later
	}
	return ident.Position(len(r.tokens)), nil
}

func (r *rewinding) History(_ context.Context, _ ident.Actor, from ident.Position, limit int) (h api.History, _ error) {
	for p := from; int(p) <= len(r.tokens) && len(h.Turns) < limit; p++ {
		h.Turns = append(h.Turns, api.Turn{Position: p, Token: r.tokens[p-1], Body: []byte(`{}`)})
	}
	return h, nil
}

func TestStreamThatOutlastsARecoveryEnds(t *testing.T) {
	for _, later := range [][]ident.Token{{5}, {5, 9, 9, 9}, {5, 5, 5, 9}} {
		synctest.Test(t, func(t *testing.T) {
			actor := &rewinding{ticking{fake: new(fake)}, []ident.Token{5, 6, 6}, later}
			c := config(t, actor.fake)
			c.Cluster, c.Browser, c.Actors = actor, actor, actor
			stream := call(gateway.New(c), "GET /v1/actors/shipment/a/watch?from=1", "").Body.String()
			if !strings.Contains(stream, "has lost turn 3") || strings.Contains(stream, "id: 4") {
				t.Errorf("with the tokens %v the stream was %s", later, stream)
			}
		})
	}
}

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

// The shard counts one recovery. The position is from a history that had two, and that a restore may have replaced.
func TestBugWatchTakesACountThatIsTooHigh(t *testing.T) {
	if got := call(recoveredGateway(t), beginWatch+"?from=9&recoveries=2", ""); got.Code != http.StatusServiceUnavailable {
		t.Errorf("a position from a history that this node does not know got %d", got.Code)
	}
}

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
