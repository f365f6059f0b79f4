package client

import (
	"context"
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
)

// A reply that only omits a field looks sound, though the field may have moved to another that is omitted too. Such replies
// are too common to ask about each. But a shard gets another release only with another host, and so with another token.

// tenure has the outlines that were fetched after the first such reply with a token, or nil if they were refused.
type tenure struct {
	token   ident.Token
	program *members.Program
}

// checkByTenure passes a reply if no outline can be had within one attempt's time: its turn has been taken, and nothing speaks against it.
func (c *Client) checkByTenure(ctx context.Context, o origin, from ident.Actor, outline string, check func(members.Outline) error) error {
	c.mu.Lock()
	shard := c.routing.find(from.Slice()).start
	c.mu.Unlock()
	entry, _ := c.outlines.tenures.Load(shard)
	t, _ := entry.(tenure)
	if t.token != o.token {
		ctx, cancel := context.WithTimeout(ctx, c.requester.attemptTimeout)
		defer cancel()
		program, err := c.outlinesAfter(ctx, o.at, from)
		if err != nil && (ctx.Err() != nil || errors.Is(err, ErrClosed)) {
			return nil
		}
		t = tenure{o.token, program}
		c.outlines.tenures.Store(shard, t)
	}
	if t.program == nil || t.program.Outlines[outline] == nil {
		return nil
	}
	err := check(t.program.Outlines[outline])
	if err != nil {
		c.outlines.tenures.Delete(shard) // a balancer may have led to another release than the host's
	}
	return err
}
