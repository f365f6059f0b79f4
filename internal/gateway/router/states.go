package router

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// ListStates is [Router.ListActors] with the states, and has the same cursors. It reads as a feed's copy does, which needs no feed.
func (r *Router) ListStates(ctx context.Context, typ, after string, limit int) (_ api.FeedRecords, next string, _ error) {
	at, err := parseCursor(after)
	if err != nil {
		return api.FeedRecords{}, "", err
	}
	page, err := Feeds{r}.Actors(ctx, api.FeedCopyRead{Type: typ, From: at, End: ident.Slices, Limit: limit, Bytes: limits.FeedFull})
	return page.FeedRecords, formatCursor(page.Next), err
}
