package sim

import (
	"context"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/dossier"
)

const dossierStream = ledgerStream + 1<<10

// runDossiers erases actors beside the checker's load, until ctx ends.
func (s *simulation) runDossiers(ctx context.Context) error {
	config := client.Config{Dial: s.net.Host(clientIP).Dial, Rand: env.Seeded(s.Seed, dossierStream)}
	for _, m := range s.machines {
		config.URLs = append(config.URLs, m.url())
	}
	return dossier.Exercise(ctx, config, s.recorder, env.Seeded(s.Seed, dossierStream+1))
}
