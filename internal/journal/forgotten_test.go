package journal_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// charge is acme's turn for a piece of box's mail, which has a root of its own.
func charge(number uint64) *journal.Turn {
	scope := &pb.Scope{Id: app.Cause(nil).Then(number), Root: app.Cause(nil).Then(number, "root")}
	return &journal.Turn{Record: &pb.Record{From: box.String(), Message: "charge", Body: []byte("1")}, Number: number, MailScope: scope}
}

// scanned recovers the only shard, and returns its session once it has scanned itself.
func (w world) scanned(s *journal.Session) *journal.Session {
	w.Must(w.Nodes[0].Store.Recover(rig.Shard, s.Range(), 2, 1))
	s, _ = w.host(w.Nodes[0], week)
	scanner := journal.Scanner{Of: s.MailRecovery, Peers: s.Answer, Waits: func(ident.Slice, error) {}}
	_, err := scanner.List()
	w.Must(err)
	w.Must(scanner.ListLosses())
	return s
}

// Box remembers none of it. The pieces that took no turn are not listed, and do not break the chain.
func TestErasedMailCannotBeTraced(t *testing.T) {
	for _, redacted := range []bool{false, true} {
		t.Run(fmt.Sprint("redacted ", redacted), func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				s, _ := w.host(w.Nodes[0], week)
				a := w.activate(s, acme)
				for number := uint64(1); number <= 6; number++ {
					if number%2 == 1 {
						w.Must(<-w.append(a.PrepareAside(journal.Drop(journal.Piece{Number: number, Record: &pb.Record{From: box.String()}}, false))))
					} else if w.Must(<-w.begin(a, charge(number))); number == 2 {
						w.Must(<-w.begin(a, erasing()))
					}
				}
				if redacted {
					go s.Maintain()
					w.Await("the erasure's end", func() bool { return w.rowsOf(journal.KindErasure) == 0 })
				}
				list, err := w.scanned(s).Answer(context.Background(), &pb.ScanQuestion{For: pb.ScanQuestion_LIST, Cursor: journal.CursorAt(0)})
				w.Must(err)
				var kinds []string
				for _, f := range list.Forgotten {
					kinds = append(kinds, f.Kind.String())
				}
				if got := strings.Join(kinds, " "); got != "UNTRACED TRACED TRACED" {
					t.Errorf("the list has %s", got)
				}
			})
		})
	}
}

func (w world) rowsOf(kind byte) (n int) {
	it, err := w.Nodes[0].Disk.DB.NewIter(disk.Span{Start: []byte{kind}, End: []byte{kind + 1}})
	w.Must(err)
	defer it.Close()
	for ok := it.First(); ok; ok = it.Next() {
		n++
	}
	return n
}

func TestMailLeavesNoRowsButItsCounts(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		sender, receiver := w.activate(s, box), w.activate(s, acme)
		for number := range uint64(20) {
			w.sendInScope(sender, &pb.Scope{Id: app.Cause(nil).Then(number)}, "", app.Send{To: acme, Message: "charge"})
			w.Must(<-w.begin(receiver, charge(number+1)))
		}
		if receipts, sent := w.rowsOf(journal.KindReceipt), w.rowsOf(journal.KindSent); receipts != 0 || sent != 1 {
			t.Errorf("20 pieces have left %d receipts, and %d rows beside the counts", receipts, sent-1)
		}
	})
}

