package host_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/host"
)

// scarce is memory for messages, of which the relay may have a quarter.
const scarce = 4 << 20

// withScarceMemory has the shard's next hosts use that.
func (w *world) withScarceMemory() {
	w.memory = scarce
	w.moveTo(w.Nodes[1])
}

// divert gives the deliveries for receivers whose keys have a prefix to f.
func (w *world) divert(prefix string, f host.DeliverFunc) {
	w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
		if strings.HasPrefix(d.To.Key, prefix) {
			f(d, done)
		} else {
			w.receive(d, done)
		}
	})))
}

func (w *world) receive(d *host.Delivery, done func(host.Receipt)) {
	w.host.Load().Receive(d, func(r host.Receipt, _ error) { done(r) })
}

// farAway makes each delivery to those receivers take a second.
func (w *world) farAway(prefix string) {
	w.divert(prefix, func(d *host.Delivery, done func(host.Receipt)) {
		time.AfterFunc(time.Second, func() { w.receive(d, done) })
	})
}

func (w *world) wantLittleInMemory() {
	w.t.Helper()
	if held := w.node.Metric("keelhaul_host_queued_bytes"); held > scarce/4 {
		w.t.Errorf("messages hold %.0f bytes", held)
	}
	if routes := w.node.Metric("keelhaul_host_routes_waiting"); routes > manyRoutes/2 {
		w.t.Errorf("%v routes are in memory", routes)
	}
}

const manyRoutes = 2500

// tellAll has manyRoutes senders send a note, as many at a time as scarce memory admits.
func (w *world) tellAll(id string, mail note, draw func(i int) (from, to string)) {
	w.t.Helper()
	for first := 0; first < manyRoutes; first += 100 {
		var sent []<-chan answer
		for i := first; i < first+100; i++ {
			from, to := draw(i)
			sent = append(sent, w.begin(from, fmt.Sprint(id, "-", i), "", note{Tell: actor.Key[diary](to), Then: &mail}))
		}
		for _, answered := range sent {
			w.Must((<-answered).err)
		}
	}
}

func TestMailThatCannotBeDeliveredWaitsOnTheDisk(t *testing.T) {
	for name, stranded := range map[string]bool{"stranded": true, "failing": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.withScarceMemory()
				var receipt host.Receipt
				futile, back := context.WithCancel(t.Context())
				defer back()
				if stranded {
					receipt.Futile = futile
				}
				var tries atomic.Int64
				w.divert("away", func(_ *host.Delivery, done func(host.Receipt)) {
					tries.Add(1)
					done(receipt)
				})
				for _, line := range []string{"1", "2"} {
					w.tellAll(line, note{Line: line}, func(i int) (string, string) { return fmt.Sprint(i), fmt.Sprint("away", i) })
				}
				time.Sleep(time.Second)
				w.wantLittleInMemory()
				w.moveTo(w.Nodes[2])
				w.tell("a", "near", note{Refuse: true})
				w.awaitPosition("near", 1, time.Second)
				time.Sleep(time.Second)
				before := tries.Load()
				if time.Sleep(5 * time.Second); stranded && tries.Load() != before {
					t.Errorf("stranded mail was tried %d times more", tries.Load()-before)
				}
				w.wantLittleInMemory()

				w.intercept.Store(nil)
				if back(); !stranded {
					time.Sleep(5 * time.Second) // a back-off
				}
				time.Sleep(2 * time.Second)
				for i := range manyRoutes {
					w.wantLines(fmt.Sprint("away", i), "1", "2")
				}
				if held := w.node.Metric("keelhaul_host_queued_bytes"); held != 0 {
					t.Errorf("%v bytes are still held", held)
				}
			})
		})
	}
}

// All this mail is of one topic, and the shard's new host finds it on the disk.
func TestABacklogDelaysNoOtherSendersOrReceiversMail(t *testing.T) {
	for name, draw := range map[string]func(i int) (from, to string){
		"of one sender":    func(i int) (string, string) { return "busy", fmt.Sprint("far", i) },
		"for one receiver": func(i int) (string, string) { return fmt.Sprint(i), "far" },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.withScarceMemory()
				w.divert("", func(_ *host.Delivery, done func(host.Receipt)) { done(host.Receipt{Futile: t.Context()}) })
				want := map[string]int{}
				w.tellAll("", note{Refuse: true}, func(i int) (string, string) {
					from, to := draw(i)
					want[to]++
					return from, to
				})
				for i := range 100 {
					w.tell(fmt.Sprint("other", i), "near", note{Refuse: true})
				}
				w.farAway("far")
				w.moveTo(w.Nodes[2])
				w.awaitPosition("near", 100, time.Second/2)
				w.wantLittleInMemory()

				time.Sleep(5 * time.Minute)
				for key, turns := range want {
					if got := w.position(key); got != turns {
						t.Fatalf("%s has had %d of its %d messages", key, got, turns)
					}
				}
			})
		})
	}
}

