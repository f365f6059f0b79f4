package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"strconv"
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
	asked   atomic.Uint64 // counts the requests
	byHost  sync.Map      // of *hostOutlines, by URL
	tenures sync.Map      // of tenure, by the slice at which a shard begins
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

// outlineHeader asks hosts to give their outlines with their values, unless those are T's.
func outlineHeader[T any]() http.Header {
	return http.Header{api.HeaderOutline: {strconv.FormatUint(members.Encode(reflect.TypeFor[T]()).Hash, 16)}}
}

// origin is what is known of the types that wrote an answer.
type origin struct {
	at      arrival
	writers []members.Outline // nil stands for hosts that have not said, and must be asked
	token   ident.Token       // of a reply
}

// originOf is for an answer that has just come, with these outlines or none.
func (c *Client) originOf(outlines []byte) origin {
	o := origin{at: c.outlines.now()}
	if len(outlines) == 0 || json.Unmarshal(outlines, &o.writers) != nil || len(o.writers) == 0 {
		o.writers = []members.Outline{nil}
	}
	return o
}

// decode is the one way from a state, a reply or an item to a Go type. It fails rather than leave
// a field zero whose value the node keeps under another name: see package members.
func decode[T any](ctx context.Context, c *Client, o origin, from ident.Actor, outline string, data []byte, into *T) error {
	own := members.Of(reflect.TypeFor[T]())
	if err := clientjson.DecodeResponse(data, into); err != nil {
		return err
	}
	if !own.Lacking(data) && !own.Hides() {
		return nil
	}
	check, suspect := checkFor(own, data, shownAgain(into))
	err := members.ErrOtherWriter
	for _, writer := range o.writers { // a page of the feed does not say which has written which state
		var verdict error
		if writer != nil {
			verdict = check(writer)
		} else if suspect {
			verdict = c.checkByAsking(ctx, o.at, from, outline, check)
		} else if o.token != 0 {
			verdict = c.checkByTenure(ctx, o, from, outline, check)
		}
		if errors.Is(verdict, members.ErrOtherWriter) {
			continue
		} else if err = verdict; err != nil {
			break
		}
	}
	if err != nil {
		var none T
		*into = none
	}
	return err
}

// checkFor returns the check of some JSON against its writer's outline. again is what the reader's type
// writes for it, whose own marshaler may add members. The JSON is suspect if it shows by itself that the types differ.
func checkFor(own members.Outline, data, again []byte) (check func(writer members.Outline) error, suspect bool) {
	var ambiguous, passedOver bool
	if !bytes.Equal(data, again) {
		ambiguous, passedOver = own.Ambiguous(data) && !members.Within(data, again), !members.NamesWithin(data, again)
		suspect = ambiguous || own.Hides() && passedOver || again != nil && !members.NamesWithin(again, data)
	}
	return func(writer members.Outline) error {
		switch err := own.CheckZeros(data, writer); {
		case err != nil:
			return err
		case !suspect:
			return own.CheckOmitted(data, writer)
		case ambiguous && passedOver:
			return cmp.Or(own.CheckHidden(writer), own.Check(data, writer))
		default:
			return cmp.Or(own.CheckHidden(writer), own.CheckReplaced(data, writer))
		}
	}, suspect
}

// checkByAsking is for a reply, and for the values of a host that gave no outline with them.
func (c *Client) checkByAsking(ctx context.Context, at arrival, from ident.Actor, outline string, check func(members.Outline) error) error {
	for range outlineTries {
		p, err := c.outlinesAfter(ctx, at, from)
		if p == nil {
			return err
		} else if writer := p.Outlines[outline]; writer != nil {
			if err := check(writer); !errors.Is(err, members.ErrOtherWriter) {
				return err
			}
		}
		at = c.outlines.now()
	}
	return members.ErrOtherWriter
}

// shownAgain is nil if a marshaler fails or panics, as it may for want of what only a node has set up.
func shownAgain(value any) (data []byte) {
	defer func() { _ = recover() }()
	data, _ = clientjson.Show(value)
	return data
}
