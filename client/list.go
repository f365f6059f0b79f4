package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/url"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
)

// Listed is an actor's Key, and the Position of its latest turn.
type Listed = api.ListedActor

// List yields the actors of a type that have state, in no useful order. It fetches
// pages as it goes, and ends at an error. An actor that has state throughout comes
// exactly once; one that gets or loses it meanwhile, at most once.
func (c *Client) List(ctx context.Context, actorType string) iter.Seq2[Listed, error] {
	return c.ListPrefix(ctx, actorType, "")
}

// ListPrefix is [Client.List] for the actors whose keys begin with a prefix.
func (c *Client) ListPrefix(ctx context.Context, actorType, prefix string) iter.Seq2[Listed, error] {
	return pages(func(after string) ([]Listed, string, error) {
		var page api.ActorList
		path := "/v1/actors/" + url.PathEscape(actorType) + "?after=" + url.QueryEscape(after) + "&prefix=" + url.QueryEscape(prefix)
		err := c.persist(ctx, 0, "listing "+actorType, c.fetch(path, nil, &page))
		return page.Within(prefix), page.Next, err
	})
}

// Item is an entry of a collection.
type Item[K ~string, V any] struct {
	Key   K
	Value V
}

// Items yields the items of an actor's collection whose keys come after the given
// one, in order; for all of them, give "". It fetches pages as it goes, each of
// which is as of one turn, and ends at an error.
func (c *Client) Items(ctx context.Context, actorType, key, collection, after string) iter.Seq2[Item[string, json.RawMessage], error] {
	return items[string, json.RawMessage](ctx, c, ident.Actor{Type: actorType, Key: key}, collection, after)
}

func items[K ~string, V any](ctx context.Context, c *Client, of ident.Actor, collection, first string) iter.Seq2[Item[K, V], error] {
	return pages(func(after string) ([]Item[K, V], string, error) {
		var page api.Items
		if err := c.getWith(ctx, of, "/collections/"+url.PathEscape(collection)+"?after="+url.QueryEscape(cmp.Or(after, first)), outlineHeader[V](), &page); err != nil {
			return nil, "", err
		}
		decoded, origin := make([]Item[K, V], len(page.Items)), c.originOf(page.Outlines)
		for i, item := range page.Items {
			decoded[i].Key = K(item.Key)
			if err := decode(ctx, c, origin, of, members.Item(of.Type, collection), item.Value, &decoded[i].Value); err != nil {
				return nil, "", fmt.Errorf("decoding %q in the collection %s of %v: %w", item.Key, collection, of, err)
			}
		}
		return decoded, page.Next, nil
	})
}

// pages yields the items of one page after another, until one has no next.
func pages[T any](fetch func(after string) (items []T, next string, err error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for after := ""; ; {
			items, next, err := fetch(after)
			if err != nil {
				failed[T](err)(yield)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if after = next; next == "" {
				return
			}
		}
	}
}

// failed is a sequence of one error.
func failed[T any](err error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var none T
		yield(none, err)
	}
}
