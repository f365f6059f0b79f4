package journal_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

var (
	box  = ident.Actor{Type: "shipment", Key: "box"}
	acme = ident.Actor{Type: "account", Key: "acme"}
)

const week = 7 * 24 * time.Hour

type world struct {
	*rig.Rig
	t *testing.T
}

// charges is the route of the mail that a fee sends.
var charges = journal.Route{From: box, To: acme, Topic: journal.TopicOf(acme.Type, "charge", false)}

func inWorld(t *testing.T, nodes int, test func(*testing.T, world)) {
	t.Parallel()
	aloneInWorld(t, nodes, test)
}

// aloneInWorld runs beside no other test.
func aloneInWorld(t *testing.T, nodes int, test func(*testing.T, world)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, world{rig.New(t, rig.Config{Nodes: nodes, Replicas: nodes, Machine: journal.Machine{}}), t})
	})
}

// holder is a log that can hold its host's appends back, as a pause would.
type holder struct {
	*replication.Lead
	mu      sync.Mutex // keeps a new append from overtaking those that are being released
	holding bool
	held    []heldAppend
	slow    atomic.Bool // each append takes a quarter of a second
}

type heldAppend struct {
	command []byte
	done    func(any, error)
}

func (h *holder) Propose(command []byte, done func(any, error)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.holding {
		h.held = append(h.held, heldAppend{command, done})
	} else if h.slow.Load() {
		time.AfterFunc(250*time.Millisecond, func() { h.Lead.Propose(command, done) })
	} else {
		h.Lead.Propose(command, done)
	}
}

// release ends the pause. The held appends reach the log in order, and before any other.
func (h *holder) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, held := range h.held {
		held.arrive(h.Lead)
	}
	h.holding, h.held = false, nil
}

// arrive gets a held append into the log, through whoever leads it now.
func (a heldAppend) arrive(l *replication.Lead) { l.Propose(a.command, a.done) }

func (w world) host(n *rig.Node, retention time.Duration) (*journal.Session, *holder) {
	w.t.Helper()
	log := &holder{Lead: w.Prefer(n, rig.Shard)}
	s, err := journal.Fence(w.t.Context(), journal.Config{
		Log: log, DB: n.Disk.DB, Node: n.IP, Retention: retention, Fail: func(err error) { w.t.Error(err) },
	})
	w.Must(err)
	return s, log
}

func (w world) activate(s *journal.Session, a ident.Actor) *journal.Actor {
	w.t.Helper()
	actor, err := s.Activate(a)
	w.Must(err)
	return actor
}

// fee is a turn that leaves a row of every kind.
func fee(id string) *journal.Turn {
	return &journal.Turn{
		Record: &pb.Record{Id: id, Message: "fee"},
		Output: app.Output{
			State:  app.State{Version: 1, Data: []byte(id)},
			Sends:  []app.Send{{To: acme, Message: "charge", Body: []byte(id)}},
			Timers: []app.Timer{{Name: id, DueMs: 1, Message: "unpaid"}},
		},
	}
}

func (w world) begin(a *journal.Actor, t *journal.Turn) <-chan error {
	w.t.Helper()
	return w.append(a.Prepare(t))
}

func (w world) append(d *journal.Draft, err error) <-chan error {
	w.t.Helper()
	w.Must(err)
	outcome := make(chan error, 1)
	d.Append(func(err error) { outcome <- err })
	return outcome
}

// wantOnly checks, on every replica, that box has had exactly these fees.
func (w world) wantOnly(ids ...string) {
	w.t.Helper()
	for _, n := range w.Nodes {
		s, _ := w.host(n, week)
		var history, mail, timers []string
		past, err := s.History(w.t.Context(), box, 1, 100)
		w.Must(err)
		for _, p := range past {
			history = append(history, p.Id)
		}
		run, _, err := s.Outbox(charges, 0, journal.MaxMails, limits.MailFull)
		w.Must(err)
		for _, m := range run {
			mail = append(mail, string(m.Body))
		}
		_, err = s.Due(journal.Timers, box.Slice(), 0, 1, func(f journal.Firing) { timers = append(timers, f.Name) })
		w.Must(err)
		position, state, err := s.Read(w.t.Context(), box)
		w.Must(err)
		if !slices.Equal(history, ids) || !slices.Equal(mail, ids) || !slices.Equal(timers, slices.Sorted(slices.Values(ids))) ||
			int(position) != len(ids) || string(state.Data) != ids[len(ids)-1] {
			w.t.Errorf("%s has history %v, mail %v, timers %v and state %q at %d; want %v", n.IP, history, mail, timers, state.Data, position, ids)
		}
	}
}

