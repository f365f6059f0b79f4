package gateway

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// holdService serves POST /v1/calls/hold.
func holdService(operator Operator) func(*exchange) error {
	const form = `{"service": NAME}`
	return func(x *exchange) error {
		var order api.ServiceHold
		if err := x.readOrder(&order, form); err != nil {
			return err
		} else if order.Service == "" || order.SinceMs != 0 {
			return invalid("%s takes %s", x.r.URL.Path, form)
		}
		return respondWith(x, func(ctx context.Context) (api.HeldService, error) {
			held, err := operator.HoldService(ctx, order)
			if err == nil && held.SinceMs == 0 {
				err = api.Errorf(api.CodeConflict, "the service was held, and somebody has released it again")
			}
			return held, err
		})
	}
}

// releaseService serves POST /v1/calls/release for one service.
func releaseService(x *exchange, operator Operator, order api.ReleaseCalls) error {
	if order.Hold != "" || order.Settled || order.AllLosses || order.Service == "" || order.SinceMs <= 0 {
		return invalid(`to release a service, give "service" and "since_ms" as GET /v1/calls has them, and no "hold"`)
	}
	return respondWith(x, func(ctx context.Context) (struct{}, error) {
		_, err := operator.HoldService(ctx, api.ServiceHold{Service: order.Service, SinceMs: order.SinceMs})
		return struct{}{}, err
	})
}
