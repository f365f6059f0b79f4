package node

import "github.com/keelhaul/keelhaul/internal/migrate/version12"

// beginHoldingBack is [begin] for a program that writes its values in the cluster's version. It runs only once the life has begun.
func beginHoldingBack(cfg Config) (l *life, err error) {
	format := version12.Format{Version: func() uint32 { return l.directory.Table().ClusterVersion }}
	cfg.Types, cfg.Services = format.Types(cfg.Types), format.Services(cfg.Services)
	return begin(cfg)
}
