package sim

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/dossier"
)

const dossierStream = ledgerStream + 1<<10

// runDossiers erases actors beside the checker's load, until ctx ends.
func (s *simulation) runDossiers(ctx context.Context) error {
	return dossier.Exercise(ctx, s.clientConfig(dossierStream), s.recorder, env.Seeded(s.Seed, dossierStream+1))
}
