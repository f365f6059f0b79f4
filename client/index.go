package client

import (
	"context"
	"iter"
	"math/rand/v2"
	"net/url"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Where says which values of an [actor.Index] a query is for: those that meet all the conditions that are set.
// Eq, Gt, Gte, Lt and Lte each take a string, a number, a bool or a [time.Time], and Prefix takes a string.
//
//	client.Where{Eq: "held"}
//	client.Where{Gte: monday, Lt: friday}
type Where = app.Where

// Found is an actor's Key, the Position of its latest turn, and its Value as JSON, unless that is the one that was asked for.
type Found = api.IndexedActor

// queryWork is the time that a query gets beyond an attempt's usual one. A count may have to read every entry.
const queryWork = 8 * time.Second

// Find yields the actors that have some values in an index, in the order of those. It fetches pages as it goes, waits
// while the index is being built, and ends at an error. An actor that keeps such a value throughout comes exactly once.
// One whose value changes meanwhile may be missed, or come under each.
func (c *Client) Find(ctx context.Context, actorType, index string, where Where) iter.Seq2[Found, error] {
	return pages(func(cursor string) ([]Found, string, error) {
		var page api.IndexPage
		err := c.query(ctx, actorType, index, where, "cursor", cursor, &page)
		return page.Actors, page.Cursor, err
	})
}

// Count counts the actors that [Client.Find] would yield, and none twice.
func (c *Client) Count(ctx context.Context, actorType, index string, where Where) (int64, error) {
	var answer api.IndexCount
	err := c.query(ctx, actorType, index, where, "count", "true", &answer)
	return answer.Count, err
}

func (c *Client) query(ctx context.Context, actorType, index string, where Where, name, value string, answer any) error {
	query, err := where.Conditions()
	if err != nil {
		return err
	}
	query.Set(name, value)
	path := "/v1/indexes/" + url.PathEscape(actorType) + "/" + url.PathEscape(index) + "?" + query.Encode()
	return c.persist(ctx, rand.N[ident.Slice](ident.Slices), "querying "+actorType+"/"+index, func(ctx context.Context, n *node, _ bool) (time.Duration, error) {
		return c.requester.getJSON(ctx, n, path, nil, answer, queryWork)
	})
}

// Find yields the keys of some actors whose state is S, as [Client.Find] does.
func Find[S any](ctx context.Context, c *Client, index string, where Where) iter.Seq2[actor.Key[S], error] {
	actorType, err := typeName[S](c)
	if err != nil {
		return failed[actor.Key[S]](err)
	}
	return func(yield func(actor.Key[S], error) bool) {
		for found, err := range c.Find(ctx, actorType, index, where) {
			if !yield(actor.Key[S](found.Key), err) {
				return
			}
		}
	}
}

// Count counts some actors whose state is S, as [Client.Count] does.
func Count[S any](ctx context.Context, c *Client, index string, where Where) (int64, error) {
	actorType, err := typeName[S](c)
	if err != nil {
		return 0, err
	}
	return c.Count(ctx, actorType, index, where)
}
