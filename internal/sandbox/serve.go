package sandbox

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/app"
)

// Serve is the child's side. It makes the calls that come over conn, each on a
// goroutine of its own, until conn is closed. random must be safe for concurrent use.
func Serve(conn io.ReadWriter, p Program, random *rand.Rand) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	s := &server{program: p, random: random, responses: make(chan *response), stopped: ctx.Done()}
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
	if b.Code.Role == Provider {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.program.Services[b.Code.Name].Timeout)
		defer cancel()
	}
	var err error
	r.Return, err = s.program.Run(ctx, &Call{Code: b.Code, Key: b.Key, Items: b.Items, Input: app.Input{
		Actor: b.Actor, Position: b.Position, Now: b.Now, Body: b.Body, Stored: b.Stored, State: b.State, Result: b.Result,
		Rows: &parentRows{server: s, number: number}, Rand: s.random,
	}})
	r.Refusal, _ = err.(*app.Refusal)
	r.Failure, _ = err.(*Failure)
}

// parentRows reads the rows of a call's actor, which only the parent has.
type parentRows struct {
	server *server
	number uint64
	waited time.Duration // for the last page
}

// after is the first name that sorts after another.
func after(name string) string { return name + "\x00" }

func (p *parentRows) Get(name string) (value []byte, err error) {
	err = p.Scan(name, after(name), func(r app.Row) bool {
		value = r.Value
		return false
	})
	return value, err
}

func (p *parentRows) Scan(from, to string, visit func(app.Row) bool) error {
	for {
		rows, err := p.fetch(from, to)
		for _, r := range rows {
			if !visit(r) {
				return nil
			}
		}
		if err != nil || len(rows) < pageRows {
			return err
		}
		from = after(rows[len(rows)-1].Name)
	}
}

func (p *parentRows) fetch(from, to string) ([]app.Row, error) {
	asked := time.Now()
	defer func() { p.waited = time.Since(asked) }()
	pages := make(chan page, 1)
	p.server.scans.Store(p.number, pages)
	p.server.respond(&response{Number: p.number, Scan: &scan{from, to, p.waited}})
	select {
	case got := <-pages:
		if got.Err != "" {
			return nil, errors.New(got.Err)
		}
		return got.Rows, nil
	case <-p.server.stopped:
		return nil, io.ErrClosedPipe
	}
}
