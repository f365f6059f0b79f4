package client

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

type (
	// Pending is what an actor waits for. Its Timers and its Outbox each stop at a hundred, and MoreTimers or MoreOutbox then says so.
	Pending = api.Pending
	// PendingTimer is a timer, which has a Name, or else a question or a call, which has an Exchange. A call has a Service too.
	PendingTimer = api.PendingTimer
	// PendingMail is a message to another actor that is not yet known to have had its turn.
	PendingMail = api.PendingMail
)

// Pending returns an actor's timers, its open questions and calls, and its undelivered mail.
func (c *Client) Pending(ctx context.Context, actorType, key string) (p Pending, err error) {
	err = c.get(ctx, ident.Actor{Type: actorType, Key: key}, "/pending", &p)
	return p, err
}
