package client

import (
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
	asked  atomic.Uint64 // counts the requests
	byHost sync.Map      // of *hostOutlines, by URL
	// gated is the latest of them that also holds for what later releases omit from their replies.
	gated   atomic.Pointer[members.Program]
	writers sync.Map // of []replyWriter, newest first, by writerKey
}

// passes reports whether the gated outlines show a reply that only omits fields to be sound.
func (o *outlines) passes(outline string, reading *members.Reading) bool {
	p := o.gated.Load()
	return p != nil && p.Outlines[outline] != nil && reading.Check(p.Outlines[outline]) == nil
}

type hostOutlines struct {
	lock    chan struct{}
	request uint64 // the number of the one that got program
	program *members.Program
}

// arrival is how many requests for outlines had begun when an answer came.
type arrival uint64

func (o *outlines) now() arrival { return arrival(o.asked.Load()) }

// outlinesAfter returns those of an actor's host.
func (c *Client) outlinesAfter(ctx context.Context, at arrival, of ident.Actor) (*members.Program, error) {
	c.mu.Lock()
	host := c.routing.pick(c.routing.route(of.Slice()), 0).url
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
		if err := c.persist(ctx, of.Slice(), "asking for the nodes' types", c.fetch(members.Path, nil, fresh)); err != nil {
			return nil, err
		}
		h.request, h.program = request, fresh
		if fresh.Gated {
			c.outlines.gated.Store(fresh)
		}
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
	reply   *Ack              // unless nil, so no host has compared its type with the reader's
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
	if err := clientjson.DecodeResponse(data, into); err != nil {
		return err
	}
	reading := members.Read(data, into, shownAgain)
	if reading == nil {
		return nil
	}
	err := members.ErrOtherWriter
	for _, writer := range o.writers { // a page of the feed does not say which has written which state
		var verdict error
		if writer != nil {
			verdict = reading.Check(writer)
		} else if reading.Suspect() || o.reply != nil && !c.outlines.passes(outline, reading) {
			verdict = c.checkByAsking(ctx, o.at, from, outline, reading.Check)
		}
		if errors.Is(verdict, members.ErrOtherWriter) {
			continue
		} else if err = verdict; err != nil {
			break
		}
	}
	if err == nil && o.reply != nil {
		err = c.checkOmittedEnum(ctx, o.reply, from, outline, reading)
	}
	if err != nil {
		var none T
		*into = none
	}
	return err
}

// checkByAsking is for a reply, and for the values of a host that gave no outline with them, as it has the reader's own.
func (c *Client) checkByAsking(ctx context.Context, at arrival, from ident.Actor, outline string, check func(members.Outline) error) error {
	for range outlineTries {
		p, err := c.outlinesAfter(ctx, at, from)
		if err != nil {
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
