package gateway

import (
	"cmp"
	"context"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Usage counts the cluster's rows. Its errors are [*api.Error].
type Usage interface {
	Usage(ctx context.Context, nth ident.Slice, after string) (api.Usage, error)
}

// countUsage serves GET /v1/usage.
func countUsage(cluster Usage) func(*exchange) error {
	return func(x *exchange) error {
		query := x.r.URL.Query()
		nth, err := strconv.Atoi(cmp.Or(query.Get("sample"), "1"))
		if err != nil || nth < 1 || ident.Slices%nth != 0 || len(query.Get("after")) > 2*maxStuckName {
			return invalid(`"sample" must be a power of two up to %d, and "after" the "next" of an earlier page`, ident.Slices)
		}
		return respondWith(x, func(ctx context.Context) (api.Usage, error) {
			return cluster.Usage(ctx, ident.Slice(nth), query.Get("after"))
		})
	}
}
