package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
)

// A reply that leaves out an enum is read as the reader's 0, which is right only if its writer had the same.
// A reply has its writer's token. So the host that has that token can speak for it, and from cluster version 13 on
// the gate on deploys lets any later host do so. Another node's outline, as a balancer may give it, is no proof.

// hostsKept is for the replies that are still on their way when a shard gets a new host.
const hostsKept = 4

// replyWriter is what one host has said of one kind of reply.
type replyWriter struct {
	members.Tenure
	outline members.Outline
}

// writerKey has the first slice of a shard, as far as the client knows, and the name of an outline.
type writerKey struct {
	shard   ident.Slice
	outline string
}

// hasAnswerFor reports whether to ask again could add nothing.
func (w replyWriter) hasAnswerFor(slice ident.Slice, token ident.Token) bool {
	return w.Slices.Contains(slice) && (token == w.Token || token < w.Token && w.GatedFrom != 0)
}

// checkOmittedEnum is for a reply that has passed the check against some node's outline.
func (c *Client) checkOmittedEnum(ctx context.Context, reply *Ack, from ident.Actor, outline string,
	reading *members.Reading) error {
	enum := reading.OmittedEnum()
	if enum == "" {
		return nil
	}
	w, err := c.writerOf(ctx, from.Slice(), reply.Token, outline)
	const doubt = "the node may leave out the field %q when it is 0, and nothing shows which name that had, " +
		"since %s; Client.Send gives the reply as it is"
	switch {
	case err != nil:
		return err
	case w.Disputed:
		return fmt.Errorf(doubt, enum, "`keelhaul schema list` has replies that disagree")
	case w.Token == 0:
		return fmt.Errorf(doubt, enum, "nodes from before Keelhaul 0.1.0 do not say whose types they give")
	case reply.Token != w.Token && (w.GatedFrom == 0 || reply.Token < w.GatedFrom):
		return fmt.Errorf(doubt, enum, "the reply is of an earlier host, from before cluster version 13")
	case w.outline == nil: // its release has dropped the question
		return nil
	}
	if err := reading.Check(w.outline); !errors.Is(err, members.ErrOtherWriter) { // enums are compared first
		return err
	}
	return nil
}

// writerOf asks again under each new token. That may be a host which was running as the version rose,
// and whose release the gate has therefore never judged.
func (c *Client) writerOf(ctx context.Context, slice ident.Slice, token ident.Token,
	outline string) (replyWriter, error) {
	c.mu.Lock()
	key := writerKey{c.routing.find(slice).start, outline}
	c.mu.Unlock()
	entry, _ := c.outlines.writers.Load(key)
	known, _ := entry.([]replyWriter)
	for _, w := range known {
		if w.hasAnswerFor(slice, token) {
			return w, nil
		}
	}
	var p members.Program
	path := fmt.Sprint(members.Path, "?slice=", uint32(slice))
	err := c.persist(ctx, slice, "asking for the nodes' types", c.fetch(path, nil, &p))
	w := replyWriter{p.Host, p.Outlines[outline]}
	if err == nil && !w.Disputed && w.hasAnswerFor(slice, token) {
		c.outlines.writers.Store(key, append([]replyWriter{w}, known[:min(len(known), hostsKept-1)]...))
	}
	return w, err
}
