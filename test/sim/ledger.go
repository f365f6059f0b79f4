package sim

import (
	"context"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/ledger"
)

// ledgerStream is apart from the random streams of the machines.
const ledgerStream = 1 << 20

// runLedger runs a second load beside the checker's, through the Go client, until
// ctx ends: watchers, collections and actors that end. It then judges it.
func (s *simulation) runLedger(ctx context.Context) error {
	config := client.Config{Types: []actor.Definition{ledger.Books}, Dial: s.net.Host(clientIP).Dial, Rand: env.Seeded(s.Seed, ledgerStream)}
	for _, m := range s.machines {
		config.URLs = append(config.URLs, m.url())
	}
	return ledger.Exercise(ctx, config, env.Seeded(s.Seed, ledgerStream+1))
}
