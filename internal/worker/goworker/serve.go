package goworker

import (
	"context"
	"encoding/gob"
	"io"
	"math/rand/v2"
	"runtime/metrics"
	"sync"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// Serve is the worker's side. It makes the calls that come over conn, each on a
// goroutine of its own, until conn is closed. random must be safe for concurrent use.
func Serve(conn io.ReadWriter, p invoke.Program, random *rand.Rand) {
	serve(conn, p, random, nil, func() bool { return false })
}

// deepStacks is far more than sound calls need, and a small part of what a stack may grow to.
const deepStacks = 8 << 20

// hasDeepStack is for a worker that has a process to itself.
func hasDeepStack() bool {
	stacks := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(stacks)
	return stacks[0].Value.Uint64() > deepStacks
}

func serve(conn io.ReadWriter, p invoke.Program, random *rand.Rand, gates *admission.Gates[invoke.Code], deepStack func() bool) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	s := &server{
		program: p, random: random, gates: gates, deepStack: deepStack,
		responses: make(chan *response, queued), idle: make(chan func()), stopped: ctx.Done(),
	}
	go transmit(conn, s.responses, s.stopped)
	s.respond(new(response))
	for decoder := gob.NewDecoder(conn); ; {
		var r request
		if decoder.Decode(&r) != nil {
			return
		}
		switch {
		case r.Begin != nil:
			s.begin(ctx, r.Number, r.Begin)
		case r.Cancel:
			s.cancel(r.Number)
		default:
			if pages, ok := s.scans.LoadAndDelete(r.Number); ok {
				pages.(chan page) <- *r.Page
			}
		}
	}
}

type server struct {
	program   invoke.Program
	random    *rand.Rand
	gates     *admission.Gates[invoke.Code]
	deepStack func() bool
	responses chan *response
	idle      chan func() // to the goroutines that have no call
	stopped   <-chan struct{}
	scans     sync.Map // from a call's number to the chan page on which it waits
	attempts  sync.Map // from the number of a provider's call to its context.CancelFunc
}

func (s *server) respond(r *response) {
	select {
	case s.responses <- r:
	case <-s.stopped:
	}
}

// begin prefers a goroutine that has had a call, since a new one pays to grow its stack.
func (s *server) begin(ctx context.Context, number uint64, b *begin) {
	if b.Code.Role == invoke.Provider {
		ctx = s.attempt(ctx, number, b)
	}
	run := func() { s.run(ctx, number, b) }
	select {
	case s.idle <- run:
	default:
		go s.work(run)
	}
}

func (s *server) work(run func()) {
	for {
		run()
		select {
		case run = <-s.idle:
		case <-s.stopped:
			return
		}
	}
}

// attempt gives a provider's call its context, which lasts until [server.cancel].
func (s *server) attempt(ctx context.Context, number uint64, b *begin) context.Context {
	ctx, cancel := s.program.AttemptContext(ctx, b.Code, b.Deadline)
	s.attempts.Store(number, cancel)
	return ctx
}

func (s *server) cancel(number uint64) {
	if cancel, ok := s.attempts.LoadAndDelete(number); ok {
		cancel.(context.CancelFunc)()
	}
}

func (s *server) run(ctx context.Context, number uint64, b *begin) {
	r := &response{Number: number, Failure: invoke.ErrGoexit} // unless the call returns
	defer s.respond(r)
	if b.Code.Role == invoke.Provider {
		defer s.cancel(number)
	}
	r.DeepStack = b.Code == invoke.Code{} && s.deepStack()
	if r.Lacks = !s.program.Has(b.Code); r.Lacks {
		return
	}
	call, rows := b.call(), &parentRows{server: s, number: number}
	call.Input.Rows, call.Input.Renew, call.Input.Rand = rows, rows.renew, s.random
	if s.gates != nil && b.Code.Role != invoke.Provider && b.Code != (invoke.Code{}) {
		rows.place = &place{gate: s.gates.Of(b.Code), timeout: b.Timeout, ask: rows.ask}
		defer rows.place.leave()
	}
	err := rows.place.enter(&call.Input)
	if err != nil {
		r.Failure = invoke.Failuref(invoke.Held, "it waited for a processor, and is no longer wanted: %v", err)
		return
	}
	r.Return, err = s.program.Run(ctx, call)
	r.Failure, _ = err.(*invoke.Failure)
	r.Refusal, _ = err.(*app.Refusal)
}
