package gateway

import (
	"context"
	"net/url"
	"strings"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Indexes queries all shards. Its errors are [*api.Error].
type Indexes interface {
	QueryIndex(ctx context.Context, x app.Index, values app.IndexRange, cursor string, limit int) (api.IndexPage, error)
	CountIndex(ctx context.Context, x app.Index, values app.IndexRange) (api.IndexCount, error)
	ConfirmNoIndex(ctx context.Context, typ, name string) error
	IndexFanOut() int
}

// callCost is the memory of a query's call to one shard: a goroutine at each end, which may both be here.
const callCost = 2 * requestCost

// foundCost is the memory that a query takes for each actor that it may return: some places that the merge drops, and the one that it keeps.
const foundCost = 1 << 10

// indexRoutes serves what lies below /v1/indexes/.
type indexRoutes struct {
	catalog
	Indexes     Indexes
	list, query *route
}

func newIndexRoutes(types catalog, indexes Indexes, get func(string, func(*exchange) error) *route) *indexRoutes {
	rs := &indexRoutes{catalog: types, Indexes: indexes}
	rs.list, rs.query = get("index", rs.serveList).to(typeReaders), get("index", rs.serveQuery).to(typeReaders)
	return rs
}

// indexPath has a type's name, and perhaps an index's. Neither ever needs an escape.
func indexPath(x *exchange) (typ, index string, ok bool) {
	path, ok := strings.CutPrefix(x.r.URL.Path, "/v1/indexes/")
	typ, index, more := strings.Cut(path, "/")
	return typ, index, ok && more == (index != "")
}

// find returns nil for any other path.
func (rs *indexRoutes) find(x *exchange) *route {
	typ, index, ok := indexPath(x)
	if !ok {
		return nil
	} else if x.actor.Type = typ; index == "" {
		return rs.list
	}
	return rs.query
}

// claimFanOut admits a query as a whole, before it asks any shard.
func (rs *indexRoutes) claimFanOut(x *exchange) *api.Error {
	return x.memory.growBulk(rs.Indexes.IndexFanOut() * callCost)
}

// serveList serves GET /v1/indexes/{type}.
func (rs *indexRoutes) serveList(x *exchange) error {
	typ, bad := rs.checkType(x.actor.Type)
	if bad != nil {
		return bad
	} else if err := rs.claimFanOut(x); err != nil {
		return err
	}
	return respondWith(x, func(ctx context.Context) (api.IndexList, error) {
		list := api.IndexList{Indexes: []api.IndexStatus{}}
		for _, index := range typ.Indexes {
			status := api.IndexStatus{Name: index.Name, Version: index.Version, Kind: string(index.Kind), Ready: true}
			if _, err := rs.Indexes.CountIndex(ctx, index, app.IndexRange{To: app.IndexValue{}}); err != nil {
				status.Ready, status.Detail = false, problemOf(err).Detail
			}
			list.Indexes = append(list.Indexes, status)
		}
		return list, nil
	})
}

// serveQuery serves GET /v1/indexes/{type}/{index}.
func (rs *indexRoutes) serveQuery(x *exchange) error {
	index, bad := rs.checkIndex(x)
	if bad != nil {
		return bad
	}
	query, err := url.ParseQuery(x.r.URL.RawQuery)
	if err != nil {
		return invalid("bad query: %.100s", err)
	}
	asked, bad := positive(query, "limit", api.MaxListed)
	limit, cursor, counts := int(min(asked, api.MaxListed)), query.Get("cursor"), query.Has("count")
	switch {
	case bad != nil:
		return bad
	case len(query["cursor"]) > 1:
		return invalid("cursor must be given once")
	case counts && (query.Get("count") != "true" || len(query["count"]) > 1 || query.Has("limit") || cursor != ""):
		return invalid("a count is asked for by count=true, and has no limit and no cursor")
	}
	for _, name := range []string{"limit", "cursor", "count"} {
		query.Del(name)
	}
	values, err := index.Range(query)
	if err != nil {
		return invalid("%v", err)
	} else if counts {
		return respondWith(x, func(ctx context.Context) (api.IndexCount, error) { return rs.Indexes.CountIndex(ctx, index, values) })
	} else if err := x.memory.growBulk(limit * foundCost); err != nil {
		return err
	}
	scope := x.grant.KeyPrefixes.Scope()
	after, bad := scope.Unbind(cursor)
	if bad != nil {
		return bad
	}
	return respondWith(x, func(ctx context.Context) (api.IndexPage, error) {
		page, err := rs.Indexes.QueryIndex(ctx, index, values, after, limit)
		page.Cursor = scope.Bind(page.Cursor)
		return page, err
	})
}

func (rs *indexRoutes) checkIndex(x *exchange) (app.Index, *api.Error) {
	typ, bad := rs.checkType(x.actor.Type)
	if bad != nil {
		return app.Index{}, bad
	} else if err := rs.claimFanOut(x); err != nil {
		return app.Index{}, err
	}
	_, name, _ := indexPath(x)
	if index, ok := typ.Index(name); ok {
		return index, nil
	} else if len(name) <= limits.Name && utf8.ValidString(name) {
		// Clients take a 404 as final, and in a rolling deploy other nodes may be building the index.
		ctx, cancel := x.workContext()
		defer cancel()
		if err := x.memory.grow(requestCost); err != nil {
			return index, err
		} else if err := rs.Indexes.ConfirmNoIndex(ctx, typ.Name, name); err != nil {
			return index, problemOf(err)
		}
	}
	return app.Index{}, api.Errorf(api.CodeNotFound, "%s has no index %.64q; this node's program has %q", typ.Name, name, typ.Indexes)
}
