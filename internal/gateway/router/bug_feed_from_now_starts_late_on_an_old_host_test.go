//go:build openbugs

package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/feed"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/test/must"
)

// oldHost has the only shard, and answers as 79a1140c does. It feeds its one turn while a reader waits for the bounds.
type oldHost struct{ feed.Shards }

var afterOneTurn = api.FeedBounds{End: ident.Slices, Oldest: 1, Next: 2, Types: []string{"box"}}

func (oldHost) History() (ident.History, error) { return 1, nil }

func (oldHost) Layout() (ident.History, []ident.Range, error) {
	return 1, []ident.Range{{End: ident.Slices}}, nil
}

func (oldHost) Bounds(context.Context, ident.Slice) (api.FeedBounds, error) {
	time.Sleep(300 * time.Millisecond)
	return afterOneTurn, nil
}

func (oldHost) NextAgo(_ context.Context, _ ident.Slice, ago time.Duration) (uint64, error) {
	return nextAgoIn(&pb.FeedPage{Bounds: boundsTo(afterOneTurn)}, ago)
}

func (oldHost) Await(_ context.Context, _ ident.Slice, known api.FeedBounds) (api.FeedBounds, error) {
	if known.Next != 0 {
		time.Sleep(time.Second)
	}
	return afterOneTurn, nil
}

func (oldHost) Turns(_ context.Context, q api.FeedRead) (api.FeedTurns, error) {
	turns := api.FeedTurns{Bounds: afterOneTurn, Next: afterOneTurn.Next}
	if q.From.Next < turns.Next {
		turns.Count, turns.JSON = 1, []byte("{}")
	}
	return turns, nil
}

// The reader must get that turn, or be refused.
func TestBugFeedFromNowStartsLateOnAnOldHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), api.DefaultTimeout)
		defer cancel()
		defer time.Sleep(time.Minute) // long polls outlast their readers
		q := must.Get(feed.Parse(api.FeedRequest{Types: []string{"box"}, Start: api.FeedNow}, nil))
		if page, err := feed.New(oldHost{}).Read(ctx, q, nil); err == nil && page.CaughtUp && len(page.Turns) == 0 {
			t.Error("the reader has caught up without a turn that came after its request")
		}
	})
}
