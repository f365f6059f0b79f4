package gateway_test

import (
	"context"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// wideIndexes has so many shards that one query takes all the room that it can get.
type wideIndexes struct {
	gateway.Indexes
	meanwhile func() // is called while the first is under way
}

func (*wideIndexes) IndexFanOut() int { return 1 << 20 }

func (w *wideIndexes) ConfirmNoIndex(context.Context, string, string) error {
	meanwhile := w.meanwhile
	w.meanwhile = func() {}
	meanwhile()
	return nil
}

func TestAQueryClaimsMemoryForItsFanOutFirst(t *testing.T) {
	c, indexes := config(t, new(fake)), new(wideIndexes)
	c.Indexes = indexes
	g := gateway.New(c)
	const query = "GET /v1/indexes/shipment/unknown"
	indexes.meanwhile = func() {
		for _, line := range []string{query, query + "?count=true", "GET /v1/indexes/shipment"} {
			expectProblem(t, call(g, line, "").Result(), 429, api.CodeOverloaded)
		}
	}
	for range 2 {
		expectProblem(t, call(g, query, "").Result(), 404, api.CodeNotFound)
	}
}

func (noIndexes) IndexFanOut() int { return 0 }
