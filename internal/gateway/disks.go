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
	const form = `{"disks_never_restored": true or false}, or {"retention_ms": N}`
	var request api.Settings
	if err := x.readOrder(&request, form); err != nil {
		return err
	} else if (request.DisksNeverRestored == nil) == (request.RetentionMs == nil) {
		return invalid("%s takes %s", x.r.URL.Path, form)
	}
	ctx, cancel := x.workContext()
	defer cancel()
	var err error
	if request.RetentionMs != nil {
		err = g.Operator.SetRetention(ctx, *request.RetentionMs)
	} else {
		err = g.Disks.SetDisksNeverRestored(ctx, *request.DisksNeverRestored)
	}
	if err != nil {
		return err
	}
	return g.status(x)
}
