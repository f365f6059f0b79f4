package gateway

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Disks takes an operator's word about the cluster's disks. Its errors are [*api.Error].
type Disks interface {
	VouchAll(context.Context, api.VouchAll) api.Vouchers
	SetDisksNeverRestored(context.Context, bool) error
}

// vouchAll serves POST /v1/cluster/vouch-all.
func (g operatorRoutes) vouchAll(x *exchange) error {
	var request api.VouchAll
	if err := x.readOrder(&request, `{} to list the nodes that wait, or {"confirm": true} to vouch for them`); err != nil {
		return err
	}
	ctx, cancel := x.workContext()
	defer cancel()
	return x.respond(g.Disks.VouchAll(ctx, request))
}

// changeSettings serves POST /v1/cluster/settings.
func (g operatorRoutes) changeSettings(x *exchange) error {
	const form = `{"disks_never_restored": true or false}, {"retention_ms": N}, or {"confirm": "HISTORY"}`
	var request api.Settings
	if err := x.readOrder(&request, form); err != nil {
		return err
	}
	ctx, cancel := x.workContext()
	defer cancel()
	var err error
	switch request { // exactly one is given
	case api.Settings{}:
		err = invalid("%s takes %s", x.r.URL.Path, form)
	case api.Settings{RetentionMs: request.RetentionMs}:
		err = g.Operator.SetRetention(ctx, *request.RetentionMs)
	case api.Settings{DisksNeverRestored: request.DisksNeverRestored}:
		err = g.Disks.SetDisksNeverRestored(ctx, *request.DisksNeverRestored)
	case api.Settings{Confirm: request.Confirm}:
		err = g.Operator.ConfirmSettings(ctx, *request.Confirm)
	default:
		err = invalid("%s takes only one of %s", x.r.URL.Path, form)
	}
	if err != nil {
		return err
	}
	return g.status(x)
}
