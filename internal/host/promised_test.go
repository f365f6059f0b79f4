package host_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/host"
)

// crowdOut keeps an actor busy for a second, with a mailbox that takes nothing more from clients.
func (w *world) crowdOut(key string) {
	w.begin(key, "slow", "", takes(time.Second))
	for i := 0; ; i++ {
		select {
		case a := <-w.begin(key, fmt.Sprint(i), "", note{Refuse: true}):
			if !errors.Is(a.err, admission.ErrMemory) {
				w.t.Fatalf("send %d got %+v", i, a)
			}
			return
		default:
		}
	}
}

func TestClientsLeaveRoomInAMailboxForWhatIsPromised(t *testing.T) {
	const soon = 100 * time.Millisecond
	for name, c := range map[string]struct {
		promise func(*world)
		want    []string
	}{
		"a timer": {func(w *world) {
			w.Must(w.send("a", note{Line: "set", In: soon, Then: &note{Line: "fired"}}).err)
		}, []string{"set", "fired"}},
		"large mail": {func(w *world) {
			mail := note{Line: "mail", Padding: strings.Repeat("x", 500_000)}
			w.Must(w.send("b", note{Line: "set", In: soon, Then: &note{Tell: "a", Then: &mail}}).err)
		}, []string{"mail"}},
		"a service's answer": {func(w *world) {
			w.run("a", "call", errand{Call: "bank", Request: "it", Within: 5 * soon})
		}, []string{"call", "did it"}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.memory = 16 << 20
				w.providers = []actor.Provider{new(outside).provide("bank", actor.Limits{}, func(context.Context, int) error {
					time.Sleep(soon)
					return nil
				})}
				w.moveTo(w.Nodes[1])
				c.promise(w)
				w.crowdOut("a")
				time.Sleep(time.Second + soon/10) // too short for a retry
				w.wantLines("a", c.want...)
			})
		})
	}
}

func TestLargeAnswersAreAskedForOnce(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		const calls = 8
		var attempts atomic.Int32
		w.memory = 16 << 20
		w.providers = []actor.Provider{actor.Service[string, string]("bank").Provide(func(context.Context, string, string) (string, error) {
			attempts.Add(1)
			time.Sleep(500 * time.Millisecond)
			return strings.Repeat("x", 400_000), nil
		}, actor.Limits{})}
		w.moveTo(w.Nodes[1])
		for i := range calls {
			w.run("a", fmt.Sprint(i), errand{Call: "bank", Sequel: sequel{Refuse: true}})
		}
		w.wantCode(<-w.begin("a", "slow", "", takes(time.Second)), api.CodeRefused)
		w.awaitPosition("a", 2*calls+1, time.Minute)
		if attempts.Load() != calls {
			t.Errorf("%d calls were answered %d times", calls, attempts.Load())
		}
	})
}

func TestOnlyAnAttemptThatEntersItsProviderCounts(t *testing.T) {
	for name, old := range map[string][]actor.Provider{
		"the service is missing": nil,
		"the request cannot be read": {actor.Service[int, string]("bank").Provide(func(context.Context, string, int) (string, error) {
			return "misread", nil
		}, actor.Limits{})},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.providers = old
				w.moveTo(w.Nodes[1])
				w.run("a", "call", errand{Call: "bank", Request: "it", Attempts: 2})
				time.Sleep(time.Minute)
				w.providers = []actor.Provider{new(outside).provide("bank", actor.Limits{}, func(_ context.Context, attempt int) error {
					if attempt == 1 {
						return errors.New("down")
					}
					return nil
				})}
				w.moveTo(w.Nodes[2])
				time.Sleep(20 * time.Second)
				w.wantLines("a", "call", "did it")
			})
		})
	}
}

func TestSkipOfARepeatingTimerDropsOneBeat(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.run("a", "set", errand{Every: 20 * time.Second, Query: note{Line: "beat", EachBeat: true, PanicUntil: time.Now().Add(time.Minute)}})
		time.Sleep(62 * time.Second)
		w.Must(w.unpark(w.wantParked(1)[0], true).err)
		time.Sleep(20 * time.Second)
		w.wantLines("a", append([]string{"set"}, slices.Repeat([]string{"beat"}, 4-1)...)...)
	})
}

// The time-out is in the mailbox before the sender can say that the answer waits.
func TestAnswerThatIsTurnedBackForEarlierMailPutsItsTimeOutOff(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if d.From.Key == "b" && len(d.Mail) == 1 && d.Mail[0].Ending == 0 { // until it comes with the answer
				done(host.Receipt{Busy: true})
				return
			}
			w.host.Load().Receive(d, func(r host.Receipt, _ error) { done(r) })
		})))
		w.tell("b", "a", note{Line: "first", PanicUntil: time.Now().Add(3 * time.Second)})
		asked := w.begin("a", "ask", "", note{Line: "ask", Errand: &errand{Ask: "b", Query: note{Line: "q"}, Within: time.Second}})
		w.begin("a", "slow", "", takes(1500*time.Millisecond))
		w.Must((<-asked).err)
		time.Sleep(10 * time.Second)
		w.wantLines("a", "ask", "first", "re q")
	})
}
