package goworker

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// Once a call has recursed far, every other in its child stands still. There are enough to share a second child with it.
func TestASeizedChildFailsNoBystander(t *testing.T) {
	const timeout = 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(func() (Process, error) {
			var deep atomic.Bool
			near, far := net.Pipe()
			go serve(far, invoke.Program{Types: app.Registry{"t": {Handlers: map[string]*app.Handler{"do": {Run: func(in app.Input) (app.Output, error) {
				if string(in.Body) == "recurse" {
					deep.Store(true)
				}
				if time.Sleep(time.Second); deep.Load() || string(in.Body) == "wait" {
					time.Sleep(time.Minute)
				}
				return app.Output{}, nil
			}}}}}}, nil, nil, deep.Load)
			return pipeProcess{near}, nil
		})
		run := func(body string) error {
			call := handler("do")
			call.Input.Body = []byte(body)
			_, err := pool.Run(t.Context(), call, timeout)
			return err
		}
		var all sync.WaitGroup
		all.Go(func() {
			if err := run("recurse"); !invoke.Is(err, invoke.Overran) {
				t.Errorf("the culprit got %v", err)
			}
		})
		for i := range 3 * fanOut {
			time.Sleep(10 * time.Millisecond)
			all.Go(func() {
				if err := run(fmt.Sprint(i)); err != nil {
					t.Errorf("bystander %d got %v", i, err)
				}
			})
		}
		all.Wait()

		began := time.Now()
		if err := run("wait"); !invoke.Is(err, invoke.Overran) || time.Since(began) != timeout {
			t.Errorf("a call that only waits got %v after %v", err, time.Since(began))
		}
		pool.Close()
		time.Sleep(2 * time.Minute)
	})
}

func TestADeepStackIsNoticed(t *testing.T) {
	var recurse func(depth int) bool
	recurse = func(depth int) bool {
		if depth == 0 {
			return hasDeepStack()
		}
		return recurse(depth - 1)
	}
	if !recurse(deepStacks / 8) { // no frame is smaller than a return address
		t.Error("it is not")
	}
}
