package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"reflect"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// ErrBadReply means that a question was applied and saved, but that its reply
// does not fit the Go type that this program has for it.
var ErrBadReply = errors.New("the message is applied, but its reply cannot be decoded")

// Send sends m to an actor under the given id (see [Message.ID]), and waits
// until it is applied and saved. The id may be empty if m has [actor.IDFrom], and the key if it has [actor.KeyFrom].
func Send[S any](ctx context.Context, c *Client, id string, to actor.Key[S], m actor.Message[S]) error {
	message, err := Encode(c, id, to, m)
	if err == nil {
		_, err = c.Send(ctx, message)
	}
	return err
}

// Ask is [Send] for a message that has a reply. A repeated id gets the first
// reply again.
func Ask[S, R any](ctx context.Context, c *Client, id string, to actor.Key[S], q actor.Question[S, R]) (R, error) {
	var reply R
	message, err := EncodeQuestion(c, id, to, q)
	if err != nil {
		return reply, err
	}
	ack, err := c.Send(ctx, message)
	if err != nil {
		return reply, err
	} else if ack.Erased {
		return reply, ErrErased
	}
	origin := c.originOf(nil)
	origin.reply = &ack
	if err := decode(ctx, c, origin, ident.Actor{Type: message.Type, Key: message.Key}, members.Reply(message.Type, message.Name), ack.Reply, &reply); err != nil {
		return reply, fmt.Errorf("%w: %w", ErrBadReply, err)
	}
	return reply, nil
}

// Encode makes the [Message] that [Send] would send, for [Client.Go] or to set
// its Ordering.
func Encode[S any](c *Client, id string, to actor.Key[S], m actor.Message[S]) (Message, error) {
	return encode(c, id, to, m)
}

// EncodeQuestion is [Encode] for a message that has a reply.
func EncodeQuestion[S, R any](c *Client, id string, to actor.Key[S], q actor.Question[S, R]) (Message, error) {
	return encode(c, id, to, q)
}

func encode[S any](c *Client, id string, to actor.Key[S], m any) (Message, error) {
	actorType, err := typeName[S](c)
	if err != nil {
		return Message{}, err
	}
	name, handler, err := c.names.Handler(reflect.TypeFor[S](), m)
	if err != nil {
		return Message{}, err
	}
	body, err := clientjson.EncodeRequest(m)
	if err != nil {
		return Message{}, fmt.Errorf("encoding the message %q: %w", name, err)
	}
	return Message{Type: actorType, Key: string(to), Name: name, ID: id, Body: body}.filled(api.Webhook{IDFrom: handler.IDFrom, KeyFrom: handler.KeyFrom})
}

// Read returns an actor's state, as [Client.Read] does. The nodes' type may have more fields than S,
// or fewer. If it has renamed or moved one, Read fails rather than give a zero, as [Ask] and [Items] do.
func Read[S any](ctx context.Context, c *Client, key actor.Key[S]) (S, error) {
	var state S
	actorType, err := typeName[S](c)
	if err != nil {
		return state, err
	}
	var read State
	of := ident.Actor{Type: actorType, Key: string(key)}
	if err := c.getWith(ctx, of, "", outlineHeader[S](), &read); err != nil {
		return state, err
	}
	if err := decode(ctx, c, c.originOf(read.Outlines), of, members.State(actorType), read.State, &state); err != nil {
		return state, fmt.Errorf("decoding the state of %s/%s: %w", actorType, key, err)
	}
	return state, nil
}

// History yields an actor's turns, as [Client.History] does.
func History[S any](ctx context.Context, c *Client, key actor.Key[S], from uint64) iter.Seq2[Turn, error] {
	actorType, err := typeName[S](c)
	if err != nil {
		return failed[Turn](err)
	}
	return c.History(ctx, actorType, string(key), from)
}

// Watch yields an actor's turns as they are committed, as [Client.Watch] does.
func Watch[S any](ctx context.Context, c *Client, key actor.Key[S], from uint64) iter.Seq2[Turn, error] {
	actorType, err := typeName[S](c)
	if err != nil {
		return failed[Turn](err)
	}
	return c.Watch(ctx, actorType, string(key), from)
}

// List yields the keys of the actors whose state is S, as [Client.List] does.
func List[S any](ctx context.Context, c *Client) iter.Seq2[actor.Key[S], error] {
	actorType, err := typeName[S](c)
	if err != nil {
		return failed[actor.Key[S]](err)
	}
	return func(yield func(actor.Key[S], error) bool) {
		for listed, err := range c.List(ctx, actorType) {
			if !yield(actor.Key[S](listed.Key), err) {
				return
			}
		}
	}
}

// Items yields the items of an actor's collection, as [Client.Items] does.
func Items[S any, K ~string, V any](ctx context.Context, c *Client, key actor.Key[S], of actor.Collection[S, K, V], after K) iter.Seq2[Item[K, V], error] {
	actorType, err := typeName[S](c)
	if err != nil {
		return failed[Item[K, V]](err)
	}
	return items[K, V](ctx, c, ident.Actor{Type: actorType, Key: string(key)}, string(of), string(after))
}

func typeName[S any](c *Client) (string, error) {
	name, err := c.names.Type(reflect.TypeFor[S]())
	if err != nil {
		return "", fmt.Errorf("client: %w, in Config.Types", err)
	}
	return name, nil
}
