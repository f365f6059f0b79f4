package client

import (
	"context"
	"errors"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// ErrErased means that a question was applied and saved, and that an erasure of its actor has since taken the reply.
var ErrErased = errors.New("the message is applied, but its reply has been erased")

// Erase erases an actor, and waits until its state, collections and timers, and the bodies and
// replies of its turns, are gone from every answer. The token needs the role "erase".
//
// An erasure is a message: it comes after this Client's earlier ones, and counts once for its id (see [Message.ID]).
// So to repeat it does not erase the turns that have come since.
func Erase[S any](ctx context.Context, c *Client, id string, key actor.Key[S]) error {
	actorType, err := typeName[S](c)
	if err == nil {
		_, err = c.Send(ctx, Erasure(actorType, string(key), id))
	}
	return err
}

// Erasure makes the [Message] that [Erase] would send, for [Client.Send] or [Client.Go].
func Erasure(actorType, key, id string) Message {
	return Message{Type: actorType, Key: key, Name: api.EraseMessage, ID: id, Body: []byte("{}")}
}
