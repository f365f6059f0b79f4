package client_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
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

// A refusal must not send an actor to the back of a backlog that came after its messages.
func TestRefusedActorKeepsItsPlaceAheadOfABacklog(t *testing.T) {
	for name, behindBacklog := range map[string]bool{"its next message is old": false, "its next message is new": true} {
		t.Run(name, func(t *testing.T) {
			behindSlowNodes(t, func(w *world, slow *slowNodes) {
				slow.mu.Lock()
				slow.perSend = 2 * time.Millisecond
				slow.mu.Unlock()
				w.Play(failing("first", 2, scripted(api.CodeOverloaded)))
				old := w.chain(keyOn(0, 5000), "first")
				if !behindBacklog {
					old = append(old, w.chain(keyOn(0, 5000), "second")...)
				}
				others := w.sendToMany(0, 4000) // 8 s of work
				if behindBacklog {
					others = append(others, w.chain(keyOn(0, 5000), "second")...)
				}
				for _, s := range old {
					s.want(nil).within(3 * time.Second)
				}
				for _, s := range others {
					s.want(nil)
				}
			})
		})
	}
}
