package host

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
)

func TestOnlyMailThatCanMultiplyWaitsForItsEarlierDeliveries(t *testing.T) {
	const commit = 10 * time.Millisecond
	for name, c := range map[string]struct {
		chained     bool
		takes, want time.Duration
	}{
		"a client's":        {false, commit, 0},
		"chained":           {true, commit, 2 * commit},
		"to slow receivers": {true, quickDelivery * 3 / 2, 2 * quickDelivery},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pieces, began := 3*windowPerCore*runtime.GOMAXPROCS(0), time.Now()
				left := make(chan time.Duration, pieces)
				r := &relay{quit: t.Context(), byKind: map[journal.Topic]*mailSender{}, deliver: func(batch []*Delivery) {
					for _, d := range batch {
						left <- time.Since(began)
						time.AfterFunc(c.takes, func() { d.Done(Receipt{}) })
					}
				}}
				sender := r.senderOf(journal.TopicOf("account", "notice", c.chained))
				rt := &route{topic: &topic{outbox: new(outbox)}}
				for range pieces {
					sender.batch = append(sender.batch, &delivery{Delivery: Delivery{Done: func(Receipt) {}}, route: rt})
				}
				wake.Up(sender.wake)
				var last time.Duration
				for range pieces {
					last = <-left
				}
				if time.Sleep(time.Second); last != c.want {
					t.Errorf("the last of three windows' worth left after %v, want %v", last, c.want)
				}
			})
		})
	}
}
