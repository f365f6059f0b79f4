package client

import (
	"context"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
)

// A reply that leaves out an enum is read as the reader's 0, which is right only if its writer had the same.
// A first answer is the running build's, so its host's outline shows that. A repeat may be any earlier build's,
// and only the gate on deploys can speak for those, from cluster version 13 on.

// replyGuard is what a slice's host has said of its replies, after one that had this token.
type replyGuard struct {
	token     ident.Token
	gatedFrom ident.Token // as in [members.Program]
	disputed  bool        // likewise
}

// guardKey is a repeat's slice. Of a first answer only the host matters, so there it is the first slice of the shard.
type guardKey struct {
	slice    ident.Slice
	isRepeat bool
}

// checkOmittedEnum is for a reply that has passed the check against an outline. enum is empty if it omits none.
func (c *Client) checkOmittedEnum(ctx context.Context, o origin, from ident.Actor, enum string) error {
	if enum == "" {
		return nil
	}
	guard, err := c.guardOf(ctx, o, from)
	const doubt = "the node may leave out the field %q when it is 0, and nothing shows which name that had, " +
		"since %s; Client.Send gives the reply as it is"
	switch {
	case err != nil:
		return err
	case guard.disputed:
		return fmt.Errorf(doubt, enum, "`keelhaul schema list` has replies that disagree")
	case o.reply.Duplicate && (guard.gatedFrom == 0 || o.reply.Token < guard.gatedFrom):
		return fmt.Errorf(doubt, enum, "this is a repeat, whose first reply is from before cluster version 13")
	}
	return nil
}

// guardOf asks again under each new token. That may be a host which was running as the version rose,
// and whose release the gate has therefore never judged.
func (c *Client) guardOf(ctx context.Context, o origin, from ident.Actor) (replyGuard, error) {
	slice := from.Slice()
	key := guardKey{slice, o.reply.Duplicate}
	if !key.isRepeat {
		if c.outlines.gated.Load() == nil {
			p, err := c.outlinesAfter(ctx, o.at, from) // the check has just fetched them
			return replyGuard{disputed: err == nil && p.Disputed}, err
		}
		c.mu.Lock()
		key.slice = c.routing.find(slice).start
		c.mu.Unlock()
	}
	entry, _ := c.outlines.guards.Load(key)
	if known, _ := entry.(replyGuard); o.reply.Token <= known.token {
		return known, nil
	}
	var p members.Program
	path := fmt.Sprint(members.Path, "?slice=", uint32(slice))
	err := c.persist(ctx, slice, "asking for the nodes' types", c.fetch(path, nil, &p))
	guard := replyGuard{token: o.reply.Token, gatedFrom: p.GatedFrom, disputed: p.Disputed}
	if err == nil && guard.gatedFrom != 0 {
		c.outlines.guards.Store(key, guard)
	}
	return guard, err
}
