package client_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/standin"
)

func TestShardFollowsItsAnswersToItsRealHost(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		sends := 0
		forwardedUnder := func(host int) (forwarded int) {
			asked := 0
			w.Play(standin.Script{
				Before: func(node int, _ *api.Send) *api.Error { asked = node; return nil },
				After: func(_ *api.Send, r *api.Result) {
					if r.Host = ""; asked != host {
						r.Host = "n" + strconv.Itoa(host+1)
						forwarded++
					}
				},
			})
			for range 120 { // which outlast two sets of routes
				sends++
				w.send(w.Context(), keyOn(0, 1), strconv.Itoa(sends), client.InOrder).want(nil).within(2 * time.Second)
				time.Sleep(100 * time.Millisecond)
			}
			w.Play(standin.Script{})
			return forwarded
		}
		for _, host := range []int{1, 0, 2} { // the routes name node 0 throughout
			if forwarded := forwardedUnder(host); forwarded != 1 {
				w.Errorf("%d sends had to be forwarded to node %d", forwarded, host)
			}
		}
		w.Net.Freeze(standin.IP(2))
		defer w.Net.Thaw(standin.IP(2))
		if forwarded := forwardedUnder(1); forwarded > 2 {
			w.Errorf("%d sends had to be forwarded after the host had fallen silent", forwarded)
		}
	})
}

func TestSilentNodeCostsAllItsRequestsOneTimeout(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Net.Freeze(standin.IP(1))
		defer w.Net.Thaw(standin.IP(1))
		frozen := time.Now()
		var all []*sent
		for i := range 14 {
			all = append(all, w.send(w.Context(), keyOn(1, i), "a", client.InOrder))
			time.Sleep(100 * time.Millisecond)
		}
		for _, s := range all {
			s.want(nil)
		}
		if took := time.Since(frozen); took > 1600*time.Millisecond {
			w.Errorf("the last was answered %v after the node fell silent", took)
		}
	})
}

func TestBusyNodeIsLeftSoonAfterItsDeadline(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Net.Freeze(standin.IP(1))
		defer w.Net.Thaw(standin.IP(1))
		var all []*sent
		for i := range 20 {
			all = append(all, w.send(w.Context(), keyOn(1, i), "a", client.InOrder))
			time.Sleep(5 * time.Millisecond)
		}
		for _, s := range all {
			s.want(nil).within(1300 * time.Millisecond)
		}
	})
}

func TestOldestMessagesGoFirstAfterAFailover(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Net.SetConditions(memnet.Conditions{Delay: 20 * time.Millisecond})
		w.Net.Freeze(standin.IP(1))
		defer w.Net.Thaw(standin.IP(1))
		var order []string
		w.Play(standin.Script{After: func(s *api.Send, _ *api.Result) { order = append(order, strings.Clone(s.ID)) }})
		var all []*sent
		for i := range 2800 {
			all = append(all, w.send(w.Context(), keyOn(1, i), strconv.Itoa(i), client.InOrder))
			time.Sleep(time.Millisecond / 2)
		}
		for _, s := range all {
			s.want(nil)
		}
		w.Play(standin.Script{})
		for _, s := range all[:20] {
			if place := slices.Index(order, s.id); place > len(all)/10 {
				w.Fatalf("message %s came after %d others", s.id, place)
			}
		}
	})
}
