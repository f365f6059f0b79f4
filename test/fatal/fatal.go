// Package fatal lets the handlers of an in-process cluster do what only a real process
// can: end it. A simulated node is killed, and a simulated worker crashes.
package fatal

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/internal/worker/goworker"
)

// Report is what a simulated worker prints as it dies.
const Report = "fatal error: stack overflow"

type death struct{}

// Die ends the simulated process that calls it. It is for the code of a node that
// [Arm] has prepared.
func Die() { panic(death{}) }

// Arm gives a node a simulated worker, and has [Die] call kill when it is not in one.
// kill must cut the process off from the network and from its mapped files before it
// returns, and may be called again by other handlers. The Env, Types and Services of cfg must be set.
func Arm(cfg *node.Config, kill func()) {
	program, random := invoke.Program{Types: cfg.Types, Services: cfg.Services}, cfg.Env.Rand
	own := mortal(program, kill)
	cfg.Types, cfg.Services = own.Types, own.Services
	cfg.GoWorker = func() (goworker.Process, error) {
		near, far := net.Pipe()
		p := &process{Conn: near}
		go goworker.Serve(far, mortal(program, func() {
			p.died.Store(true)
			far.Close()
		}), env.Seeded(random.Uint64(), 0))
		return p, nil
	}
}

type process struct {
	net.Conn
	died atomic.Bool
}

func (p *process) Kill() { p.Close() }

func (p *process) Wait() *invoke.Failure {
	if p.died.Load() {
		return goworker.Crash("exit status 2", Report)
	}
	return goworker.Crash("signal: killed", "")
}

// mortal returns a copy of the program in which [Die] calls kill.
func mortal(p invoke.Program, kill func()) invoke.Program {
	catch := func(err *error) {
		switch value := recover(); value.(type) {
		case nil:
		case death:
			kill()
			*err = errors.New("the process is dead")
		default:
			panic(value)
		}
	}
	types, services := app.Registry{}, app.Services{}
	for name, original := range p.Types {
		typ := *original
		typ.View = func(s app.State) (_ []byte, err error) {
			defer catch(&err)
			return original.View(s)
		}
		typ.ViewItem = func(collection string, value []byte) (_ []byte, err error) {
			defer catch(&err)
			return original.ViewItem(collection, value)
		}
		typ.RewriteState = func(s app.State) (_ app.State, err error) {
			defer catch(&err)
			return original.RewriteState(s)
		}
		typ.Handlers = map[string]*app.Handler{}
		for message, original := range original.Handlers {
			handler := *original
			handler.Run = func(in app.Input) (_ app.Output, err error) {
				defer catch(&err)
				return original.Run(in)
			}
			typ.Handlers[message] = &handler
		}
		types[name] = &typ
	}
	for name, original := range p.Services {
		service := *original
		service.Try = func(ctx context.Context, key string, request []byte) (_ app.Result, err error) {
			defer catch(&err)
			return original.Try(ctx, key, request)
		}
		services[name] = &service
	}
	return invoke.Program{Types: types, Services: services}
}
