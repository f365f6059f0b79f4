package gateway

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Archive starts and stops the cluster's archive. Its errors are [*api.Error].
type Archive interface {
	Start(context.Context, api.StartArchive) (api.Archiving, error)
	// Stop returns the setting that it has ended, which is zero if there was none.
	Stop(context.Context) (api.Archiving, error)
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
		if err := x.readOrder(new(struct{}), `{}`); err != nil {
			return err
		}
		ctx, cancel := x.workContext()
		defer cancel()
		stopped, err := archive.Stop(ctx)
		if err != nil {
			return err
		}
		return x.respond(stopped)
	}
}
