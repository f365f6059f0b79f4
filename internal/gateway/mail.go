package gateway

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// listForgotten serves GET /v1/mail.
func (g parkedRoutes) listForgotten(x *exchange) error {
	return g.forgotten(x, x.r.URL.Query().Get("after"), nil)
}

// releaseMail serves POST /v1/mail/release.
func (g parkedRoutes) releaseMail(x *exchange) error {
	var order api.MailRelease
	if err := x.readOrder(&order, `{"history": ID, "after": NEXT, "traced": false}`); err != nil {
		return err
	}
	return g.forgotten(x, order.After, &order)
}

func (g parkedRoutes) forgotten(x *exchange, after string, release *api.MailRelease) error {
	if len(after) > maxStuckName {
		return invalid(`"after" must be the "next" of an earlier page`)
	}
	return respondWith(x, func(ctx context.Context) (api.ForgottenList, error) {
		return g.Parking.Forgotten(ctx, after, release)
	})
}
