package host_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/rig"
)

type (
	crowd struct{}
	loner struct{}
	// windUp sets a timer for each time.
	windUp[S any] struct{ At []time.Time }
	ring[S any]   struct{ Due time.Time }
)

type rung struct{ due, at time.Time }

// rings has a []rung for each key.
var rings sync.Map

func (m windUp[S]) Apply(t *actor.Turn[S]) error {
	for i, due := range m.At {
		t.SetTimerAt(fmt.Sprint(i), due, ring[S]{due})
	}
	return nil
}

func (m ring[S]) Apply(t *actor.Turn[S]) error {
	if strings.HasPrefix(string(t.Key()), "failing") {
		panic("a bad release")
	} else if strings.HasPrefix(string(t.Key()), "costly") {
		time.Sleep(5 * time.Millisecond)
	}
	rings.Store(string(t.Key()), append(ringsOf(string(t.Key())), rung{m.Due, t.Now()}))
	return nil
}

func ringsOf(key string) []rung {
	found, _ := rings.LoadOrStore(key, []rung(nil))
	return found.([]rung)
}

// timerWorld has a host that can fire 1,250 timers a second.
type timerWorld struct {
	*world
	midnight time.Time
	set      map[string]int // how many timers, by key
}

func inTimerWorld(t *testing.T, test func(*testing.T, timerWorld)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the queue's rate goes by the cores
	rings.Clear()
	synctest.Test(t, func(t *testing.T) {
		w := &world{Rig: rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t: t}
		w.queue = admission.NewQueue(admission.Config{
			Env:  env.Env{Metrics: prometheus.NewRegistry()},
			Debt: func() int { return 100 },
		})
		t.Cleanup(w.queue.Close)
		w.moreTypes = []actor.Definition{
			actor.Define("crowd", actor.On[windUp[crowd]]("wind"), actor.On[ring[crowd]]("ring")),
			actor.Define("loner", actor.On[windUp[loner]]("wind"), actor.On[ring[loner]]("ring")),
		}
		w.moveTo(w.Nodes[0])
		test(t, timerWorld{w, time.Now().Add(time.Minute).Truncate(time.Second), map[string]int{}})
	})
}

// wind sets timers for so long after midnight.
func (w timerWorld) wind(typ, key string, after ...time.Duration) {
	var m windUp[crowd]
	for _, d := range after {
		m.At = append(m.At, w.midnight.Add(d))
	}
	body, _ := api.Encode(m)
	answered := make(chan error, 1)
	w.host.Load().Send(&api.Send{Type: typ, Key: key, Message: "wind", ID: "id", Body: body}, 1, w.midnight, func(_ api.Ack, err error) { answered <- err })
	w.Must(<-answered)
	w.set[key] = len(after)
}

func TestFailingTimersDelayNoOthers(t *testing.T) {
	inTimerWorld(t, func(t *testing.T, w timerWorld) {
		for i := range 6000 {
			w.wind("crowd", fmt.Sprint("failing ", i), time.Duration(i)*time.Millisecond/2)
		}
		for i := range 20 {
			w.wind("loner", fmt.Sprint("other type ", i), time.Duration(i)*time.Second/2)
			w.wind("crowd", fmt.Sprint("later ", i), 5*time.Second+time.Duration(i)*time.Second/4)
		}
		time.Sleep(time.Until(w.midnight.Add(11 * time.Second)))
		for key := range w.set {
			if all := ringsOf(key); !strings.HasPrefix(key, "failing") && (len(all) != 1 || all[0].at.Sub(all[0].due) > time.Second) {
				t.Errorf("%q fired %v", key, all)
			}
		}
	})
}

// So many are far more than a shard counts towards parking, and take minutes to try once.
func TestAMultitudeOfFailingTimersDelaysNoOtherType(t *testing.T) {
	inTimerWorld(t, func(t *testing.T, w timerWorld) {
		const failing = 200_000
		w.midnight = w.midnight.Add(4 * time.Minute)
		var winding sync.WaitGroup
		for first := range 100 {
			w := timerWorld{w.world, w.midnight, map[string]int{}}
			winding.Go(func() {
				for i := first; i < failing; i += 100 {
					w.wind("crowd", fmt.Sprint("failing ", i), time.Duration(i)*10*time.Second/failing)
				}
			})
		}
		winding.Wait()
		for i := range 120 {
			w.wind("loner", fmt.Sprint(i), time.Duration(i)*time.Second/2)
		}
		time.Sleep(time.Until(w.midnight.Add(61 * time.Second)))
		for key := range w.set {
			if all := ringsOf(key); len(all) != 1 || all[0].at.Sub(all[0].due) > time.Second {
				t.Errorf("%q fired %v", key, all)
			}
		}
	})
}

