package main

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// addressFromBody returns the TYPE/KEY and the id of a send whose command line may name only a type.
func addressFromBody(ctx context.Context, conn *connection, target, message, id string, body []byte) (_, _ string, err error) {
	if strings.Contains(target, "/") {
		return target, id, nil
	}
	var pointers api.Webhook
	var key string
	if err := conn.get(ctx, api.WebhookPath(target, message), &pointers); err != nil && transient(err) {
		return "", "", err
	} else if pointers.KeyFrom == "" {
		return "", "", errors.Join(usagef("%q is not an actor: write TYPE/KEY, unless the message takes its key from its body", target), err)
	} else if err := pointers.Fill(body, &key, &id); err != nil {
		return "", "", err
	}
	return target + "/" + key, id, nil
}

// sendWithAnID gives a message that has none a random id or, if a node turns that down, the one in its body.
func sendWithAnID(ctx context.Context, cluster *client.Client, m client.Message) (id string, _ client.Ack, _ error) {
	drawn := m.ID == ""
	if drawn {
		m.ID = rand.Text()
	}
	ack, err := cluster.Send(ctx, m)
	if !drawn || !api.HasCode(err, api.CodeInvalid) || errors.Is(err, client.ErrUnknown) {
		return m.ID, ack, err
	}
	hook, _ := cluster.Webhook(ctx, m.Type, m.Name) // without an id from this, the first error stands
	if own, _ := hook.Message(m.Body); own.ID != "" {
		m.ID = own.ID
		ack, err = cluster.Send(ctx, m)
	}
	return m.ID, ack, err
}
