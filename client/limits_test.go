package client_test

import (
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/standin"
)

// Each of these tests fails without one of the client's limits. Journal 119 has the numbers.

func TestAFarNodeGetsLongerThanTheUsualTimeOut(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.slowTo(800 * time.Millisecond)
		w.trickle("a", 5*time.Second)
		w.slowTo(2 * time.Second)
		w.send(w.Context(), keyOn(0, 0), "b", client.InOrder).want(nil).within(3 * time.Second)
	})
}

func TestAStreamToAFarNodeTakesFewConnections(t *testing.T) {
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		slow.mu.Lock()
		slow.away = map[string]time.Duration{standin.IP(0): 800 * time.Millisecond}
		slow.mu.Unlock()
		var all []*sent
		for i := range 2000 {
			all = append(all, w.send(w.Context(), keyOn(0, i), "a", client.InOrder))
			time.Sleep(time.Millisecond)
		}
		for _, s := range all {
			s.want(nil)
		}
		if slow.mostOpen > 66 {
			w.Errorf("%d requests were open at once", slow.mostOpen)
		}
	})
}

func TestReadsThatWaitedForAHealShareFewConnections(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Play(standin.Script{Stranded: func(int) bool { return true }, Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/v1/cluster" || r.URL.Path == "/v1/cluster/routes" {
				return false
			}
			http.Error(rw, `{"status": 503, "code": "unavailable"}`, http.StatusServiceUnavailable)
			return true
		}})
		var readers sync.WaitGroup
		for i := range 1000 {
			readers.Go(func() {
				if _, err := w.c.Read(w.Context(), "shipment", strconv.Itoa(i)); err != nil {
					w.Error(err)
				}
			})
		}
		time.Sleep(2 * time.Minute)
		connections := map[string]bool{}
		w.Play(standin.Script{Request: func(node int, _ http.ResponseWriter, r *http.Request) bool {
			connections[strconv.Itoa(node)+r.RemoteAddr] = true
			return false
		}})
		if readers.Wait(); len(connections) > 200 {
			w.Errorf("they came on %d connections", len(connections))
		}
	})
}

func TestAStuckActorHoldsUpNoOtherRetry(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		tried := map[string]bool{}
		w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
			if s.ID == "stuck" {
				return standin.Hang
			} else if s.ID == "once" && !tried[s.Key] {
				tried[s.Key] = true
				return scripted(api.CodePredecessorMissing)
			}
			return nil
		}})
		w.chain(keyOn(0, 0), "stuck")
		time.Sleep(3 * time.Second)
		for i := range 50 {
			w.send(w.Context(), keyOn(standin.Nodes, i), "once", client.InOrder).want(nil).within(50 * time.Millisecond)
			time.Sleep(170 * time.Millisecond)
		}
	})
}

type plodder struct{}

type step struct{}

const stepTakes = 500 * time.Microsecond

func (step) Apply(*actor.Turn[plodder]) error {
	time.Sleep(stepTakes)
	return nil
}

func TestABacklogDoesNotOverfillItsActorsMailbox(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("plodder", actor.On[step]("step"))}, func(t *testing.T, c *memcluster.Cluster) {
		const steps = 10_000
		c.Found(1, `"shards": 1`)
		began := time.Now()
		for i := range steps {
			m := client.Message{Type: "plodder", Key: "a", Name: "step", ID: strconv.Itoa(i), Body: []byte("{}"), Ordering: client.InOrderNew}
			c.Must(c.Client.Go(t.Context(), m, func(_ client.Ack, err error) {
				if err != nil {
					t.Error(err)
				}
			}))
		}
		c.Must(c.Client.Flush(t.Context()))
		if took := time.Since(began); took > steps*stepTakes*11/10 {
			t.Errorf("%v of work took %v", steps*stepTakes, took)
		}
	})
}
