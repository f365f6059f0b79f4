package main

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// explainWithin bounds the questions about other actors, whose shards may be down.
const explainWithin = 3 * time.Second

// mailNotes say why each piece of an actor's pending mail waits, by its place in its list.
type mailNotes struct{ outbox, parked map[int]string }

// explainMail asks the receivers, since only they know what is parked.
func explainMail(ctx context.Context, conn *connection, cluster *client.Client, of ident.Actor, p client.Pending) mailNotes {
	ctx, cancel := context.WithTimeout(ctx, explainWithin)
	defer cancel()
	notes := mailNotes{map[int]string{}, map[int]string{}}
	for i, m := range p.Parked {
		notes.parked[i] = whyParked(ctx, conn, of.String(), m.ID)
	}
	for i, m := range p.Outbox {
		there, err := pendingOf(ctx, cluster, m.To)
		if err != nil {
			notes.outbox[i] = "its receiver could not be asked"
			continue
		}
		at := slices.IndexFunc(there.Parked, func(p api.ParkedMail) bool { return p.From == of.String() })
		if at < 0 {
			continue
		}
		if parked := there.Parked[at]; parked.Number == m.Number {
			notes.outbox[i] = whyParked(ctx, conn, m.To, parked.ID)
		} else if parked.Number < m.Number {
			notes.outbox[i] = fmt.Sprintf("behind mail %d, which is parked", parked.Number)
		}
	}
	return notes
}

func pendingOf(ctx context.Context, cluster *client.Client, address string) (client.Pending, error) {
	actor, err := parseActor(address)
	if err != nil {
		return client.Pending{}, err
	}
	return cluster.Pending(ctx, actor.Type, actor.Key)
}

// whyParked leaves the reason out if it cannot be read, as by a limited token.
func whyParked(ctx context.Context, conn *connection, actor, id string) string {
	var m api.Stuck
	query := url.Values{"actor": {actor}, "id": {id}}
	if conn.get(ctx, "/v1/parked/message?"+query.Encode(), &m) != nil {
		return "parked as " + id
	}
	return printable(fmt.Sprintf("parked as %s: %.160s", id, m.Reason))
}
