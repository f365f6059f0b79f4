package host_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/host"
)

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
