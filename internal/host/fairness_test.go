package host_test

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// All these actors are in one shard. The slow ones refuse, so that their states stay small.
var sluggish = note{Hang: time.Second, Refuse: true}

// sendAll sends n notes, as many at a time as the host admits.
func (w *world) sendAll(n int, draw func(i int) (key string, n note)) {
	w.t.Helper()
	for first := 0; first < n; first += 1000 {
		var sent []<-chan answer
		for i := first; i < min(first+1000, n); i++ {
			key, n := draw(i)
			sent = append(sent, w.begin(key, "id", "", n))
		}
		for _, answered := range sent {
			w.Must((<-answered).err)
		}
	}
}

func (w *world) position(key string) int {
	w.t.Helper()
	state, err := w.read(key)
	w.Must(err)
	return int(state.Position)
}

// awaitPosition fails unless an actor has had that many turns within the time.
func (w *world) awaitPosition(key string, position int, within time.Duration) {
	w.t.Helper()
	start := time.Now()
	for ; w.position(key) < position; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > within {
			w.t.Errorf("after %v, %s has had %d of %d turns", within, key, w.position(key), position)
			return
		}
	}
	w.t.Logf("%s had its %d turns after %v", key, position, time.Since(start))
}

func TestTimersOfSlowActorsDelayNobodyElses(t *testing.T) {
	for _, c := range []struct{ actors, timers int }{{12, 1000}, {300, 50}, {3000, 5}} {
		t.Run(fmt.Sprint(c.actors, "x", c.timers), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.sendAll(c.actors, func(i int) (string, note) {
					return fmt.Sprint(i), note{Errand: &errand{Timers: c.timers, Query: sluggish}}
				})
				time.Sleep(100 * time.Millisecond)
				w.run("one", "set", errand{Timers: 1, Query: note{Refuse: true}})
				w.run("many", "set", errand{Timers: 200, Query: note{Refuse: true}})
				w.awaitPosition("one", 2, 2*time.Second)
				w.awaitPosition("many", 201, 2*time.Second)

				time.Sleep(time.Duration(c.timers+2) * sluggish.Hang) // nor do they delay each other
				for i := range c.actors {
					if got := w.position(fmt.Sprint(i)); got != c.timers+1 {
						t.Fatalf("actor %d has fired %d of its timers", i, got-1)
					}
				}
			})
		})
	}
}

func TestFailingTimersHideNoneOfTheirActorsLaterOnes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.run("a", "failing", errand{Timers: 600, Query: note{Panic: true}})
		w.Must(w.send("a", note{Line: "set", In: 3 * time.Second, Then: &note{Line: "fired"}}).err)
		time.Sleep(3100 * time.Millisecond)
		w.wantLines("a", "failing", "set", "fired")
	})
}

func TestMailForSlowReceiversDelaysNobodyElses(t *testing.T) {
	const receivers, senders = 20, 300 // to each
	inWorld(t, func(t *testing.T, w *world) {
		w.sendAll(receivers*senders, func(i int) (string, note) {
			return fmt.Sprint(i), note{Tell: actor.Key[diary](fmt.Sprint("slow", i/senders)), Then: &sluggish}
		})
		w.tell("a", "one", note{Refuse: true})
		w.sendAll(1000, func(i int) (string, note) { return fmt.Sprint("a", i), note{Tell: "many", Then: &note{Refuse: true}} })
		w.awaitPosition("one", 1, time.Second)
		w.awaitPosition("many", 1000, time.Second)

		time.Sleep((senders + 2) * sluggish.Hang)
		for i := range receivers {
			if got := w.position(fmt.Sprint("slow", i)); got != senders {
				t.Fatalf("receiver %d has had %d pieces of mail", i, got)
			}
		}
	})
}

// Senders on many nodes, and their retries, can bring more than one relay would.
func TestMailboxesOfSlowReceiversLeaveRoomOnTheNode(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		run := make([]*pb.Mail, journal.MaxMails)
		for i := range run {
			run[i] = &pb.Mail{Number: uint64(i + 1), Message: "note", Body: []byte(`{"Hang":1000000000,"Refuse":true}`)}
		}
		for i := range 20 * 64 {
			route := journal.Route{From: ident.Actor{Type: "diary", Key: fmt.Sprint(i)}, To: ident.Actor{Type: "diary", Key: fmt.Sprint("slow", i/64)}}
			w.host.Load().Receive(&host.Delivery{Route: route, Mail: run}, func(host.Receipt, error) {})
		}
		w.tell("a", "b", note{Line: "mail"})
		w.awaitPosition("b", 1, time.Second)
	})
}

// takes is a note whose handler needs that long.
func takes(d time.Duration) note { return note{Hang: d, Refuse: true} }

