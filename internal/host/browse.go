package host

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// Actors returns a page of a type's actors, which ends no later than the shard
// that it begins in.
func (h *Host) Actors(ctx context.Context, typ string, from journal.Cursor, limit int) ([]api.ListedActor, journal.Cursor, error) {
	sh := h.shardOf(from.Slice())
	if sh == nil {
		return nil, nil, ErrNotHost
	}
	page, next, err := sh.session.Actors(ctx, typ, from, limit)
	if err != nil {
		return nil, nil, readError(err)
	}
	return page, next, nil
}

// Pending returns an actor's timers and outbox.
func (h *Host) Pending(ctx context.Context, a ident.Actor) (api.Pending, error) {
	return readFrom(h, a.Slice(), func(s *journal.Session) (api.Pending, error) {
		pending, err := s.Pending(ctx, a)
		for i, t := range pending.Timers {
			if t.Service != "" { // an attempt is due by the shard's age, which means nothing outside
				pending.Timers[i].DueMs = h.Env.Now().UnixMilli() + max(t.DueMs-s.AgeMs(), 0)
			}
		}
		return pending, err
	})
}

// Items returns a page of one of an actor's collections.
func (h *Host) Items(ctx context.Context, a ident.Actor, collection, after string, limit int) (api.Items, error) {
	page, err := readFrom(h, a.Slice(), func(s *journal.Session) (api.Items, error) {
		return s.Items(ctx, a, collection, after, limit)
	})
	typ := h.Types[a.Type]
	if err != nil || len(page.Items) == 0 {
		return page, err
	} else if typ == nil || typ.Collections[collection] == nil {
		return api.Items{}, h.errOutdated(a, fmt.Errorf("it has no collection %q: %w", collection, app.ErrNewer))
	}
	if err := viewItems(typ, collection, page.Items); errors.Is(err, app.ErrNewer) {
		return api.Items{}, h.errOutdated(a, err)
	} else if err != nil {
		return api.Items{}, api.Errorf(api.CodeHandlerFailed, "the items of %s cannot be shown: %v", a, err)
	}
	return page, nil
}

// viewItems replaces stored values with what a handler would get for them.
func viewItems(typ *app.Type, collection string, items []api.Item) (err error) {
	defer guard(&err)
	for i := range items {
		if items[i].Value, err = typ.ViewItem(collection, items[i].Value); err != nil {
			return fmt.Errorf("under the key %q: %w", items[i].Key, err)
		}
	}
	return nil
}
