package quarantine

import (
	"log/slog"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

func TestSeriesEndsOnlyAtACallThatOverrunsOrExits(t *testing.T) {
	sleepy := &app.Type{View: func(s app.State) ([]byte, error) {
		if s.Version == 0 {
			runtime.Goexit()
		}
		time.Sleep(time.Duration(s.Version) * time.Second)
		return nil, nil
	}}
	for _, c := range []struct {
		second          uint32 // how long that call takes
		done, abandoned int
	}{{1, 3, 0}, {9, 1, 1}, {0, 1, 0}} {
		synctest.Test(t, func(t *testing.T) {
			q := Open(Config{Env: env.System(slog.New(slog.DiscardHandler)), Program: sandbox.Program{Types: app.Registry{"sleepy": sleepy}}})
			defer q.Close()
			done := make(chan bool, 3)
			unfinished, err := q.AwaitSeries(2*time.Second, func(s *Series) error {
				for i, seconds := range []uint32{1, c.second, 1} {
					time.Sleep(time.Minute) // which counts against no call
					view := sandbox.Call{Code: sandbox.Code{Role: sandbox.View, Name: "sleepy"}, Input: app.Input{State: app.State{Version: seconds}}}
					if _, err := s.Run(t.Context(), &Call{Call: view, Number: uint64(i)}); err != nil {
						return err
					}
					done <- true
				}
				return nil
			})
			if whole := c.done == 3; whole != (err == nil) || !whole && unfinished.Number != 1 || q.abandoned() != c.abandoned {
				t.Errorf("%+v: stopped at %v, with %d abandoned: %v", c, unfinished, q.abandoned(), err)
			}
			if time.Sleep(time.Hour); len(done) != c.done || q.abandoned() != 0 {
				t.Errorf("%+v: in the end %d are done, and %d abandoned", c, len(done), q.abandoned())
			}
		})
	}
}
