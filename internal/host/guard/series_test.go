package guard

import (
	"log/slog"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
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
			g := Open(Config{Env: env.System(slog.New(slog.DiscardHandler)), Program: invoke.Program{Types: app.Registry{"sleepy": sleepy}}})
			defer g.Close()
			done := make(chan bool, 3)
			unfinished, err := g.AwaitSeries(2*time.Second, func(s *Series) error {
				for i, seconds := range []uint32{1, c.second, 1} {
					time.Sleep(time.Minute) // which counts against no call
					view := invoke.Call{Code: invoke.Code{Role: invoke.View, Name: "sleepy"}, Index: uint64(i), Input: app.Input{State: app.State{Version: seconds}}}
					if _, err := s.Run(t.Context(), &view); err != nil {
						return err
					}
					done <- true
				}
				return nil
			})
			if whole := c.done == 3; whole != (err == nil) || !whole && unfinished.Index != 1 || int(g.overruns.total.Load()) != c.abandoned {
				t.Errorf("%+v: stopped at %v, with %d abandoned: %v", c, unfinished, int(g.overruns.total.Load()), err)
			}
			if time.Sleep(time.Hour); len(done) != c.done || int(g.overruns.total.Load()) != 0 {
				t.Errorf("%+v: in the end %d are done, and %d abandoned", c, len(done), int(g.overruns.total.Load()))
			}
		})
	}
}
