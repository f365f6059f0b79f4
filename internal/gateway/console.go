package gateway

import (
	"context"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway/console"
)

// Monitor gathers the nodes' reports. Its errors are [*api.Error].
type Monitor interface {
	Vitals(context.Context) (*api.Vitals, error)
}

type vitalsRoute struct{ Monitor Monitor }

// vitals serves GET /v1/cluster/vitals.
func (g vitalsRoute) vitals(x *exchange) error {
	ctx, cancel := x.workContext()
	defer cancel()
	v, err := g.Monitor.Vitals(ctx)
	if err != nil {
		return err
	}
	return x.respond(v)
}

// consoleFile serves one of the console's files. Anyone may ask, so it bypasses
// the budget, which strangers must not be able to use up.
func consoleFile(f console.File) func(*exchange) error {
	read := sync.OnceValues(f.Read)
	return func(x *exchange) error {
		body, err := read()
		if err != nil {
			return err
		}
		header := x.w.Header()
		header.Set("Content-Security-Policy", console.Policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-cache")
		x.writeShared([]string{f.ContentType}, body)
		return nil
	}
}
