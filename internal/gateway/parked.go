package gateway

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Parking reaches the cluster's parked and refused messages. Its errors are [*api.Error].
type Parking interface {
	Redos
	ListStuck(ctx context.Context, refused bool, after string) (api.StuckList, error)
	Parked(ctx context.Context, a ident.Actor, id string) (api.Stuck, error)
	Unpark(ctx context.Context, a ident.Actor, id string, skip bool) (api.Unparked, error)
	// Forgotten gives a page of the mail that recoveries have forgotten, and with a release takes that off the list.
	Forgotten(ctx context.Context, after string, release *api.MailRelease) (api.ForgottenList, error)
}

// maxStuckName bounds a cursor, an address or an id. Real ones are far shorter.
const maxStuckName = 1 << 10

// parkedRoutes serves the messages that wait for an operator.
type parkedRoutes struct{ Parking Parking }

// listStuck serves GET /v1/parked, or GET /v1/refused.
func (g parkedRoutes) listStuck(refused bool) func(*exchange) error {
	return func(x *exchange) error {
		after := x.r.URL.Query().Get("after")
		if len(after) > maxStuckName {
			return invalid(`"after" must be the "next" of an earlier page`)
		}
		return respondWith(x, func(ctx context.Context) (api.StuckList, error) {
			return g.Parking.ListStuck(ctx, refused, after)
		})
	}
}

// showParked serves GET /v1/parked/message.
func (g parkedRoutes) showParked(x *exchange) error {
	query := x.r.URL.Query()
	actor, err := checkParked(query.Get("actor"), query.Get("id"))
	if err != nil {
		return err
	}
	return respondWith(x, func(ctx context.Context) (api.Stuck, error) {
		return g.Parking.Parked(ctx, actor, query.Get("id"))
	})
}

// unpark serves POST /v1/parked/retry, or POST /v1/parked/skip.
func (g parkedRoutes) unpark(skip bool) func(*exchange) error {
	return func(x *exchange) error {
		var order api.Unpark
		if err := x.readOrder(&order, `{"actor": "TYPE/KEY", "id": ID}`); err != nil {
			return err
		}
		actor, err := checkParked(order.Actor, order.ID)
		if err != nil {
			return err
		}
		ctx, cancel := x.workContext()
		defer cancel()
		turn, err := g.Parking.Unpark(ctx, actor, order.ID, skip)
		if err != nil {
			return err
		}
		return x.respond(turn)
	}
}

// checkParked takes an actor of any type: that the program lacks it may be the
// very reason why the message is parked.
func checkParked(address, id string) (ident.Actor, error) {
	actor, ok := ident.ParseActor(address)
	if !ok || id == "" || len(address)+len(id) > maxStuckName {
		return actor, invalid(`a parked message is named by "actor", as TYPE/KEY, and "id"; GET /v1/parked lists them`)
	}
	return actor, nil
}