func TestABurstOfTimersDelaysOnlyItself(t *testing.T) {
	inTimerWorld(t, func(t *testing.T, w timerWorld) {
		for i := range 6000 {
			w.wind("crowd", fmt.Sprint(i), 0)
		}
		var prompt []string
		for i := range 10 {
			other, later, both := fmt.Sprint("other type ", i), fmt.Sprint("later ", i), fmt.Sprint("in it and later ", i)
			w.wind("loner", other, 0)
			w.wind("crowd", later, time.Second)
			w.wind("crowd", both, 0, time.Second)
			w.wind("crowd", fmt.Sprint("many ", i), append(make([]time.Duration, 20), time.Second)...)
			near := fmt.Sprint("in the same lap ", i)
			w.wind("crowd", near, time.Duration(1+i)*time.Millisecond)
			prompt = append(prompt, other, later, both, near)
		}
		time.Sleep(time.Until(w.midnight) - time.Millisecond)
		w.skew.Store(int64(20 * time.Millisecond)) // as if the scan woke late
		time.Sleep(time.Until(w.midnight.Add(15 * time.Second)))

		var worst time.Duration
		for key, timers := range w.set {
			all := ringsOf(key)
			if len(all) != timers || !slices.IsSortedFunc(all, func(a, b rung) int { return a.due.Compare(b.due) }) {
				t.Fatalf("%q has set %d timers, and fired %v", key, timers, all)
			}
			late := all[timers-1].at.Sub(all[timers-1].due)
			if worst = max(worst, late); late > 500*time.Millisecond && slices.Contains(prompt, key) {
				t.Errorf("%q fired %v late", key, late)
			}
		}
		if worst < 4*time.Second {
			t.Errorf("the burst took only %v", worst)
		}
	})
}

// The starved queue lets out about 12 of these runs a second.
func TestABurstOfCostlyTimersHoldsNoActorAndShowsAsLate(t *testing.T) {
	inTimerWorld(t, func(t *testing.T, w timerWorld) {
		const actors = 400
		w.wind("crowd", "costly, to be known as such", -8*time.Second, -7*time.Second, -6*time.Second, -5*time.Second,
			-4*time.Second, -3*time.Second, -2*time.Second, -time.Second)
		for i := range actors {
			w.wind("crowd", fmt.Sprint("costly ", i), 0, time.Duration(1+i%2)*time.Millisecond)
		}
		time.Sleep(time.Until(w.midnight.Add(20 * time.Second)))
		if late := w.node.Metric("keelhaul_host_timers_late_seconds"); late < 19 {
			t.Errorf("timers are 20 s late, and the metric has %v", late)
		}
		held := 0
		for i := range 20 {
			answered := make(chan error, 1)
			send := &api.Send{Type: "crowd", Key: fmt.Sprint("costly ", i*actors/20), Message: "wind", ID: "send", Body: []byte("{}")}
			began := time.Now()
			w.host.Load().Send(send, 2, began.Add(time.Hour), func(_ api.Ack, err error) { answered <- err })
			w.Must(<-answered)
			if time.Since(began) > 2*time.Second {
				held++
			}
		}
		if held > 0 {
			t.Errorf("%d of 20 sends waited for other actors' timers", held)
		}
		time.Sleep(2 * time.Minute)
		for key, timers := range w.set {
			if all := ringsOf(key); len(all) != timers || !slices.IsSortedFunc(all, func(a, b rung) int { return a.due.Compare(b.due) }) {
				t.Fatalf("%q has set %d timers, and fired %v", key, timers, all)
			}
		}
		if late := w.node.Metric("keelhaul_host_timers_late_seconds"); late != 0 {
			t.Errorf("all have fired, and the metric has %v", late)
		}
	})
}

func TestABurstOfTimersStaysOnTheDiskWhileSomeOfItWaits(t *testing.T) {
	for name, stall := range map[string]func(timerWorld) (end func()){
		"for reads": func(w timerWorld) func() { return w.host.Load().HoldReads() },
		"for commits": func(w timerWorld) func() {
			w.node.DelaySyncs(3 * time.Second)
			return func() { w.node.DelaySyncs(0) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			inTimerWorld(t, func(t *testing.T, w timerWorld) {
				for i := range 4000 {
					w.wind("crowd", fmt.Sprint(i), 0)
				}
				time.Sleep(time.Until(w.midnight.Add(500 * time.Millisecond)))
				end := stall(w)
				time.Sleep(2 * time.Second)
				if firing := w.host.Load().Firing(); firing > 500 {
					t.Errorf("%d timers have left the disk", firing)
				}
				end()
				time.Sleep(10 * time.Second)
				for key := range w.set {
					if all := ringsOf(key); len(all) != 1 {
						t.Fatalf("%q fired %v", key, all)
					}
				}
			})
		})
	}
}

// How long a wait in the queue takes goes by the cores, so the waits are counted.
func TestBugTimersWaitBehindOneActorsBacklog(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		metrics := prometheus.NewRegistry()
		w.queue = admission.NewQueue(admission.Config{
			Env: env.Env{Metrics: metrics}, Memory: admission.NewBudget(1 << 20),
			Debt: func() int { return 100 }, // which starves it, even in virtual time
		})
		t.Cleanup(w.queue.Close)
		w.moveTo(w.Nodes[1])
		w.run("large", "set", errand{Timers: 8000, Query: note{Refuse: true, Hang: time.Second}})
		w.Must(w.send("small", note{Line: "set", In: time.Second, Then: &note{Line: "fired"}}).err)
		w.awaitPosition("small", 2, 15*time.Second)
		families, err := metrics.Gather()
		w.Must(err)
		var waits uint64
		for _, family := range families {
			for _, m := range family.Metric {
				if strings.HasSuffix(family.GetName(), "wait_seconds") {
					waits += m.Histogram.GetSampleCount()
				}
			}
		}
		if waits > 250 { // half of what the rows that it passes over would take, at 16 to a wait
			t.Errorf("the scan has waited in the queue %d times", waits)
		}
	})
}
