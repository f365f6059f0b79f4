package sim

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/early"
)

const orderStream = dossierStream + 1<<10

// runOrders sends events that come too early beside the checker's load, until ctx ends.
func (s *simulation) runOrders(ctx context.Context) error {
	return early.Exercise(ctx, s.clientConfig(orderStream), env.Seeded(s.Seed, orderStream+1), s.unparkOrders)
}

func (s *simulation) clientConfig(stream uint64) client.Config {
	config := client.Config{Dial: s.net.Host(clientIP).Dial, Rand: env.Seeded(s.Seed, stream)}
	for _, m := range s.machines {
		config.URLs = append(config.URLs, m.url())
	}
	return config
}

// unparkOrders passes over errors, since it is called for as long as something is missing.
func (s *simulation) unparkOrders() {
	parked := s.machines[0].url() + "/v1/parked"
	for after, more := "", true; more; more = after != "" {
		var page api.StuckList
		_ = s.request(http.MethodGet, parked+"?after="+url.QueryEscape(after), 5*time.Second, nil, &page)
		for _, m := range page.Messages {
			if strings.HasPrefix(m.Actor, "order/") {
				_ = s.request(http.MethodPost, parked+"/retry", 5*time.Second, api.Unpark{Actor: m.Actor, ID: m.ID}, nil)
			}
		}
		after = page.Next
	}
}