func TestHandlerCostsWhatItAlwaysTakes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		sent := 0
		after := func(runs int, took time.Duration, want int) {
			t.Helper()
			for range runs {
				sent++
				<-w.begin("a", fmt.Sprint(sent), "", takes(took))
			}
			if got := w.host.Load().CostOfHandler("diary", "note"); got != want {
				t.Errorf("after %d runs of %v it costs %d, want %d", runs, took, got, want)
			}
		}
		after(1, 500*time.Millisecond, 1) // which may have been the machine's doing
		after(8, 3*time.Millisecond, 64)
		after(8, 500*time.Millisecond, 128)
		after(1, 0, 0)
	})
}

// wave has that many actors each run a handler of 5 ms, and returns how long that took.
func (w *world) wave(id string, actors int) time.Duration {
	began := time.Now()
	var sent []<-chan answer
	for i := range actors {
		sent = append(sent, w.begin(fmt.Sprint(i), id, "", takes(5*time.Millisecond)))
	}
	for _, answered := range sent {
		<-answered
	}
	return time.Since(began)
}

func TestRunsOfACostlyHandlerWaitOnlyInTheQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the queue's rate goes by the cores
	inWorld(t, func(t *testing.T, w *world) {
		for i := range 8 {
			w.wave(fmt.Sprint(i), 1)
		}
		one := w.wave("one", 1)
		if many := w.wave("many", 500); many > 2*one {
			t.Errorf("one run took %v, and many at once took %v", one, many)
		}

		queue := admission.NewQueue(admission.Config{
			Env: env.Env{Metrics: prometheus.NewRegistry()}, Memory: admission.NewBudget(1 << 20),
			Debt: func() int { return 100 }, // which starves it, even in virtual time
		})
		defer queue.Close()
		synctest.Wait()
		w.host.Load().Queue = queue
		if paced := w.wave("paced", 10); paced < 10*one {
			t.Errorf("one run took %v, and ten behind a starved queue took %v", one, paced)
		}
	})
}

func TestTurnThatWaitedForItsRunGetsThePresentTime(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for i := range 8 {
			w.wave(fmt.Sprint(i), 1)
		}
		queue := admission.NewQueue(admission.Config{Env: env.Env{Metrics: prometheus.NewRegistry()}, Debt: func() int { return 100 }})
		defer queue.Close()
		synctest.Wait()
		w.host.Load().Queue = queue
		var sent []<-chan answer
		for i := range 20 {
			sent = append(sent, w.begin(fmt.Sprint("paced", i), "id", "", note{Hang: 10 * time.Millisecond, Lag: true}))
		}
		for i, answered := range sent {
			w.Must((<-answered).err)
			key := fmt.Sprint("paced", i)
			w.wantLines(key, "", fmt.Sprint("0s behind, at ", w.history(key)[0].TimeMs))
		}
	})
}

func TestABurstOfAHandlerThatProvesSlowWaitsInTheQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the queue's rate goes by the cores
	inWorld(t, func(t *testing.T, w *world) {
		queue := admission.NewQueue(admission.Config{Env: env.Env{Metrics: prometheus.NewRegistry()}, Debt: func() int { return 100 }})
		defer queue.Close()
		synctest.Wait()
		w.host.Load().Queue = queue
		const each = 100 * time.Millisecond
		began := time.Now()
		var sent []<-chan answer
		for i := range 200 {
			sent = append(sent, w.begin(fmt.Sprint(i), "id", "", takes(each)))
		}
		for _, answered := range sent {
			<-answered
		}
		if took := time.Since(began); took < 10*each {
			t.Errorf("the burst passed a starved queue by, and took %v", took)
		}
	})
}

func TestAQuickRunLetsNoBurstOfSlowOnesPastTheQueue(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must(w.send("slow", note{Line: "x", Hang: time.Second}).err)
		w.Must(w.send("quick", note{Line: "x"}).err)
		idle := make(chan struct{}) // no round ends until it is closed, as if the runs computed
		queue := admission.NewQueue(admission.Config{Env: env.Env{Metrics: prometheus.NewRegistry()}, Debt: func() int { <-idle; return 0 }})
		defer queue.Close()
		synctest.Wait()
		w.host.Load().Queue = queue
		const each = 100 * time.Millisecond
		var burst []<-chan answer
		for i := range 200 + 20*runtime.NumCPU() {
			burst = append(burst, w.begin(fmt.Sprint(i), "id", "", note{Hang: each}))
		}
		time.Sleep(each + each/2)
		ran := 0
		for _, answered := range burst {
			ran += len(answered)
		}
		if close(idle); ran > len(burst)/4 {
			t.Errorf("%d of %d slow runs were under way at once", ran, len(burst))
		}
		for _, answered := range burst {
			w.Must((<-answered).err)
		}
	})
}
