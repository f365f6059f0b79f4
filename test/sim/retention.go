package sim

import (
	"context"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// changeRetention is an operator who keeps setting other retentions, none below the first. The checker needs every turn of the run.
func (s *simulation) changeRetention(ctx context.Context) {
	r := env.Seeded(s.Seed, rollbackStream+2)
	for wake.After(ctx, between(r, time.Second, 15*time.Second)) {
		order := api.Settings{RetentionMs: new(between(r, s.Retention, 2*s.Retention).Milliseconds())}
		err := s.request(http.MethodPost, pick(r, s.machines...).url()+"/v1/cluster/settings", 5*time.Second, order, nil)
		s.log.Info("RETENTION", "ms", *order.RetentionMs, "err", err) // a fault may be in its way
	}
}
