package client_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/standin"
)

// trickle sends a hundred messages a second, over all shards, and waits for them.
func (w *world) trickle(name string, d time.Duration) (all []*sent) {
	for i := range int(d / (10 * time.Millisecond)) {
		all = append(all, w.send(w.Context(), keyOn(i%standin.Shards, i), name, client.InOrder))
		time.Sleep(10 * time.Millisecond)
	}
	for _, s := range all {
		s.want(nil)
	}
	return all
}

func (w *world) slowTo(roundTrip time.Duration) {
	w.Net.SetConditions(memnet.Conditions{Delay: roundTrip / 2})
}

func sayBusy(_ int, rw http.ResponseWriter, _ *http.Request) bool {
	rw.Header().Set(api.HeaderQueue, "500")
	return false
}

func TestCongestionMakesFewerRequestsOnFewerConnections(t *testing.T) {
	t.Run("later", func(t *testing.T) { congest(t, (*world).warm) })
	t.Run("before most nodes have answered", func(t *testing.T) {
		congest(t, func(w *world) { w.send(w.Context(), "box", "first", client.InOrder).want(nil) })
	})
}

func congest(t *testing.T, begin func(*world)) {
	inWorld(t, client.Config{}, func(w *world) {
		begin(w)
		w.slowTo(500 * time.Millisecond)
		w.Play(standin.Script{Request: sayBusy})
		w.trickle("a", 5*time.Second)
		time.Sleep(40 * time.Second) // for the connections to expire
		w.send(w.Context(), "box", "a", client.InOrder).want(nil)

		requests, connections := 0, map[string]bool{}
		w.Play(standin.Script{Request: func(node int, rw http.ResponseWriter, r *http.Request) bool {
			requests++
			connections[strconv.Itoa(node)+r.RemoteAddr] = true
			return sayBusy(node, rw, r)
		}})
		all := w.trickle("b", 10*time.Second)
		if requests > len(all)/8 || len(connections) > 4*standin.Nodes {
			w.Errorf("%d messages took %d requests on %d connections", len(all), requests, len(connections))
		}

		w.slowTo(0)
		w.Play(standin.Script{})
		w.trickle("c", 2*time.Second)
		for _, s := range w.trickle("d", time.Second) {
			s.within(prompt)
		}
	})
}

func TestDistanceIsNotCongestion(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		const roundTrip = 500 * time.Millisecond
		w.slowTo(roundTrip)
		w.trickle("a", 10*time.Second)
		for _, s := range w.trickle("b", 5*time.Second)[100:] {
			s.within(roundTrip + roundTrip/2)
		}
	})
}

func TestOneNearNodeDoesNotMakeTheOthersCongested(t *testing.T) {
	const roundTrip = 800 * time.Millisecond
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		slow.mu.Lock()
		slow.away = map[string]time.Duration{standin.IP(1): roundTrip, standin.IP(2): roundTrip}
		slow.mu.Unlock()
		time.Sleep(11 * time.Minute) // for the client to forget how near they were
		w.trickle("a", 10*time.Second)
		for _, s := range w.trickle("b", 5*time.Second)[100:] {
			s.within(roundTrip + roundTrip/10)
		}
	})
}

func TestAnswerThatCongestionMakesLateIsStillAwaited(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Net.Freeze(standin.IP(0))
		late := w.send(w.Context(), keyOn(0, 0), "a", client.InOrder)
		w.slowTo(600 * time.Millisecond)
		w.Play(standin.Script{Request: sayBusy})
		for i := range 60 {
			w.send(w.Context(), keyOn(1+i%2, i), "a", client.InOrder)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(1500 * time.Millisecond)
		w.Net.Thaw(standin.IP(0))
		if late.want(nil).ack.Duplicate || late.took > 2*time.Second {
			w.Errorf("it was answered after %v, with %+v", late.took, late.ack)
		}
	})
}
