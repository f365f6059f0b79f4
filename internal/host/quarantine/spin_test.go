package quarantine

import (
	"log/slog"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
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
	q := Open(Config{
		Env:     env.System(slog.New(slog.DiscardHandler)),
		Program: sandbox.Program{Types: app.Registry{"shipment": {Handlers: map[string]*app.Handler{"carrier_event": busy}}}},
	})
	defer q.Close()
	go func() { _, _ = q.Note(call(1)).Run(t.Context()) }()
	<-entered
	if q.Abandon(call(2), +1); q.spinning(t.Context(), 1) {
		t.Error("a busy call was taken for another, which is abandoned")
	}
	if q.Abandon(call(1), +1); !q.spinning(t.Context(), 1) {
		t.Error("an abandoned call spins unnoticed")
	}
}
