package gateway

import (
	"context"
	"encoding/json"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Schemas is the cluster's record of schemas. Each method returns it as it then stands. Its errors are [*api.Error].
type Schemas interface {
	Record(context.Context) (json.RawMessage, error)
	Forget(context.Context, api.Forget) (json.RawMessage, error)
	// These are as in [members.Program]. GatedFrom is zero if the replies of the slice's host are disputed.
	Gated() (gated, disputed bool)
	GatedFrom(context.Context, ident.Slice) (ident.Token, error)
}

// schemas serves GET /v1/schemas.
func (g *Gateway) schemas(x *exchange) error { return respondWith(x, g.Schemas.Record) }

// forgetSchema serves POST /v1/schemas/forget.
func (g *Gateway) forgetSchema(x *exchange) error {
	var request api.Forget
	if err := x.readOrder(&request, `{"schema": NAME}, and perhaps "force"`); err != nil {
		return err
	}
	return respondWith(x, func(ctx context.Context) (json.RawMessage, error) { return g.Schemas.Forget(ctx, request) })
}
