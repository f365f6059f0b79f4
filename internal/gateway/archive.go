package gateway

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Archive starts and stops the cluster's archive, and promotes a standby. Its errors are [*api.Error].
type Archive interface {
	Start(context.Context, api.StartArchive) (api.Archiving, error)
	// Stop returns the setting that it has ended, which is zero if there was none.
	Stop(context.Context, api.StopArchive) (api.Archiving, error)
	Standby(context.Context) (api.StandbyStatus, error)
	// Promote returns once the archive is sealed, with the seal's cut.
	Promote(context.Context, api.Promote) (api.CutTimes, error)
}

// startArchive serves POST /v1/archive/start.
func startArchive(archive Archive) func(*exchange) error {
	return func(x *exchange) error {
		var request api.StartArchive
		const form = `{"place": PLACE, "keep_ms": N, "base_every_ms": N, "cut_every_ms": N}`
		if err := x.readOrder(&request, form); err != nil {
			return err
		}
		ctx, cancel := x.workContext()
		defer cancel()
		started, err := archive.Start(ctx, request)
		if err != nil {
			return err
		}
		return x.respond(started)
	}
}

// stopArchive serves POST /v1/archive/stop.
func stopArchive(archive Archive) func(*exchange) error {
	return func(x *exchange) error {
		var request api.StopArchive
		if err := x.readOrder(&request, `{"revive": false}`); err != nil {
			return err
		}
		ctx, cancel := x.workContext()
		defer cancel()
		stopped, err := archive.Stop(ctx, request)
		if err != nil {
			return err
		}
		return x.respond(stopped)
	}
}

// showStandby serves GET /v1/standby.
func showStandby(archive Archive) func(*exchange) error {
	return func(x *exchange) error {
		ctx, cancel := x.workContext()
		defer cancel()
		status, err := archive.Standby(ctx)
		if err != nil {
			return err
		}
		return x.respond(status)
	}
}

// promoteStandby serves POST /v1/standby/promote.
func promoteStandby(archive Archive) func(*exchange) error {
	return func(x *exchange) error {
		var request api.Promote
		if err := x.readOrder(&request, `{"primary_is_down": true, "at_ms": N, "release_calls": false}`); err != nil {
			return err
		}
		if len(x.r.Header[api.HeaderTimeout]) == 0 {
			x.work = x.work.Add(api.PromotionTimeout - api.DefaultTimeout)
		}
		ctx, cancel := x.workContext()
		defer cancel()
		sealed, err := archive.Promote(ctx, request)
		if err != nil {
			return err
		}
		return x.respond(sealed)
	}
}
