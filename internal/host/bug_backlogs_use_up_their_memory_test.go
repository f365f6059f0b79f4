package host_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/host"
)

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
