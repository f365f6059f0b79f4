package gateway

import (
	"cmp"
	"context"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Browser is the reads beyond state and history. Its errors are [*api.Error].
type Browser interface {
	// Await returns the actor's position once it has reached want, or a lower one
	// before ctx ends. For want 0 it reflects every committed turn.
	Await(ctx context.Context, a ident.Actor, want ident.Position) (ident.Position, error)
	// Peek returns the position that the actor had so long ago, which may be no time.
	Peek(ctx context.Context, a ident.Actor, ago time.Duration) (api.Peek, error)
	ListActors(ctx context.Context, typ, prefix, after string, limit int) (api.ActorList, error)
	ListStates(ctx context.Context, typ, after string, limit int) (_ api.FeedRecords, next string, _ error)
	Pending(ctx context.Context, a ident.Actor) (api.Pending, error)
	Items(ctx context.Context, a ident.Actor, collection, after string, limit int) (api.Items, error)
}

const maxCursor = 1 << 10

// browseRoutes serves lists of actors, and of what one actor holds.
type browseRoutes struct {
	catalog
	Browser   Browser
	Histories func() (ident.History, []ident.History)
}

// listActors serves GET /v1/actors/{type}.
func (g browseRoutes) listActors(x *exchange) error {
	if _, err := g.checkType(x.actor.Type); err != nil {
		return err
	}
	scope := x.grant.KeyPrefixes.Scope()
	after, limit, err := scopedPageQuery(x.r.URL.RawQuery, scope)
	if err != nil {
		return err
	}
	prefix := x.r.URL.Query().Get("prefix")
	if prefix != "" && !ident.ValidKey(prefix) {
		return invalid("prefix must be the start of a key: up to %d bytes of UTF-8", ident.MaxKeyBytes)
	} else if len(x.grant.KeyPrefixes.Under(prefix)) == 0 {
		return x.needKey(prefix)
	}
	return respondWith(x, func(ctx context.Context) (api.ActorList, error) {
		list, err := g.Browser.ListActors(ctx, x.actor.Type, prefix, after, limit)
		g.nameHistory(x)
		list.Next, list.Scope = scope.Bind(list.Next), scope
		return list, err
	})
}

// listStates serves GET /v1/states/{type}.
func (g browseRoutes) listStates(x *exchange) error {
	_, unknown := g.checkType(x.actor.Type)
	scope := x.grant.KeyPrefixes.Scope()
	after, limit, bad := scopedPageQuery(x.r.URL.RawQuery, scope)
	if err := cmp.Or(unknown, bad, x.memory.grow(requestCost)); err != nil {
		return err
	}
	ctx, cancel := x.workContext()
	defer cancel()
	actors, next, err := g.Browser.ListStates(ctx, x.actor.Type, after, limit)
	if err != nil {
		return err
	}
	g.nameHistory(x)
	body := parts{last: []byte(`{"actors":[`)}
	if actors.Count > 0 {
		body.addJSON(actors.JSON)
	}
	if next != "" {
		next = `,"next":"` + scope.Bind(next) + `"`
	}
	x.respondInParts(body, "]"+next+"}\n")
	return nil
}

// pending serves GET /v1/actors/{type}/{key}/pending.
func (g browseRoutes) pending(x *exchange) error {
	if _, err := g.checkActor(x.actor); err != nil {
		return err
	}
	return respondWith(x, func(ctx context.Context) (api.Pending, error) { return g.Browser.Pending(ctx, x.actor) })
}

// items serves GET /v1/actors/{type}/{key}/collections/{name}.
func (g browseRoutes) items(x *exchange) error {
	typ, err := g.checkActor(x.actor)
	if err != nil {
		return err
	}
	if typ.Collections[x.collection] == nil {
		return api.Errorf(api.CodeNotFound, "%s has no collection %.64q; it has %q", typ.Name, x.collection, slices.Sorted(maps.Keys(typ.Collections)))
	}
	after, limit, err := pageQuery(x.r.URL.RawQuery)
	if err != nil {
		return err
	}
	return respondWith(x, func(ctx context.Context) (api.Items, error) {
		writers := api.WritersFor(x.r.Header)
		page, err := g.Browser.Items(api.WithWriters(ctx, writers), x.actor, x.collection, after, limit)
		page.Outlines = writers.JSON()
		return page, err
	})
}

// nameHistory has a page of a listing say which history it is of, since a cursor is good in any.
// It comes after the read, which may have waited through a recovery.
func (g browseRoutes) nameHistory(x *exchange) {
	if g.Histories != nil {
		now, _ := g.Histories()
		x.w.Header()[api.HeaderHistory] = []string{strconv.FormatUint(uint64(now), 16)}
	}
}

// scopedPageQuery is [pageQuery] for a list that has only a token's keys.
func scopedPageQuery(raw string, scope api.Scope) (after string, limit int, err *api.Error) {
	if after, limit, err = pageQuery(raw); err == nil {
		after, err = scope.Unbind(after)
	}
	return after, limit, err
}

func pageQuery(raw string) (after string, limit int, err *api.Error) {
	query, parseErr := url.ParseQuery(raw)
	if parseErr != nil {
		return "", 0, invalid("bad query: %.100s", parseErr)
	}
	if after = query.Get("after"); len(after) > maxCursor {
		return "", 0, invalid(`"after" must be the "next" of an earlier page`)
	}
	count, err := positive(query, "limit", api.MaxListed)
	return after, int(min(count, api.MaxListed)), err
}
