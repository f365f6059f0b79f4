package host_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

func TestCallsWithinTheirServicesReservePassLargeOnes(t *testing.T) { callBesideLargeCalls(t, 12) }

func callBesideLargeCalls(t *testing.T, calls int) {
	inWorld(t, func(t *testing.T, w *world) {
		const slow = 4
		services := make([]outside, slow+1)
		name := func(i int) actor.Service[string, string] { return actor.Service[string, string](fmt.Sprint("s", i)) }
		w.memory, w.providers = 24<<20, nil
		for i := range services {
			w.providers = append(w.providers, services[i].provide(name(i), actor.Limits{}, func(context.Context, int) error { time.Sleep(9 * time.Second); return nil }))
		}
		w.moveTo(w.Nodes[1])
		large := strings.Repeat("x", 900<<10)
		for i := range 2 * slow {
			w.run(fmt.Sprint(i), "call", errand{Call: name(i % slow), Request: large[:450<<10], Sequel: sequel{Pad: large[:450<<10]}})
			w.run(fmt.Sprint(i), "more", errand{Call: name(i % slow), Request: large})
		}
		time.Sleep(time.Second)
		for i := range calls {
			w.run(fmt.Sprint("other", i), "call", errand{Call: name(slow), Request: large[:51_000]})
		}
		time.Sleep(3 * time.Second)
		if attempts, _, _ := services[slow].seen(); attempts != calls {
			t.Errorf("%d of the other service's %d calls have left", attempts, calls)
		}
		time.Sleep(5 * time.Minute)
	})
}
