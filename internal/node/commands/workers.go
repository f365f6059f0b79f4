package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/worker"
)

// Program is an application: Go's part, and a worker's if it has one.
type Program struct {
	Types    []actor.Definition
	Services []actor.Provider
	// Worker is a line for the shell, or empty.
	Worker string
}

// compile takes the worker's manifest, which is nil if there is none.
func (p Program) compile(manifest []byte, runner worker.Runner) (app.Registry, app.Services, error) {
	if manifest != nil {
		types, services, err := actor.OfWorker(manifest, runner)
		if err != nil {
			return nil, nil, err
		}
		p.Types, p.Services = append(slices.Clip(p.Types), types), slices.Concat(p.Services, services)
	}
	types, err := actor.Registry(p.Types...)
	if err != nil {
		return nil, nil, err
	}
	services, err := actor.ServicesOf(types, p.Services...)
	return types, services, err
}

// InGo compiles Go's part alone, and leaves its stubs as they are.
func (p Program) InGo() (app.Registry, app.Services, error) { return p.compile(nil, nil) }

// whole is compile for a program that must lack nothing.
func (p Program) whole(manifest []byte, runner worker.Runner) (app.Registry, app.Services, error) {
	types, services, err := p.compile(manifest, runner)
	if err == nil && len(types) == 0 && p.Worker != "" {
		return nil, nil, errors.New("the worker has no actor types: pass them to serve")
	}
	for _, t := range types {
		if t.Stub {
			return nil, nil, fmt.Errorf(
				"actor type %q is declared InWorker, and no worker has it: give --worker the command of one that does",
				t.Name,
			)
		}
	}
	return types, services, err
}

// ForGoWorker compiles the program as a node has, given that node's [Running.Manifest]. Only Go's part can be run.
func (p Program) ForGoWorker(manifest []byte) (app.Registry, app.Services, error) {
	if len(manifest) == 0 {
		return p.InGo()
	}
	return p.whole(manifest, nil)
}

// Describe compiles the program only to look at it. It starts a worker once, and none of its code can be run.
func (p Program) Describe(ctx context.Context) (app.Registry, app.Services, error) {
	if p.Worker == "" {
		return p.whole(nil, nil)
	}
	pinned, err := worker.PinCode(ctx, p.Worker)
	if err != nil {
		return nil, nil, err
	}
	defer pinned.Close()
	return p.whole(pinned.Hello.Manifest, nil)
}

// Running is a program whose workers, if any, are ready.
type Running struct {
	Types    app.Registry
	Services app.Services
	// Code tells the worker's releases apart. Trouble says why none can be run, if so. They are zero without a worker.
	Code     uint64
	Manifest []byte
	Trouble  func() error
	Close    func()
}

// WorkerLimits are those of a node's workers. Zero stands for a default.
type WorkerLimits struct {
	Count       int
	Memory      int64
	TurnTimeout time.Duration
}

// Start compiles the program for a node.
func (p Program) Start(ctx context.Context, limits WorkerLimits, log *slog.Logger) (r Running, err error) {
	if p.Worker == "" {
		r.Close = func() {}
		r.Types, r.Services, err = p.whole(nil, nil)
		return r, err
	} else if limits.Count < 0 || limits.Count > maxWorkers || limits.Memory < 0 || limits.TurnTimeout < 0 {
		return r, fmt.Errorf("--workers must be from 1 to %d, and no limit can be negative", maxWorkers)
	}
	pinned, err := worker.Pin(ctx, p.Worker)
	if err != nil {
		return r, err
	}
	pool, err := worker.Start(ctx, worker.Config{
		Launch: pinned.Launch, Like: &pinned.Hello, Log: log,
		Memory: limits.Memory, Limit: cmp.Or(limits.TurnTimeout, 2*time.Second),
		Workers: cmp.Or(
			limits.Count,
			min(runtime.GOMAXPROCS(0)/4, 8),
		), // a node's own work on a turn takes several times a worker's
	})
	if err != nil {
		pinned.Close()
		return r, err
	}
	r = Running{Code: pool.Hello().Build(), Manifest: pool.Hello().Manifest, Trouble: pool.Trouble, Close: func() {
		pool.Close()
		pinned.Close()
	}}
	if r.Types, r.Services, err = p.whole(pool.Hello().Manifest, pool); err != nil {
		r.Close()
	}
	return r, err
}

const maxWorkers = 256

// Reworded puts the gate's advice in a worker's terms, if the program has no types in Go.
func (p Program) Reworded(err error) error {
	if err == nil || p.Worker == "" || len(p.Types) > 0 {
		return err
	}
	return errors.New(worker.Reword(err.Error()))
}
