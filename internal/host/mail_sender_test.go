package host

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
)

type fixedRounds struct {
	journal.Rounds
	period time.Duration
}

func (r fixedRounds) Round() time.Duration { return r.period }

func TestMailGathersOnlyOnABusyNodeAndUntilItsParcelsAreWorthSending(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		round       time.Duration
		nodes, each int // pieces come so many at a time, every 1.1 ms
		batch       time.Duration
	}{
		"an idle node":                  {0, 30, 4, gatherMail},
		"a busy one, in a big cluster":  {8 * ms, 30, 4, 16 * ms},
		"one whose parcels fill anyway": {8 * ms, 2, 20, gatherMail},
		"mail that comes singly":        {8 * ms, 30, 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var last time.Time
			var gathered time.Duration
			r := &relay{quit: t.Context(), byKind: map[journal.Topic]*mailSender{}, deliver: func([]*Delivery) {
				gathered, last = time.Since(last), time.Now()
			}}
			const every = 1100 * time.Microsecond
			sender := r.senderOf(journal.TopicOf("account", "notice", false))
			rt := &route{topic: &topic{outbox: &outbox{rounds: fixedRounds{period: c.round}}}}
			for i := range 200 * c.each {
				r.mu.Lock()
				sender.batch = append(sender.batch, &delivery{route: rt, path: pathOf(rt.Route, sender.kind, ident.Node(i%c.nodes), false)})
				r.mu.Unlock()
				if (i+1)%c.each == 0 {
					wake.Up(sender.wake)
					time.Sleep(every)
				}
			}
			time.Sleep(time.Second)
			synctest.Wait()
			if want := max(c.batch, every); gathered != want {
				t.Errorf("%s: the last batch left %v after the one before, want %v", name, gathered, want)
			}
		})
	}
}
