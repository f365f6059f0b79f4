package gateway

import (
	"context"
	"encoding/hex"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Stored tells of the cluster's stored values. Its errors are [*api.Error].
type Stored interface {
	Usage
	Census(ctx context.Context, refs [][]byte) (api.Values, error)
	Leftovers(ctx context.Context, after string) (api.Leftovers, error)
}

// valueRoutes serves /v1/values.
type valueRoutes struct{ Stored Stored }

// census serves GET /v1/values.
func (g valueRoutes) census(x *exchange) error {
	var refs [][]byte
	if query := x.r.URL.Query(); query.Has("schemas") {
		for text := range strings.SplitSeq(query.Get("schemas"), ",") {
			ref, err := hex.DecodeString(text)
			if refs = append(refs, ref); err != nil || len(ref) != api.SchemaRefBytes || len(refs) > api.MaxCensusSchemas {
				return invalid(`"schemas" must be up to %d of the "ref"s that GET /v1/values gives, with commas between`, api.MaxCensusSchemas)
			}
		}
	}
	return respondWith(x, func(ctx context.Context) (api.Values, error) { return g.Stored.Census(ctx, refs) })
}

// leftovers serves GET /v1/values/old.
func (g valueRoutes) leftovers(x *exchange) error {
	return respondWith(x, func(ctx context.Context) (api.Leftovers, error) {
		return g.Stored.Leftovers(ctx, x.r.URL.Query().Get("after"))
	})
}
