package bench

import (
	"context"
	"os"
	"runtime/debug"
)

// RunAlone is [Run] for a process that does nothing else. It trades memory for fewer collections, which would show as latency.
func RunAlone(ctx context.Context, config Config) (*Result, error) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	return Run(ctx, config)
}