// Ids, the counts of mail and calls, and the tally that sets a scope apart after a gap all stay.
func TestSweepDeletesOnlyTheRowsThatMailUsedToLeave(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.oldHost()
		a, scope := w.activate(s, acme), string(oneScope.Id)
		id := strings.Repeat("i", 17) // as long as a stub's name
		w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Id: id}, KeepID: true}))
		tally := func(gap uint64) []byte { return codec.Encode(&pb.Tally{Pieces: 3, Gap: gap}) }
		stay := []string{"shipment/box", "\xfe" + scope, "\xff" + scope}
		for _, name := range stay {
			w.Must(<-w.append(a.PrepareAside(journal.PutInherited(name, tally(0)))))
		}
		w.Must(<-w.append(a.PrepareAside(journal.PutInherited("\xfc"+scope, tally(2)))))
		for i := range 500 {
			name := []string{"\x00", "\x01", "\x02", "\xfc", "\xfd"}[i%5] + string(app.Cause(nil).Then(uint64(i)))
			w.Must(<-w.append(a.PrepareAside(journal.PutInherited(name, tally(0)))))
		}
		w.awaitEnd(w.sweep(s, journal.MailRowsJob(), unpaced))
		if receipts, sent := w.rowsOf(journal.KindReceipt), w.rowsOf(journal.KindSent); receipts != 1 || sent != len(stay)+1 {
			t.Errorf("%d receipts and %d other rows are left", receipts, sent)
		}
		got, _, err := w.activate(w.scanned(s), acme).ScopeOf(journal.Piece{Number: 1, Scope: &pb.Scope{Id: oneScope.Id, Earlier: 3}, Record: &pb.Record{From: box.String()}})
		if w.Must(err); string(got.Id) != string(app.Cause(scope).Nth(2)) {
			t.Error("a scope that had gone on behind a gap has changed, and with it the keys of its calls")
		}
	})
}

// Three pieces with no root are in the outbox. Some have had their turns, and the next is parked.
func TestInheritedMailThatHasArrivedIsNotDeliveredAgain(t *testing.T) {
	for name, c := range map[string]struct {
		sinceRecovery bool
		applied       int
	}{"parked before a recovery": {}, "parked since": {true, 0}, "applied and parked since": {true, 1}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				s, _ := w.oldHost()
				sender, receiver := w.activate(s, box), w.activate(s, acme)
				if c.sinceRecovery {
					w.Must(<-w.append(sender.PrepareAside(journal.NumberAsAfterRecovery(acme.String()))))
				}
				piece := app.Send{To: acme, Message: "charge", Body: []byte("1")}
				sent, last := w.sendInScope(sender, nil, "", piece, piece, piece), uint64(0)
				if c.applied > 0 {
					last = sent[c.applied-1].Number
				}
				m := sent[c.applied]
				parked := &pb.Stuck{Record: &pb.Record{From: box.String(), Message: m.Message, Body: m.Body}, Number: m.Number, Cause: m.Cause, Scope: m.Scope}
				w.Must(<-w.append(receiver.PrepareAside(journal.ParkInherited(parked, last))))
				run, _, err := w.scanned(s).Outbox(m.Route, sent[0].Number, journal.MaxMails, 1<<10)
				if w.Must(err); len(run) != len(sent) {
					t.Fatalf("the outbox has %v", run)
				}
				for i, m := range run {
					if m.Repeat != (i <= c.applied) {
						t.Errorf("piece %d counts as a repeat: %v", i+1, m.Repeat)
					}
				}
			})
		})
	}
}

// The replicas that were lost had gone on to mail 10. Copies of 2 and 7 were still on their way.
func TestBugLateDeliveryBlocksMailAfterRecovery(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		n := w.Nodes[0]
		s, _ := w.host(n, week)
		w.Must(<-w.begin(w.activate(s, acme), &journal.Turn{Record: &pb.Record{From: box.String()}, Number: 1}))
		w.Must(n.Store.Recover(rig.Shard, s.Range(), 2, 1))
		recovered, _ := w.host(n, week)
		a := w.activate(recovered, acme)
		for _, number := range []uint64{2, 7, 11} {
			if standing, err := a.Expects(box.String(), number, true); standing != journal.Next || err != nil {
				t.Fatalf("mail %d, its sender's oldest, stands at %v, %v, and would for ever", number, standing, err)
			}
			w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{From: box.String()}, Number: number}))
		}
	})
}
