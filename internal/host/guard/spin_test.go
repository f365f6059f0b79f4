package guard

import (
	"log/slog"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// This takes real time, since virtual time stands still beside a busy goroutine.
func TestOnlyAbandonedCallsCountAsSpinning(t *testing.T) {
	var over atomic.Bool
	defer over.Store(true)
	entered := make(chan struct{})
	busy := &app.Handler{Run: func(app.Input) (app.Output, error) {
		for close(entered); !over.Load(); {
			runtime.Gosched()
		}
		return app.Output{}, nil
	}}
	g := Open(Config{
		Env:     env.System(slog.New(slog.DiscardHandler)),
		Program: invoke.Program{Types: app.Registry{"shipment": {Handlers: map[string]*app.Handler{"do": busy}}}},
	})
	defer g.Close()
	spinning := turn("a", "")
	go func() { _, _ = g.Run(t.Context(), spinning) }()
	<-entered
	if g.Abandon(turn("a", ""), +1); g.spinning(t.Context(), 1) {
		t.Error("a busy call was taken for another, which is abandoned")
	}
	if g.Abandon(spinning, +1); !g.spinning(t.Context(), 1) {
		t.Error("an abandoned call spins unnoticed")
	}
}
