package gateway

import (
	"context"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Calls reaches the cluster's pending calls to services. Its errors are [*api.Error].
type Calls interface {
	ListCalls(ctx context.Context, failing bool, after string) (api.CallList, error)
	CallKeys(ctx context.Context, after string) (api.CallKeys, error)
	Released(hold string) bool
	EndCall(ctx context.Context, a ident.Actor, order api.EndCall) error
}

// callRoutes serves /v1/calls.
type callRoutes struct {
	Calls    Calls
	Parking  Parking
	Operator Operator
}

// listCalls serves GET /v1/calls.
func (g callRoutes) listCalls(x *exchange) error {
	query := x.r.URL.Query()
	after, failing := query.Get("after"), query.Get("failing")
	if len(after) > maxStuckName {
		return invalid(`"after" must be the "next" of an earlier page`)
	} else if failing != "" && failing != "true" && failing != "false" {
		return invalid(`"failing" must be true or false`)
	}
	return respondWith(x, func(ctx context.Context) (api.CallList, error) {
		return g.Calls.ListCalls(ctx, failing == "true", after)
	})
}

// callKeys serves GET /v1/calls/keys.
func (g callRoutes) callKeys(x *exchange) error {
	return respondWith(x, func(ctx context.Context) (api.CallKeys, error) {
		return g.Calls.CallKeys(ctx, x.r.URL.Query().Get("after"))
	})
}

// endCall serves POST /v1/calls/answer, or POST /v1/calls/skip.
func (g callRoutes) endCall(answer bool) func(*exchange) error {
	form := `{"actor": "TYPE/KEY", "id": ID}`
	if answer {
		form = `{"actor": "TYPE/KEY", "id": ID}, and either "reply": JSON or "refusal": REASON`
	}
	return func(x *exchange) error {
		var order api.EndCall
		if err := x.readOrder(&order, form); err != nil {
			return err
		}
		actor, ok := ident.ParseActor(order.Actor)
		replies, refuses := len(order.Reply) > 0, order.Refusal != ""
		if !ok || order.ID == "" || replies && refuses || answer != (replies || refuses) {
			return invalid("%s takes %s; GET /v1/calls lists the calls", x.r.URL.Path, form)
		}
		ctx, cancel := x.workContext()
		defer cancel()
		if err := g.Calls.EndCall(ctx, actor, order); err != nil {
			return err
		}
		return x.respond(struct{}{})
	}
}

// releaseCalls serves POST /v1/calls/release.
func (g callRoutes) releaseCalls(x *exchange) error {
	var order api.ReleaseCalls
	if err := x.readOrder(&order, `{"hold": ID, "settled": false}, or {"service": NAME, "since_ms": DATE}`); err != nil {
		return err
	} else if order.Service != "" || order.SinceMs != 0 {
		return releaseService(x, g.Operator, order)
	}
	ctx, cancel := x.workContext()
	defer cancel()
	if err := refuseDoubtfulMail(ctx, g.Calls, g.Parking, order.Hold); err != nil {
		return err
	}
	if err := g.Operator.ReleaseCalls(ctx, order); err != nil {
		return err
	}
	return x.respond(struct{}{})
}

// refuseDoubtfulMail keeps a hold from ending while mail waits for a verdict. Its retry may make a lost call again
// under another key, and only the calls that are made under the hold are parked for that.
func refuseDoubtfulMail(ctx context.Context, calls Calls, parking Parking, hold string) error {
	if calls.Released(hold) { // a release may be repeated
		return nil
	}
	for after := ""; ; {
		page, err := parking.ListStuck(ctx, false, after)
		if err != nil {
			return err
		} else if len(page.Unreachable) > 0 {
			const why = "nothing was released, since the shards %v did not say whether they have parked mail"
			return api.Errorf(api.CodeUnavailable, why, page.Unreachable)
		} else if i := slices.IndexFunc(page.Messages, api.Stuck.IsDoubtfulMail); i >= 0 {
			const why = "nothing was released, since mail that may be a repeat is parked, such as %s of %s, " +
				"and it may yet make calls; retry or skip it first: see `keelhaul parked` and `keelhaul mail`"
			return api.Errorf(api.CodeConflict, why, page.Messages[i].ID, page.Messages[i].Actor)
		}
		after = page.Next
		if after == "" {
			return nil
		}
	}
}
