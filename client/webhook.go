package client

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Webhook makes messages of one kind, whose ids and keys may be in their bodies: see [actor.IDFrom] and [actor.KeyFrom].
// A program that has the Go types needs none, and may give [Send] an empty id and key.
type Webhook struct {
	actorType, name string
	pointers        api.Webhook
}

// Webhook asks a node where a message's bodies have their ids and keys.
// Should a later release move those, sends get [CodeInvalid] until it is asked again.
func (c *Client) Webhook(ctx context.Context, actorType, message string) (Webhook, error) {
	w := Webhook{actorType: actorType, name: message}
	err := c.persist(ctx, 0, "looking up "+message, c.fetch(api.WebhookPath(actorType, message), nil, &w.pointers))
	return w, err
}

// Message addresses a body as it has come from outside. It leaves the Key or the ID empty if the message does not declare that.
func (w Webhook) Message(body []byte) (Message, error) {
	m := Message{Type: w.actorType, Name: w.name}
	var err *api.Error
	if m.Body, err = api.Unwrap(body); err != nil {
		return Message{}, err
	}
	return m.filled(w.pointers)
}

func (m Message) filled(pointers api.Webhook) (Message, error) {
	if err := pointers.Fill(m.Body, &m.Key, &m.ID); err != nil {
		return Message{}, err
	}
	return m, nil
}