// Each firing sets another timer that is due already, and that sorts after all the others.
func TestAScanOfTimersLeavesWhatWasSetMeanwhile(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		const timers = 300 // more than a page
		s, _ := w.host(w.Nodes[0], week)
		actor, set := w.activate(s, box), 0
		another := func() {
			set++
			time.Sleep(2 * time.Millisecond)
			w.Must(<-w.begin(actor, fee(fmt.Sprintf("%04d", set))))
		}
		for range timers {
			another()
		}
		fired := 0
		nextMs, err := s.Due(journal.Timers, box.Slice(), 0, 1, func(journal.Firing) {
			if fired++; fired < 3*timers {
				another()
			}
		})
		if w.Must(err); fired != timers || nextMs != 1 {
			t.Errorf("the scan fired %d of %d timers, and says that the next is due at %d", fired, timers, nextMs)
		}
	})
}

func TestAppendOfAFencedActivationIsRejected(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		old, log := w.host(w.Nodes[0], week)
		stale := w.activate(old, box)
		w.Must(<-w.begin(stale, fee("first")))
		log.holding = true
		late := w.begin(stale, fee("late"))

		// The new host has not touched the actor, so the position is still right.
		// Only the token stands in the way.
		fresh, next := w.host(w.Nodes[1], week)
		log.held[0].arrive(next.Lead)
		if err := <-late; !errors.Is(err, journal.ErrFenced) {
			t.Errorf("the late append got %v", err)
		}
		if fresh.Token() <= old.Token() {
			t.Errorf("token %d came after %d", fresh.Token(), old.Token())
		}
		w.Must(<-w.begin(w.activate(fresh, box), fee("second")))
		w.wantOnly("first", "second")
	})
}

func TestAppendAtAWrongPositionIsRejected(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		s, log := w.host(w.Nodes[0], week)
		a := w.activate(s, box)
		w.Must(<-w.begin(a, fee("first")))
		log.holding = true
		second, third := w.begin(a, fee("second")), w.begin(a, fee("third"))

		log.held[1].arrive(log.Lead) // same token, same activation, one too far
		if err := <-third; !errors.Is(err, journal.ErrPosition) {
			t.Errorf("the append that overtook another got %v", err)
		}
		if s.Context().Err() == nil {
			t.Error("the session went on after a rejection")
		}
		log.held[0].arrive(log.Lead)
		w.Must(<-second)
		w.wantOnly("first", "second")
	})
}

func TestPositionThatMatchesByAccidentIsRejected(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		s, log := w.host(w.Nodes[0], week)
		one, other := w.activate(s, box), w.activate(s, box)
		w.Must(<-w.begin(other, fee("rival")))
		log.holding = true
		w.begin(one, fee("dropped"))
		orphan := w.begin(one, fee("orphan")) // position 2, on a state that never was
		log.held[1].arrive(log.Lead)
		if err := <-orphan; !errors.Is(err, journal.ErrPosition) {
			t.Errorf("got %v", err)
		}
		w.wantOnly("rival")
	})
}

func TestAppendAfterASplitIsRejectedByTheWrongHalf(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, log := w.host(w.Nodes[0], week)
		log.holding = true
		late := w.begin(w.activate(s, box), fee("late"))
		w.Must(log.Split(t.Context(), box.Slice(), 2))
		_, lower := w.Leader(rig.Shard)
		log.held[0].arrive(lower)
		if err := <-late; !errors.Is(err, journal.ErrMoved) {
			t.Errorf("got %v", err)
		}
	})
}

func TestDeposedHostAnswersNoRead(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		old, _ := w.host(w.Nodes[0], week)
		w.Isolate(w.Nodes[0])
		if position, _, err := old.Read(t.Context(), box); !errors.Is(err, journal.ErrEnded) {
			t.Errorf("a host without a majority read position %d, %v", position, err)
		}
	})
}

func TestUnsavedTurnsAreSeenByTheirActorAlone(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, log := w.host(w.Nodes[0], week)
		log.holding = true
		a := w.activate(s, box)
		w.begin(a, fee("unsaved"))
		if r, err := a.Receipt("unsaved"); r == nil || err != nil {
			t.Errorf("the actor would apply the id again: %v", err)
		}
		if position, _, err := s.Read(t.Context(), box); position != 0 || err != nil {
			t.Errorf("a reader saw position %d, %v", position, err)
		}
	})
}

