package node

import (
	"maps"
	"runtime"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/vitals"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// newMonitor also registers the metrics that are about the node as a whole.
func (l *life) newMonitor() *vitals.Monitor {
	cfg, view := l.cfg, cluster{l.directory, l}
	metrics := promauto.With(cfg.Env.Metrics)
	metrics.NewGauge(prometheus.GaugeOpts{
		Name: "keelhaul_node_info", Help: "Always 1. Its labels describe the node.",
		ConstLabels: prometheus.Labels{"name": cfg.Name, "machine": cfg.Machine, "zone": cfg.Zone, "version": cfg.Version, "go": runtime.Version()},
	}).Set(1)
	metrics.NewGauge(prometheus.GaugeOpts{Name: "keelhaul_node_memory_budget_bytes", Help: "The node's --memory."}).Set(float64(cfg.Memory))
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_node_ready", Help: "1 while /readyz passes."}, func() float64 {
		if view.Ready() != nil {
			return 0
		}
		return 1
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keelhaul_node_settings_unconfirmed", Help: "1 from a recovery of the directory until `keelhaul set confirm`.",
	}, func() float64 {
		if t := l.directory.Table(); t != nil && t.Unconfirmed {
			return 1
		}
		return 0
	})
	cfg.registerExpiry(metrics)

	types := map[string][]string{}
	for name, typ := range cfg.Types {
		types[name] = slices.Sorted(maps.Keys(typ.Collections))
	}
	return vitals.New(vitals.Config{
		Env: cfg.Env, Transport: l.transport, Host: l.host, Types: types,
		Status: view.Status, Table: l.directory.Table, Alive: l.alive, Handlers: l.host.Outcomes.Report,
		Describe: func(r *api.Report) {
			r.Version, r.Waiting, r.Stalled, r.Crashes = cfg.Version, "", l.stalls.list(), l.guard.Crashes()
			r.Build, r.Archive, r.Standby = cfg.build(), l.archive.Report(), l.standby.Report()
			l.unreadable.describe(r)
			r.Overload, r.Undialled = l.queue.Overload(), l.undialled()
			if err := view.Ready(); err != nil {
				r.Waiting = err.Detail
			}
			r.AwaitsVouch, r.RepairWait = view.awaitsVouch(), l.directory.RepairWait()
			stores, _ := l.disk.SetAside() // a folder that cannot be listed fails the disk soon enough
			r.SetAsideKept = len(slices.DeleteFunc(slices.Clone(stores), func(c disk.Condemned) bool { return c.Superseded }))
			r.SetAsideSuperseded = len(stores) - r.SetAsideKept
			if cfg.ring != nil {
				r.Keys, r.Expiries = cfg.ring.Fingerprint(), cfg.ring.Expiries()
			}
		},
	})
}
