package client_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

func TestBusyActorWaitsNoLongerThanOthersInABacklog(t *testing.T) {
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		slow.mu.Lock()
		slow.perSend = 2 * time.Millisecond
		slow.mu.Unlock()
		var busy, others []*sent
		for i := range 8000 { // 2,000 at once, and then as fast as they are served
			if i > 2000 && i%10 == 0 {
				time.Sleep(10 * slow.perSend)
			}
			if i%10 == 0 {
				busy = append(busy, w.send(w.Context(), keyOn(0, 0), strconv.Itoa(i), client.InOrderNew))
			} else {
				others = append(others, w.send(w.Context(), keyOn(0, 1000+i), "a", client.InOrderNew))
			}
		}
		median := func(all []*sent) time.Duration { return all[len(all)/2].want(nil).took }
		if median(busy) > median(others)*5/4 {
			w.Errorf("the busy actor waited %v, and others %v", median(busy), median(others))
		}
	})
}