func TestIdsAndHistoryExpireButNotEarly(t *testing.T) {
	const retention = 70 * time.Second
	inWorld(t, 1, func(t *testing.T, w world) {
		n := w.Nodes[0]
		s, _ := w.host(n, retention)
		go s.Maintain()
		a := w.activate(s, box)
		const ids = 2500
		var last <-chan error
		for i := range ids {
			last = w.begin(a, &journal.Turn{Record: &pb.Record{Id: fmt.Sprint(i)}, KeepID: i == 0})
		}
		w.Must(<-last)
		kept := func() (receipts, turns int) {
			a := w.activate(s, box)
			for i := range ids + 1 {
				if r, _ := a.Receipt(fmt.Sprint(i)); r != nil {
					receipts++
				}
			}
			past, err := s.History(t.Context(), box, 1, 2*ids)
			w.Must(err)
			return receipts, len(past)
		}

		time.Sleep(retention / 2)
		n.Crash()
		time.Sleep(10 * retention) // time without a host does not count
		n.Restart()
		s, _ = w.host(n, retention)
		go s.Maintain()
		time.Sleep(retention / 2)
		w.Must(<-w.begin(w.activate(s, box), &journal.Turn{Record: &pb.Record{Id: fmt.Sprint(ids)}}))
		if receipts, turns := kept(); receipts != ids+1 || turns != ids+1 {
			t.Fatalf("within the retention, %d ids and %d turns are left", receipts, turns)
		}
		time.Sleep(retention / 2)
		if receipts, turns := kept(); receipts != 2 || turns != 1 {
			t.Fatalf("%d ids and %d turns are left; want the id kept for life, and the latest turn", receipts, turns)
		}
	})
}

func TestMailIsTakenInOrderAndOnce(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		n := w.Nodes[0]
		s, _ := w.host(n, week)
		want := func(a *journal.Actor, number uint64, oldest bool, standing journal.Standing) {
			t.Helper()
			if got, err := a.Expects(box.String(), number, oldest); got != standing || err != nil {
				t.Errorf("mail %d stands at %v, %v; want %v", number, got, err, standing)
			}
		}
		a := w.activate(s, acme)
		want(a, 2, true, journal.Early)
		want(a, 1, true, journal.Next)
		w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{From: box.String()}, Number: 1}))
		want(a, 1, true, journal.Repeat)
		want(a, 3, true, journal.Early)

		// After a forced recovery, neither a gap nor a sender's lost count stops the mail.
		w.Must(n.Store.Recover(rig.Shard, s.Range(), 2, 1))
		recovered, _ := w.host(n, week)
		a = w.activate(recovered, acme)
		want(a, 3, false, journal.Early)
		want(a, 3, true, journal.Next)
		w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{From: box.String()}, Number: 3}))
		want(a, 5, false, journal.Early)
		turn := fee("after")
		w.Must(<-w.begin(w.activate(recovered, box), turn))
		forgotten, err := journal.Scanner{Of: recovered.MailRecovery, Peers: recovered.Answer, Waits: func(ident.Slice, error) {}}.List()
		w.Must(err)
		want(a, forgotten.Series(charges)+turn.Mail[0].Number, true, journal.Next)
		if recovered.Token() < 1<<32 {
			t.Errorf("token %d may have been used by a lost replica", recovered.Token())
		}
	})
}

// A new host retries what is parked before any sender has called.
func TestParkedMailLeavesARecoveredReceiverItsOneGap(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		n, mail := w.Nodes[0], &pb.Record{From: box.String()}
		s, _ := w.host(n, week)
		w.Must(<-w.append(w.activate(s, acme).PrepareAside(journal.Park(&pb.Stuck{Record: mail, Number: 1}))))

		// The replicas that were lost had gone on to mail 4.
		w.Must(n.Store.Recover(rig.Shard, s.Range(), 2, 1))
		recovered, _ := w.host(n, week)
		a := w.activate(recovered, acme)
		w.Must(<-w.begin(a, &journal.Turn{Record: mail, Number: 1, Parked: true}))
		if standing, err := a.Expects(box.String(), 5, true); standing != journal.Next || err != nil {
			t.Errorf("the sender's oldest mail stands at %v, %v, and would for ever", standing, err)
		}
	})
}

func TestPageOfHistoryIsCutShortByResultsToo(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		const turns = 32
		s, _ := w.host(w.Nodes[0], week)
		a, result := w.activate(s, box), &pb.Result{Ending: uint32(app.Replied), Data: make([]byte, 1<<20)}
		for range turns {
			w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Exchange: "x", Result: result}}))
		}
		if past, err := s.History(t.Context(), box, 1, 1000); len(past) == 0 || len(past) == turns || err != nil {
			t.Errorf("a page has %d MiB of results, %v", len(past), err)
		}
	})
}

// The disk has the shard's age in whole milliseconds, and an era need not begin on one.
func TestNextHostFilesNoTurnUnderAnEarlierEra(t *testing.T) {
	const era = time.Second + 100*time.Microsecond
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], 7*era)
		time.Sleep(era)
		w.Must(<-w.begin(w.activate(s, box), fee("first")))
		next, err := journal.Fence(t.Context(), s.Config)
		w.Must(err)
		w.Must(<-w.begin(w.activate(next, box), fee("second")))
		w.wantOnly("first", "second")
	})
}
