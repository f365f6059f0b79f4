package gateway_test

import (
	"context"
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
