package gateway_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// quietShards are many shards whose feeds are empty. They count what they are asked.
type quietShards struct {
	asked atomic.Int64
}

const quietShardCount = 256

func (*quietShards) History() (ident.History, error) { return 1, nil }

func (*quietShards) Layout() (ident.History, []ident.Range, error) {
	var shards []ident.Range
	for start := ident.Slice(0); start < ident.Slices; start += 4 * ident.Slices / quietShardCount { // each has split twice since
		shards = append(shards, ident.Range{Start: start, End: start + 4*ident.Slices/quietShardCount})
	}
	return 1, shards, nil
}

func (q *quietShards) Bounds(_ context.Context, slice ident.Slice) (api.FeedBounds, error) {
	q.asked.Add(1)
	return api.FeedBounds{End: slice + ident.Slices/quietShardCount, Oldest: 1, Next: 1, Types: []string{"account", "shipment"}}, nil
}

func (q *quietShards) Await(ctx context.Context, slice ident.Slice, known api.FeedBounds) (api.FeedBounds, error) {
	if known.Next != 0 {
		<-ctx.Done()
	}
	return q.Bounds(ctx, slice)
}

func (*quietShards) Turns(context.Context, api.FeedRead) (api.FeedTurns, error) {
	panic("there are no turns to read")
}

func (*quietShards) NextAgo(context.Context, ident.Slice, time.Duration) (uint64, error) {
	return 0, nil
}

func (*quietShards) Actors(context.Context, api.FeedCopyRead) (api.FeedActors, error) {
	panic("nobody copies")
}

// lapsingGrants are grants until they are revoked.
type lapsingGrants struct {
	grants
	revoked atomic.Bool
}

func (g *lapsingGrants) Grant(token string) *api.Grant {
	if g.revoked.Load() {
		return nil
	}
	return g.grants.Grant(token)
}

func withQuietFeed(t *testing.T, test func(*testing.T, *gateway.Gateway, *quietShards, *lapsingGrants)) {
	synctest.Test(t, func(t *testing.T) {
		c, shards, keys := config(t, new(fake)), new(quietShards), new(lapsingGrants)
		c.Feeds, c.Keys, c.Watchers = shards, keys, 20
		test(t, gateway.New(c), shards, keys)
		time.Sleep(time.Minute) // the waits at the shards outlast their readers
	})
}

func TestFeedIsOnlyForReadersOfItsTypes(t *testing.T) {
	withQuietFeed(t, func(t *testing.T, g *gateway.Gateway, _ *quietShards, keys *lapsingGrants) {
		cursor := decode[api.FeedPage](t, call(g, "POST /v1/feed", `{"types": ["account", "shipment"]}`, "Authorization", "Bearer read").Body).Cursor
		for request, want := range map[string]int{
			` ["shipment"]`: 401, `wrong ["shipment"]`: 401, `send ["shipment"]`: 403, `read/account ["shipment"]`: 403, `read/account ["barge"]`: 403,
			`read/account ["account", "shipment"]`: 403, `read/account ["account", "shipment"], "cursor": "` + cursor + `"`: 403,
			`read/shipment ["shipment"]`: 200, `read ["account", "shipment"]`: 200, `admin ["shipment"]`: 200,
		} {
			token, types, _ := strings.Cut(request, " ")
			if w := call(g, "POST /v1/feed", `{"types": `+types+`}`, "Authorization", "Bearer "+token); w.Code != want {
				t.Errorf("%.80s got %d %s", request, w.Code, w.Body)
			}
		}
		time.AfterFunc(time.Second, func() { keys.revoked.Store(true) })
		expectProblem(t, call(g, "POST /v1/feed", `{"types": ["shipment"], "wait_ms": 2000}`, "Authorization", "Bearer read").Result(), 401, api.CodeUnauthenticated)
	})
}

func TestWaitingReadersAreFewAndShareTheirLongPolls(t *testing.T) {
	withQuietFeed(t, func(t *testing.T, g *gateway.Gateway, shards *quietShards, _ *lapsingGrants) {
		cursor := decode[api.FeedPage](t, call(g, "POST /v1/feed", `{"types": ["shipment"]}`, "Authorization", "Bearer read").Body).Cursor
		request := `{"types": ["shipment"], "wait_ms": 60000, "cursor": "` + cursor + `"}`
		var readers sync.WaitGroup
		for range g.Watchers {
			readers.Go(func() {
				if w := call(g, "POST /v1/feed", request, "Authorization", "Bearer read"); w.Code != http.StatusOK {
					t.Errorf("a reader got %s", w.Body)
				}
			})
		}
		time.Sleep(time.Second)
		expectProblem(t, call(g, "POST /v1/feed", request, "Authorization", "Bearer read").Result(), 429, api.CodeOverloaded)
		before := shards.asked.Load()
		time.Sleep(50 * time.Second)
		if asked := shards.asked.Load() - before; asked > 5*quietShardCount {
			t.Errorf("in 50 s, %d idle shards were asked %d times", quietShardCount, asked)
		}
		readers.Wait()
	})
}
