package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// outlineTries is how often a node's outlines are fetched for one answer. During a deploy, a
// load balancer may lead to a node of another release than the one that wrote it.
const outlineTries = 6

// outlines has what each host last said of its types. That counts only for the answers which had
// arrived when it was asked, since a deploy may come at any time. Those share one request.
type outlines struct {
	asked  atomic.Uint64 // counts the requests
	byHost sync.Map      // of *hostOutlines, by URL
}

type hostOutlines struct {
	lock    chan struct{}
	request uint64           // the number of the one that got program
	program *members.Program // nil if the node is from before cluster version 11, and cannot say
}

// arrival is how many requests for outlines had begun when an answer came.
type arrival uint64

func (o *outlines) now() arrival { return arrival(o.asked.Load()) }

// outlinesAfter returns those of an actor's host.
func (c *Client) outlinesAfter(ctx context.Context, at arrival, of ident.Actor) (*members.Program, error) {
	c.mu.Lock()
	host := c.pick(c.route(of.Slice()), 0).url
	c.mu.Unlock()
	entry, known := c.outlines.byHost.Load(host)
	if !known {
		entry, _ = c.outlines.byHost.LoadOrStore(host, &hostOutlines{lock: make(chan struct{}, 1)})
	}
	h := entry.(*hostOutlines)
	select {
	case h.lock <- struct{}{}:
		defer func() { <-h.lock }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if h.request <= uint64(at) {
		request, fresh := c.outlines.asked.Add(1), new(members.Program)
		if err := c.persist(ctx, of.Slice(), "asking for the nodes' types", c.fetch(members.Path, nil, fresh)); api.HasCode(err, api.CodeNotFound) {
			fresh = nil
		} else if err != nil {
			return nil, err
		}
		h.request, h.program = request, fresh
	}
	return h.program, nil
}

// decode is the one way from a state, a reply or an item to a Go type. It fails rather than leave
// a field zero whose value the node keeps under another name: see package members.
func decode[T any](ctx context.Context, c *Client, at arrival, from ident.Actor, outline string, data []byte, into *T) error {
	own := members.Of(reflect.TypeFor[T]())
	if err := clientjson.DecodeResponse(data, into); err != nil {
		return err
	}
	if !own.Lacking(data) && !own.Hides() {
		return nil
	}
	again := shownAgain(into) // its own marshaler may add members
	if bytes.Equal(data, again) {
		return nil
	}
	ambiguous := own.Ambiguous(data) && !members.Within(data, again)
	passedOver := own.Hides() && !members.NamesWithin(data, again)
	if missed := again != nil && !members.NamesWithin(again, data); !ambiguous && !passedOver && !missed {
		return nil
	}
	check := func() error {
		switch p, err := c.outlinesAfter(ctx, at, from); {
		case p == nil:
			return err
		case p.Outlines[outline] == nil:
			return members.ErrOtherWriter
		case ambiguous && !members.NamesWithin(data, again):
			return cmp.Or(own.CheckHidden(p.Outlines[outline]), own.Check(data, p.Outlines[outline]))
		default:
			return cmp.Or(own.CheckHidden(p.Outlines[outline]), own.CheckReplaced(data, p.Outlines[outline]))
		}
	}
	err := check()
	for try := 1; errors.Is(err, members.ErrOtherWriter) && try < outlineTries; try++ {
		at = c.outlines.now()
		err = check()
	}
	if err != nil {
		var none T
		*into = none
	}
	return err
}

// shownAgain is nil if a marshaler fails or panics, as it may for want of what only a node has set up.
func shownAgain(value any) (data []byte) {
	defer func() { _ = recover() }()
	data, _ = clientjson.Show(value)
	return data
}
