package journal_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// renewing gives every value a schema. It calls before first.
func renewing(before func(journal.Value)) *journal.SweepJob {
	return journal.OldValuesJob(func(_ ident.Actor, _ string, old journal.Value) (app.State, error) {
		before(old)
		return app.State{Version: old.Version, Data: valueOf("new", string(old.Data))}, nil
	})
}

func TestSweepDoesNotBringBackMailThatWasTrimmedMeanwhile(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		s, _ := w.oldHost()
		a := w.activate(s, box)
		w.Must(<-w.begin(a, fee("first")))
		w.Must(<-w.begin(a, fee("second")))
		w.awaitEnd(w.sweep(s, renewing(func(old journal.Value) {
			if old.Holder == acme.Type {
				s.Trim([]journal.Delivered{{Route: charges, First: 1, Count: 1}})
			}
		}), unpaced))
		run, _, err := s.Outbox(charges, 0, journal.MaxMails, limits.MailFull)
		if w.Must(err); len(run) != 1 || run[0].Number != 2 || !bytes.Equal(run[0].Body, valueOf("new", "second")) {
			t.Errorf("the outbox has %v", run)
		}
	})
}

// Old mail may have been on its way all through the sweep, even to a shard that has never had any.
func TestOldMailThatIsParkedAfterTheSweepIsRewritten(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		late := &pb.Stuck{Number: 1, Record: &pb.Record{From: box.String(), Message: "charge", Body: []byte("late")}}
		w.Must(<-w.append(w.activate(s, acme).PrepareAside(journal.Park(late))))

		s, _ = w.host(w.Nodes[0], week)
		sweep := w.sweep(s, renewing(func(journal.Value) {}), func([]*journal.Visit) { time.Sleep(time.Minute) })
		if time.Sleep(time.Second); sweep.Status().Ended() {
			t.Error("the sweep has ended before it")
		}
		time.Sleep(2 * time.Minute)
		parked, err := w.activate(s, acme).Parked(journal.IDOf(late))
		if w.Must(err); !sweep.Status().Ended() || !bytes.Equal(parked.Record.Body, valueOf("new", "late")) {
			t.Errorf("the sweep stands at %+v, and the mail is %q", sweep.Status(), parked.Record.Body)
		}
	})
}
