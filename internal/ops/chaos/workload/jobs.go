package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// job is one client's short errand. It has a random source of its own, so what
// it sends depends on the seed and not on how jobs interleave.
type job struct {
	*Workload
	number int
	rand   *rand.Rand
	ids    int
}

// mix lists the kinds of job, with their shares in percent.
var mix = []struct {
	share int
	run   func(*job)
}{
	{25, (*job).sendOne},
	{10, (*job).sendThenRead},
	{10, (*job).pipeline},
	{5, (*job).batch},
	{6, (*job).raceDuplicates},
	{5, (*job).repeatLater},
	{3, (*job).reuseID},
	{5, (*job).walkAway},
	{1, (*job).sendOrphan},
	{22, (*job).readShipment},
	{5, (*job).readAccount},
	{3, (*job).readJournal},
}

func (j *job) run() {
	draw := j.rand.IntN(100)
	for _, kind := range mix {
		if draw -= kind.share; draw < 0 {
			kind.run(j)
			return
		}
	}
}

func (j *job) sendOne() { j.deliver(j.rand, j.message(j.shipment())) }

// sendThenRead is the sharpest probe for a stale read: the write is just
// acknowledged, and the read goes to whichever node.
func (j *job) sendThenRead() {
	m := j.message(j.shipment())
	j.deliver(j.rand, m)
	j.readState(j.working, j.anyNode(j.rand), m.Actor)
}

// pipeline sends a whole chain at once, each link through a node of its own.
func (j *job) pipeline() { j.race(j.chain(2 + j.rand.IntN(5))...) }

// batch sends a few chains in one request, shuffled: only After may order them.
func (j *job) batch() {
	var sends []checker.Send
	for range 2 + j.rand.IntN(7) {
		sends = append(sends, j.chain(1+j.rand.IntN(5))...)
	}
	j.rand.Shuffle(len(sends), func(a, b int) { sends[a], sends[b] = sends[b], sends[a] })
	j.deliver(j.rand, sends...)
}

func (j *job) raceDuplicates() {
	j.race(slices.Repeat([]checker.Send{j.message(j.shipment())}, 2+j.rand.IntN(2))...)
}

// repeatLater repeats a message after long enough for its actor to have moved.
func (j *job) repeatLater() {
	m := j.message(j.shipment())
	j.deliver(j.rand, m)
	// The pause must not count as a job that a fault holds up.
	j.jobs.Go(func() {
		if sleep(j.working, j.upTo(3*time.Second)) {
			j.deliver(j.rand, m)
		}
	})
}

// reuseID races two different messages under one id. Either may win.
func (j *job) reuseID() {
	m := j.message(j.shipment())
	other := m
	other.Message, other.Body = checker.CarrierEvent, checker.Body{Code: "impostor"}
	j.race(m, other)
}

// walkAway tries once, with little patience, and never learns the outcome if that fails.
func (j *job) walkAway() {
	j.attempt(j.anyNode(j.rand), time.Millisecond+j.upTo(50*time.Millisecond), j.message(j.shipment()))
}

// sendOrphan names a predecessor that is never sent, so it must never be applied.
func (j *job) sendOrphan() {
	m := j.message(j.shipment())
	m.After = j.id()
	j.attempt(j.anyNode(j.rand), 100*time.Millisecond, m)
}

func (j *job) readShipment() { j.readState(j.working, j.anyNode(j.rand), j.shipment()) }

func (j *job) readAccount() {
	j.readState(j.working, j.anyNode(j.rand), j.actor("account", j.rand.IntN(j.Accounts)))
}

// readJournal reads the newest turns, where an uncommitted one would show.
func (j *job) readJournal() {
	actor := j.shipment()
	if r := j.readState(j.working, j.anyNode(j.rand), actor); r.Served() && r.Position > 0 {
		j.readTail(j.anyNode(j.rand), actor, r.Position)
	}
}

// race delivers the messages at the same time, each on its own.
func (j *job) race(sends ...checker.Send) {
	var wg sync.WaitGroup
	for _, s := range sends {
		own := rand.New(rand.NewPCG(j.rand.Uint64(), 0))
		wg.Go(func() { j.deliver(own, s) })
	}
	wg.Wait()
}

// chain makes n messages to one shipment, each after the one before.
func (j *job) chain(n int) []checker.Send {
	actor := j.shipment()
	sends := make([]checker.Send, n)
	for i := range sends {
		sends[i] = j.message(actor)
		if i > 0 {
			sends[i].After = sends[i-1].ID
		}
	}
	return sends
}

// message draws a message. A shipment has few timer names and few payers, so
// that timers are often replaced and an account often hears from it again.
func (j *job) message(actor string) checker.Send {
	s := checker.Send{Exchange: checker.Exchange{Actor: actor}, ID: j.id()}
	cents := 1 + j.rand.Int64N(9999)
	if j.rand.IntN(10) == 0 {
		cents = -cents // to be refused
	}
	timer := fmt.Sprint("t", j.rand.IntN(3))
	switch draw := j.rand.IntN(100); {
	case draw < 35:
		s.Message, s.Body = checker.CarrierEvent, checker.Body{Code: "scan-" + s.ID}
	case draw < 65:
		payer := (int(ident.Actor{Key: actor}.Slice()) + j.rand.IntN(2)) % j.Accounts
		s.Message, s.Body = checker.CustomsFee, checker.Body{Account: j.key(payer), Cents: cents}
	case draw < 78:
		s.Message, s.Body = checker.Payment, checker.Body{Cents: cents}
	case draw < 93:
		due := time.Now().Add(j.upTo(longestTimer) - longestTimer/10) // some are due already
		s.Message, s.Body = checker.SetDeadline, checker.Body{Name: timer, DueMs: due.UnixMilli()}
	case draw < 95:
		due := time.Now().Add(24 * time.Hour)
		s.Message, s.Body = checker.SetDeadline, checker.Body{Name: timer, DueMs: due.UnixMilli()}
	default:
		s.Message, s.Body = checker.CancelDeadline, checker.Body{Name: timer}
	}
	return s
}

// longestTimer bounds how far ahead a timer that is meant to fire is due.
const longestTimer = 3 * time.Second

// hotShipments is how many shipments share a third of the load.
const hotShipments = 4

// Hot draws one of the busiest actors, whose host is a good one to strike.
func (w *Workload) Hot(r *rand.Rand) string {
	return w.actor("shipment", r.IntN(min(w.Shipments, hotShipments)))
}

func (j *job) shipment() string {
	if j.rand.IntN(3) == 0 {
		return j.Hot(j.rand)
	}
	return j.actor("shipment", j.rand.IntN(j.Shipments))
}

func (j *job) id() string {
	j.ids++
	return fmt.Sprintf("%d.%d", j.number, j.ids)
}

func (j *job) upTo(d time.Duration) time.Duration { return time.Duration(j.rand.Int64N(int64(d))) }

func (w *Workload) key(n int) string { return fmt.Sprintf("w%d-%d", w.Seed, n) }

func (w *Workload) actor(typ string, n int) string {
	if typ == "shipment" && n < len(w.Keys) {
		return typ + "/" + w.Keys[n]
	}
	return typ + "/" + w.key(n)
}

func (w *Workload) anyNode(r *rand.Rand) Node { return w.Nodes[r.IntN(len(w.Nodes))] }
