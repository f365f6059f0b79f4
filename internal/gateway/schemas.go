package gateway

import (
	"context"
	"encoding/json"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
)

// Schemas is the cluster's record of schemas. Each method returns it as it then stands. Its errors are [*api.Error].
type Schemas interface {
	Record(context.Context) (json.RawMessage, error)
	Forget(context.Context, api.Forget) (json.RawMessage, error)
	// Gated is as in package members, for this node's program.
	Gated() (gated, disputed bool)
	// OutlinesOf asks a slice's host.
	OutlinesOf(context.Context, ident.Slice) (members.Program, error)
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
