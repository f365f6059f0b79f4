package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Redos finds turns in the history of all actors, and redoes refused ones. Its errors are [*api.Error].
type Redos interface {
	SearchTurns(ctx context.Context, search api.TurnSearch, after string) (api.FoundTurns, error)
	Redo(ctx context.Context, a ident.Actor, order api.Redo) (api.Redone, error)
}

// redoRoutes serves GET /v1/turns and POST /v1/redo.
type redoRoutes struct {
	catalog
	Parking Parking
}

func (g redoRoutes) search(x *exchange) error {
	query := x.r.URL.Query()
	search, err := parseSearch(query)
	if err != nil {
		return err
	} else if _, unknown := g.checkType(search.Type); unknown != nil {
		return unknown
	}
	return respondWith(x, func(ctx context.Context) (api.FoundTurns, error) {
		return g.Parking.SearchTurns(ctx, search, query.Get("after"))
	})
}

// parseSearch takes no misspelt parameter for one that is left out, which would choose more turns than were meant.
func parseSearch(query url.Values) (search api.TurnSearch, err error) {
	known := search.Query("")
	for name, values := range query {
		if !known.Has(name) || len(values) > 1 || len(values[0]) > maxStuckName {
			return search, invalid("the parameter %.40q is unknown, repeated or too long; see /openapi.json", name)
		}
	}
	since, badSince := strconv.ParseInt(cmp.Or(query.Get("since_ms"), "0"), 10, 64)
	until, badUntil := strconv.ParseInt(cmp.Or(query.Get("until_ms"), "0"), 10, 64)
	redos, badRedos := strconv.ParseBool(cmp.Or(query.Get("redos"), "false"))
	if errors.Join(badSince, badUntil, badRedos) != nil {
		return search, invalid(`"since_ms" and "until_ms" are milliseconds since 1970, and "redos" is true or false`)
	}
	search = api.TurnSearch{Type: query.Get("type"), Redos: redos}
	search.TurnFilter, err = api.TurnFilter{
		Build: query.Get("build"), Message: query.Get("message"), Outcome: api.Outcome(query.Get("outcome")),
		SinceMs: since, UntilMs: until,
	}.Checked()
	return search, err
}

func (g redoRoutes) redo(x *exchange) error {
	const form = `{"actor": "TYPE/KEY", "position": N, "token": N}, as GET /v1/turns has them`
	var order api.Redo
	if err := x.readOrder(&order, form); err != nil {
		return err
	}
	actor, ok := ident.ParseActor(order.Actor)
	if !ok || order.Position == 0 || order.Token == 0 {
		return invalid("%s takes %s", x.r.URL.Path, form)
	} else if _, unknown := g.checkType(actor.Type); unknown != nil {
		return unknown
	}
	return respondWith(x, func(ctx context.Context) (api.Redone, error) { return g.Parking.Redo(ctx, actor, order) })
}
