package client

import (
	"context"
	"errors"
	"reflect"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// outlineTries is how often a node's outlines are fetched for one answer. During a deploy, a
// load balancer may lead to a node of another release than the one that wrote it.
const outlineTries = 6

// decode reads a state, a reply or an item into a Go type. It fails rather than leave a field
// zero whose value the node keeps under another name: see package members.
func decode[T any](ctx context.Context, c *Client, from ident.Actor, outline string, data []byte, into *T) error {
	own := members.Of(reflect.TypeFor[T]())
	if err := clientjson.DecodeResponse(data, into); err != nil || !own.Ambiguous(data) {
		return err
	}
	check := func(p *members.Program) error {
		if p == nil || p.Outlines[outline] == nil {
			return members.ErrOtherWriter
		}
		return own.Check(data, p.Outlines[outline])
	}
	// Outlines that have every member of the answer are recent enough for it, however long ago they were fetched.
	err := check(c.outlines.Load())
	for try := 0; err != nil && (try == 0 || errors.Is(err, members.ErrOtherWriter) && try < outlineTries); try++ {
		fresh := new(members.Program)
		switch err := c.persist(ctx, from.Slice(), "asking for the nodes' types", c.fetch(members.Path, nil, fresh)); {
		case api.HasCode(err, api.CodeNotFound): // a node from before cluster version 11 cannot say
			return nil
		case err != nil:
			return err
		}
		c.outlines.Store(fresh)
		err = check(fresh)
	}
	if err != nil {
		var none T
		*into = none
	}
	return err
}
