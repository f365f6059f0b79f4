package sandbox

import (
	"context"
	"encoding/gob"
	"io"
	"math/rand/v2"
	"runtime/metrics"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// Serve is the child's side. It makes the calls that come over conn, each on a
// goroutine of its own, until conn is closed. random must be safe for concurrent use.
func Serve(conn io.ReadWriter, p Program, random *rand.Rand) {
	serve(conn, p, random, func() bool { return false }, nil)
}

// deepStacks is far more than sound calls need, and a small part of what a stack may grow to.
const deepStacks = 8 << 20

// hasDeepStack is for a child that has a process to itself.
func hasDeepStack() bool {
	stacks := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(stacks)
	return stacks[0].Value.Uint64() > deepStacks
}

func serve(conn io.ReadWriter, p Program, random *rand.Rand, deepStack func() bool, offspring *offspring) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	s := &server{program: p, random: random, deepStack: deepStack, offspring: offspring, responses: make(chan *response), stopped: ctx.Done()}
	go transmit(conn, s.responses, s.stopped)
	s.respond(new(response))
	for decoder := gob.NewDecoder(conn); ; {
		var r request
		if decoder.Decode(&r) != nil {
			return
		}
		if r.Begin != nil {
			go s.run(ctx, r.Number, r.Begin)
		} else if pages, ok := s.scans.LoadAndDelete(r.Number); ok {
			pages.(chan page) <- r.Page
		}
	}
}

type server struct {
	program   Program
	random    *rand.Rand
	deepStack func() bool
	offspring *offspring // nil unless the child has a process to itself
	responses chan *response
	stopped   <-chan struct{}
	scans     sync.Map // from a call's number to the chan page on which it waits
}

func (s *server) respond(r *response) {
	select {
	case s.responses <- r:
	case <-s.stopped:
	}
}

func (s *server) run(ctx context.Context, number uint64, b *begin) {
	r := &response{Number: number, Failure: ErrGoexit} // unless the call returns
	defer s.respond(r)
	r.DeepStack = b.Code == Code{} && s.deepStack()
	if r.Lacks = !s.program.Has(b.Code); r.Lacks {
		return
	}
	if b.Follow > 0 && s.offspring != nil {
		defer s.offspring.follow(number, b.Follow)()
	}
	rows := &parentRows{server: s, number: number}
	_, err := s.program.Run(ctx, &Call{Code: b.Code, BodyOnly: b.BodyOnly, Index: b.Index, Items: b.Items, Input: app.Input{
		Actor: b.Actor, Position: b.Position, Now: b.Now, Body: b.Body, Stored: b.Stored, State: b.State, Result: b.Result, Beat: b.Beat, AfterLoss: b.AfterLoss,
		Rows: rows, Renew: rows.renew, Rand: s.random,
	}})
	r.Failure, _ = err.(*Failure)
}
