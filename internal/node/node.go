// Package node assembles the runtime's parts into one running node, and decides
// when it may take part in the cluster. It has no protocol of its own.
//
// A node's life goes through these states, and /readyz names the one it is in:
//
//	opening ─▶ no table ─(init, or admitted)─┬─▶ in the majority ◀─▶ in a minority
//	   │                                     │          │
//	   └─────▶ checking its disk ─(trusted)──┘          └─(ctx ends)─▶ leaving
//
// The identity belongs to the disk, and every part is built around it. So when
// the disk turns out to be stale the whole life ends, and the next begins on an
// empty disk in the same process. Only the HTTP listener outlasts a life.
package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Run runs a node until ctx ends; it then hands its shards over and returns nil.
// It returns an error if the node cannot start, or if its disk fails.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.complete(); err != nil {
		return err
	}
	stopFollowing, err := cfg.loadKeys()
	if err != nil {
		return err
	}
	defer stopFollowing()
	if cfg.Profiler != "" {
		profiles, err := listenHTTP(cfg, cfg.Profiler, profilerConnections, profiler(cfg.ring), func() {})
		if err != nil {
			return fmt.Errorf("--pprof: %w", err)
		}
		defer profiles.close()
	}
	// The API is up before the disk is opened, which may take a while after a
	// crash, so that a health check does not restart the node then.
	handler := gateway.NewFront(cfg.Types, cfg.gatewayKeys(), cfg.apiHosts()...)
	handler.TrustOrigins(cfg.apiOrigins())
	front, err := listenHTTP(cfg, cfg.HTTP, cfg.maxConnections(), handler, handler.AdmitHandshake)
	if err != nil {
		return fmt.Errorf("cannot serve the API on --http %s: %w", cfg.HTTP, err)
	}
	defer front.close()

	followers, err := upgradeFolder(ctx, cfg, handler)
	if err != nil || ctx.Err() != nil {
		return err
	}
	for ; ; followers = nil {
		l, err := beginHoldingBack(cfg)
		if err != nil {
			return err
		}
		l.awaitFollowers(ctx, followers)
		handler.Set(l.api)
		failure := l.live(ctx)
		again := true
		switch {
		case errors.Is(failure, disk.ErrStale):
			cfg.Env.Log.Warn("starting afresh with an empty disk", "because", failure)
		case errors.Is(failure, disk.ErrReverted):
			cfg.Env.Log.Warn("starting again as after a reboot", "because", failure)
		case errors.Is(failure, errMoved), errors.Is(failure, disk.ErrResumed):
			cfg.Env.Log.Warn("starting again", "because", failure)
		default:
			again = false
		}
		if again {
			handler.Set(nil)
		}
		if failure == nil {
			front.linger(cfg.StopDelay, l.disk.Failed())
			front.drain(drainTimeout)
		}
		if err := l.end(); err != nil || !again {
			return errors.Join(failure, err)
		}
		cfg.Env.Metrics = prometheus.NewRegistry() // each life registers its own
	}
}
