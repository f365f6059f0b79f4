package chaos

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/ledger"
)

// isTestbed reports whether the nodes run test/testbed, and so have books, desks
// and rogues beside Parcelwise's actors.
func isTestbed(ctx context.Context, c *cluster.Cluster) (bool, error) {
	var description struct{ Paths map[string]json.RawMessage }
	if err := c.Nodes[0].Get(ctx, "/openapi.json", &description); err != nil {
		return false, fmt.Errorf("asking what actors the program has: %w", err)
	}
	return description.Paths["/v1/actors/desk/{key}/forward"] != nil, nil
}

// keepBooks runs the ledger's load through the Go client until ctx ends, and judges it.
func (r *Run) keepBooks(ctx context.Context, c *cluster.Cluster) error {
	config := client.Config{Types: []actor.Definition{ledger.Books}, Dial: c.Dial, Token: c.Credentials.Token, TLS: c.Credentials.TLS}
	for _, n := range c.Nodes {
		config.URLs = append(config.URLs, n.URL)
	}
	return ledger.Exercise(ctx, config, env.Seeded(r.Seed, 0))
}
