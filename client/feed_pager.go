package client

import (
	"bytes"
	"context"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// largeFeedPage is the size from which a page suggests that the next is ready.
const largeFeedPage = 256 << 10

// feedPager fetches one reader's pages. After a large one it asks for the next at once, so that the
// cluster makes that while this one is decoded and dealt with. It is never more than one page ahead.
type feedPager struct {
	client  *Client
	header  http.Header
	request api.FeedRequest // for the page that the reader gets next
	near    ident.Slice     // Any node will do. To keep to one spares the others from watching every shard.

	ahead     chan []byte // gets the answer that was asked for early, or nil if that has failed
	aheadFrom string      // the cursor that it follows
}

// next returns the page after the request's cursor. ctx must end when the reader does.
func (p *feedPager) next(ctx context.Context) (page FeedPage, err error) {
	if p.request.Start == FromNow && p.request.Cursor == "" {
		const orElse = "no node said where the feed is as its reader began, and to begin later could skip turns; begin with a copy"
		request := p.request
		return askAtOnce(ctx, p.client, p.near, "reading the feed", orElse, func(ctx context.Context, n *node) (first FeedPage, err error) {
			_, err = p.post(ctx, n, request, feedStart, func(answer []byte) error { return decodeFeedPage(answer, &first) })
			return first, err
		})
	}
	take := func(answer []byte) error {
		p.readAhead(ctx, answer)
		return decodeFeedPage(answer, &page)
	}
	ahead := p.ahead
	if p.ahead = nil; ahead != nil && p.aheadFrom == p.request.Cursor && take(<-ahead) == nil {
		page.CaughtUp = false // it may have been asked for long ago
		return page, ctx.Err()
	}
	err = p.fetch(ctx, p.request, take)
	return page, err
}

// readAhead takes the cursor from the start of an answer, where a node puts it.
func (p *feedPager) readAhead(ctx context.Context, answer []byte) {
	rest, found := bytes.CutPrefix(answer, []byte(`{"cursor":"`))
	cursor, rest, _ := bytes.Cut(rest, []byte(`"`))
	if !found || len(answer) < largeFeedPage || !bytes.HasPrefix(rest, []byte(`,"caught_up":false`)) {
		return
	}
	request, ahead := p.request, make(chan []byte, 1)
	request.Cursor, request.WaitMs = string(cursor), 0
	p.ahead, p.aheadFrom = ahead, request.Cursor
	go func() {
		var early []byte
		_ = p.fetch(ctx, request, func(answer []byte) error { // a failure that lasts is met again
			early = bytes.Clone(answer)
			return nil
		})
		ahead <- early
	}()
}

func (p *feedPager) fetch(ctx context.Context, request api.FeedRequest, take func(answer []byte) error) error {
	return p.client.persist(ctx, p.near, "reading the feed", func(ctx context.Context, n *node, _ bool) (time.Duration, error) {
		return p.post(ctx, n, request, feedWork+time.Duration(request.WaitMs)*time.Millisecond, take)
	})
}

func (p *feedPager) post(ctx context.Context, n *node, request api.FeedRequest, extra time.Duration, take func(answer []byte) error) (retryAfter time.Duration, _ error) {
	body, err := api.Encode(request)
	if err != nil {
		return 0, api.Errorf(api.CodeInvalid, "%v", err)
	}
	advice, err := p.client.requester.exchange(ctx, n, http.MethodPost, "/v1/feed", body, extra, p.header, take)
	return advice.retryAfter, err
}
