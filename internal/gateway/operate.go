package gateway

import (
	"context"

	"github.com/go-json-experiment/json"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Operator changes the cluster's shape. Its errors are [*api.Error].
type Operator interface {
	ChangeNode(context.Context, api.NodeChange) error
	Recover(context.Context, api.Recover) (api.Recovery, error)
	ReleaseCalls(context.Context, api.ReleaseCalls) error
	SetRetention(ctx context.Context, ms int64) error
	ConfirmSettings(ctx context.Context, history string) error
	// HoldService holds one or, if the order has a date, ends the hold that began then.
	// It returns the date of the hold that is in force afterwards.
	HoldService(context.Context, api.ServiceHold) (api.HeldService, error)
}

const maxOrderBytes = 4 << 10

// readOrder decodes an operator's request strictly. It cannot be undone, so a
// misspelt field must not pass for a default.
func (x *exchange) readOrder(request any, form string) error {
	return x.readOrderUpTo(maxOrderBytes, request, form)
}

func (x *exchange) readOrderUpTo(limit int, request any, form string) error {
	body, bad := x.readBody(limit)
	if bad != nil {
		return bad
	}
	if err := json.Unmarshal(api.TrimBOM(body), request, json.RejectUnknownMembers(true)); err != nil {
		return invalid("%s takes %s: %.200s", x.r.URL.Path, form, err)
	}
	return nil
}

// operatorRoutes serves the orders that change the cluster.
type operatorRoutes struct {
	Operator Operator
	Disks    Disks
	status   func(*exchange) error // answers with the cluster's
}

// changeNode serves POST /v1/cluster/nodes.
func (g operatorRoutes) changeNode(x *exchange) error {
	var change api.NodeChange
	if err := x.readOrder(&change, `{"name": NAME, "action": "drain", "resume" or "remove"}`); err != nil {
		return err
	}
	ctx, cancel := x.workContext()
	defer cancel()
	if err := g.Operator.ChangeNode(ctx, change); err != nil {
		return err
	}
	return g.status(x)
}

// recoverShards serves POST /v1/cluster/recover.
func (g operatorRoutes) recoverShards(x *exchange) error {
	var request api.Recover
	if err := x.readOrder(&request, `{} to see the plan, or {"confirm": ...} to carry it out, and perhaps "old_folders", "members_gone", "overwrite" and "tokens_above"`); err != nil {
		return err
	}
	ctx, cancel := x.workContext()
	defer cancel()
	plan, err := g.Operator.Recover(ctx, request)
	if err != nil {
		return err
	}
	return x.respond(plan)
}
