package poison_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/worker/goworker"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The time, holds, cancellations and attempts count when the program's code is entered, whatever came before.

type invoice struct{ Paid, Unpaid int }

const bank actor.Service[string, string] = "bank"

type (
	lag     struct{}
	debit   struct{ Request string }
	revoke  struct{}
	debited struct{}
)

func (lag) Answer(t *actor.Turn[invoice]) (int64, error) {
	return time.Since(t.Now()).Milliseconds(), nil
}

func (m debit) Apply(t *actor.Turn[invoice]) error {
	actor.Call(t, bank, m.Request, debited{}, actor.Named("debit"), actor.Retry{Attempts: 1})
	return nil
}

func (revoke) Apply(t *actor.Turn[invoice]) error {
	actor.CancelCall(t, bank, actor.Named("debit"))
	return nil
}

func (debited) Resume(t *actor.Turn[invoice], _ string, err error) error {
	if err == nil {
		t.State.Paid++
	} else {
		t.State.Unpaid++
	}
	return nil
}

var invoices = []actor.Definition{actor.Define("invoice",
	actor.OnQuestion[lag]("lag"), actor.On[debit]("debit"), actor.On[revoke]("revoke"), actor.OnAnswer[debited]("debited"))}

// slowSetup is how long these workers take to start.
const slowSetup = 5 * time.Second

type slowWorker struct{ net.Conn }

func (p slowWorker) Kill()               { p.Close() }
func (slowWorker) Wait() *invoke.Failure { return goworker.Crash("exit status 1", "") }

// inSlowWorkers plays a story on one node whose code runs in workers. The provider is given what ends its own.
func inSlowWorkers(t *testing.T, limits actor.Limits, try func(request string, crash func()), story func(*testing.T, world)) {
	memcluster.Run(t, invoices, func(t *testing.T, c *memcluster.Cluster) {
		n := c.Add()
		program := func(crash func()) invoke.Program {
			services, err := actor.Services(bank.Provide(func(_ context.Context, _, request string) (string, error) {
				try(request, crash)
				return "ok", nil
			}, limits))
			c.Must(err)
			return invoke.Program{Types: n.Config.Types, Services: services}
		}
		n.Config.Services = program(func() { t.Error("the provider has run in the node") }).Services
		c.Found(1, `"replicas": 1`, `"shards": 1`)
		n.Config.GoWorker = func() (goworker.Process, error) {
			near, far := net.Pipe()
			time.AfterFunc(slowSetup, func() { goworker.Serve(far, program(func() { far.Close() }), env.System(slog.Default()).Rand) })
			return slowWorker{near}, nil
		}
		n.Kill()
		n.Start()
		story(t, world{c, t})
		time.Sleep(time.Minute)
	})
}

func (w world) invoice(key string) invoice {
	var read struct{ State invoice }
	status, answer := w.request("GET", "/v1/actors/invoice/"+key, "", nil) // which may wait for a worker too
	w.want(200, "")(status, answer)
	w.Must(json.Unmarshal([]byte(answer), &read))
	return read.State
}

func TestATurnThatWaitsForItsWorkerHasTheTimeOfItsStart(t *testing.T) {
	inSlowWorkers(t, actor.Limits{}, nil, func(t *testing.T, w world) {
		w.want(200, `"reply":0`)(w.post("/v1/actors/invoice/a/lag", "1", lag{}))
	})
}

func TestACallThatWaitsForItsWorkerCanStillBeStopped(t *testing.T) {
	for name, stop := range map[string]func(world) (int, string){
		"held":      func(w world) (int, string) { return w.post("/v1/calls/hold", "", api.ServiceHold{Service: "bank"}) },
		"cancelled": func(w world) (int, string) { return w.post("/v1/actors/invoice/a/revoke", "2", revoke{}) },
	} {
		t.Run(name, func(t *testing.T) {
			var requests atomic.Int32
			inSlowWorkers(t, actor.Limits{}, func(string, func()) { requests.Add(1) }, func(t *testing.T, w world) {
				w.want(200, "")(w.post("/v1/actors/invoice/a/debit", "1", debit{}))
				time.Sleep(time.Second)
				w.want(200, "")(stop(w))
				time.Sleep(time.Minute)
				if got := w.invoice("a"); requests.Load() > 0 || (got.Unpaid == 1) != (name == "cancelled") {
					t.Errorf("the bank has had %d requests, and the invoice is %+v", requests.Load(), got)
				}
			})
		})
	}
}

func TestAFatalCallUsesUpNoAttemptOfOthers(t *testing.T) {
	try := func(request string, crash func()) {
		if time.Sleep(time.Second); request == "0" {
			crash()
		}
		time.Sleep(time.Second)
	}
	inSlowWorkers(t, actor.Limits{}, try, func(t *testing.T, w world) {
		const calls = 30
		var senders sync.WaitGroup
		for i := range calls {
			senders.Go(func() {
				w.want(200, "")(w.post(fmt.Sprint("/v1/actors/invoice/", i, "/debit"), "1", debit{fmt.Sprint(i)}))
			})
		}
		senders.Wait()
		time.Sleep(5 * time.Minute)
		for i := range calls {
			if got := w.invoice(fmt.Sprint(i)); got != (invoice{Paid: min(i, 1)}) {
				t.Errorf("invoice %d is %+v", i, got)
			}
		}
		if parked := w.parked(); len(parked) != 1 || parked[0].Actor != "invoice/0" {
			t.Errorf("parked: %+v", parked)
		}
	})
}
