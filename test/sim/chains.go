package sim

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/chains"
)

const chainStream = orderStream + 1<<10

// runChains sends bursts with redeliveries in the Go client's default order beside the checker's load, until ctx ends.
func (s *simulation) runChains(ctx context.Context) error {
	return chains.Exercise(ctx, s.clientConfig(chainStream), env.Seeded(s.Seed, chainStream+1))
}
