package host

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// Usage returns a page of [journal.Browser.Usage].
func Usage(ctx context.Context, h *Host, nth ident.Slice, from journal.Cursor) (
	types map[string]api.TypeUsage, next journal.Cursor, err error,
) {
	const typeBytes = 512
	types, err = readFrom(ctx, h, from.Slice(), func(s *journal.Session) (types map[string]api.TypeUsage, _ int, err error) {
		types, next, err = s.Usage(ctx, nth, from)
		return types, len(types) * typeBytes, err
	})
	return types, next, err
}