func TestNewMailPassesABacklogOfItsOwnKind(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.withScarceMemory()
		w.farAway("far")
		w.tellAll("", note{Refuse: true}, func(i int) (string, string) { return fmt.Sprint(i), fmt.Sprint("far", i) })
		time.Sleep(2 * time.Second)
		for i := range 100 {
			w.tell(fmt.Sprint("other", i), "near", note{Refuse: true})
		}
		w.awaitPosition("near", 100, time.Second/2)
	})
}

func TestMailThatWasRefusedForOverloadGoesSoonAfterThatEnds(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.divert("", func(_ *host.Delivery, done func(host.Receipt)) { done(host.Receipt{Busy: true}) })
		for i := range 100 {
			w.tell(fmt.Sprint(i), "b", note{Refuse: true})
		}
		time.Sleep(time.Minute)
		w.intercept.Store(nil)
		w.awaitPosition("b", 100, time.Second)
	})
}

// So many slow receivers have mail waiting that their backlogs could fill the memory for those. Mail of another kind must still go as soon as it has credit.
func TestBugBacklogsUseUpTheirMemory(t *testing.T) {
	burstBesideSlowReceivers(t, 2000, func(to actor.Key[diary]) note { return note{Errand: &errand{Ask: to, Within: time.Hour}} })
}

// burstBesideSlowReceivers times a burst of n notes between sound actors, while each of 280 slow ones has 50 pieces of some mail waiting.
func burstBesideSlowReceivers(t *testing.T, n int, mailTo func(actor.Key[diary]) note) {
	inWorld(t, func(t *testing.T, w *world) {
		w.memory = 32 << 20
		w.moveTo(w.Nodes[1])
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if strings.HasPrefix(d.To.Key, "slow") {
				go func() {
					select {
					case <-time.After(5 * time.Second):
					case <-t.Context().Done():
					}
					done(host.Receipt{Saved: 1})
				}()
				return
			}
			w.host.Load().Receive(d, func(r host.Receipt, _ error) { done(r) })
		})))
		burst := func(to string) time.Duration {
			w.sendAll(n, func(i int) (string, note) {
				return fmt.Sprint(to, i), note{Tell: actor.Key[diary](to), Then: &note{Refuse: true}}
			})
			saved := time.Now()
			for w.position(to) < n && time.Since(saved) < 16*time.Second {
				time.Sleep(10 * time.Millisecond)
			}
			return time.Since(saved)
		}

		alone := burst("first")
		w.sendAll(14_000, func(i int) (string, note) {
			return fmt.Sprint("asker", i), mailTo(actor.Key[diary](fmt.Sprint("slow", i%280)))
		})
		time.Sleep(6 * time.Second)
		beside := burst("second")
		if beside > 15*time.Second {
			t.Errorf("a burst of mail between sound actors took %v, and %v while other mail waited for slow receivers",
				alone.Round(time.Millisecond), beside.Round(time.Millisecond))
		}
	})
}

// Routes that wait, for a stranded shard or behind a parked message, leave memory for the backlogs of sound
// mail. Without a backlog, mail that lacks credit is put off for 1.5 to 3 s, and one credit's worth goes each time.
func TestBugStrandedMailThrottlesOthers(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		stranded, back := context.WithCancel(t.Context())
		defer back()
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if strings.HasPrefix(d.To.Key, "stranded") {
				done(host.Receipt{Futile: stranded})
				return
			}
			w.host.Load().Receive(d, func(r host.Receipt, _ error) { done(r) })
		})))
		// burst has 5,000 actors each send one piece to a receiver that is well and quick.
		burst := func(to string) time.Duration {
			const n = 5000
			w.sendAll(n, func(i int) (string, note) {
				return fmt.Sprint(to, i), note{Tell: actor.Key[diary](to), Then: &note{Refuse: true}}
			})
			saved := time.Now()
			for w.position(to) < n && time.Since(saved) < 5*time.Minute {
				time.Sleep(10 * time.Millisecond)
			}
			return time.Since(saved)
		}

		alone := burst("first")
		w.sendAll(13_000, func(i int) (string, note) { // another kind of mail: questions
			return fmt.Sprint("asker", i), note{Errand: &errand{Ask: actor.Key[diary](fmt.Sprint("stranded", i)), Within: time.Hour}}
		})
		time.Sleep(time.Second)
		if beside := burst("second"); beside > 15*time.Second {
			t.Errorf("a burst of mail between sound actors took %v, and %v while mail of another kind waited for a stranded shard",
				alone.Round(time.Millisecond), beside.Round(time.Millisecond))
		}
	})
}
