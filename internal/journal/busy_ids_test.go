package journal_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// idOrders are ways for clients to name their nth message.
var idOrders = map[string]func(n int) string{
	"random":         func(n int) string { return fmt.Sprintf("%x", rand.NewPCG(uint64(n), 1).Uint64()) },
	"rising":         func(n int) string { return fmt.Sprintf("%08d", n) },
	"roughly rising": func(n int) string { return fmt.Sprintf("%08d", n^5) },
	"falling":        func(n int) string { return fmt.Sprintf("%08d", 1e7-n) },
	"three sources":  func(n int) string { return fmt.Sprintf("%d-%08d", n%3, n) },
	"unpadded":       func(n int) string { return fmt.Sprint(n) }, // each is a prefix of later ones
}

// busyActor sends box new ids, and remembers how many.
type busyActor struct {
	world
	id    func(n int) string
	s     *journal.Session
	log   *holder
	a     *journal.Actor
	store *countingReader
	sent  int
	last  <-chan error
}

// takeOver starts a new session.
func (b *busyActor) takeOver() {
	b.s, b.log = b.host(b.Nodes[0], week)
	b.store = &countingReader{Reader: b.s.DB}
	b.s.DB = b.store
	b.a = b.activate(b.s, box)
}

func (b *busyActor) send(n int) {
	for range n {
		id := b.id(b.sent)
		if r, err := b.a.Receipt(id); r != nil || err != nil {
			b.t.Fatalf("new id %d got %v, %v", b.sent, r, err)
		}
		b.sent++
		b.last = b.begin(b.a, &journal.Turn{Record: &pb.Record{Id: id}, KeepID: b.sent%2 == 0})
		if !b.log.holding && b.sent%50 == 0 {
			b.Must(<-b.last)
		}
		if b.sent%250 == 0 {
			b.Must(b.Nodes[0].Disk.Ingest(nil)) // which flushes, so that the ids lie in many runs
		}
	}
}

func (b *busyActor) wantAll() {
	b.t.Helper()
	for n := range b.sent {
		if r, err := b.a.Receipt(b.id(n)); r.GetPosition() != uint64(n+1) || err != nil {
			b.t.Fatalf("id %d of %d got %v, %v", n, b.sent, r, err)
		}
	}
}

// To take an old id for new would apply its message twice. It may not happen to one in
// any run, before or after a merge, nor to one on its way to the disk.
func TestABusyActorKnowsEveryID(t *testing.T) {
	for order, id := range idOrders {
		t.Run(order, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				b := &busyActor{world: w, id: id}
				b.takeOver()
				for range 3 {
					b.send(1500)
					b.wantAll()
				}

				b.takeOver()
				b.log.holding = true
				for range 20 {
					b.send(1)
					b.wantAll()
				}
				b.log.release()
				b.Must(<-b.last)

				b.a = b.activate(b.s, box)
				b.send(1480)
				b.wantAll()
			})
		})
	}
}

func TestABusyActorKnowsTheIDsOfEveryPartition(t *testing.T) {
	for order, id := range idOrders {
		t.Run(order, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				const perEra = 300
				b := &busyActor{world: w, id: id}
				b.s, b.log = w.host(w.Nodes[0], sevenEras)
				b.a = w.activate(b.s, box)
				for eras := range 14 {
					b.send(perEra)
					for n := range b.sent {
						mustKnow := n%2 == 1 || n/perEra >= eras-7 // every other one is kept for life
						if r, err := b.a.Receipt(id(n)); mustKnow && r.GetPosition() != uint64(n+1) || err != nil {
							t.Fatalf("after %d eras, id %d got %v, %v", eras, n, r, err)
						}
					}
					time.Sleep(era)
				}
			})
		})
	}
}

func TestBusyActorsDoNotShareIDs(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		b := &busyActor{world: w, id: idOrders["rising"]}
		b.takeOver()
		b.send(300)

		b.takeOver()
		other := *b
		other.a, other.sent = w.activate(b.s, acme), 0
		other.send(500)
		b.wantAll()
	})
}

func TestABusyActorLooksForBarsOnlyIfItHasAny(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		b, attempt := &busyActor{world: w, id: idOrders["random"]}, api.Attempt{Sender: "carrier", Number: 1}
		ask := func(want bool) {
			t.Helper()
			for range 500 {
				if barred, err := b.a.Barred("failed", attempt); barred != want || err != nil {
					t.Fatalf("it is barred: %v, %v", barred, err)
				}
			}
		}
		for _, surveyed := range []bool{true, false} {
			b.takeOver()
			actor := map[bool]ident.Actor{true: box, false: acme}[surveyed]
			b.a = w.activate(b.s, actor)
			b.send(300)
			if b.store.gets = 0; surveyed {
				if ask(false); b.store.gets > 150 {
					t.Errorf("500 messages took %d searches", b.store.gets)
				}
			}
			b.log.holding = true
			draft, err := b.a.PrepareAside(journal.Bar("failed", attempt))
			w.Must(err)
			saved := make(chan error, 1)
			draft.Append(func(err error) { saved <- err })
			ask(true)
			b.log.release()
			w.Must(<-saved)
			b.a = w.activate(b.s, actor)
			ask(true)
		}
	})
}

// countingReader counts searches for new ids, by the kind in which each of them ends.
type countingReader struct {
	disk.Reader
	gets int
}

func (r *countingReader) Get(key []byte) ([]byte, io.Closer, error) {
	if key[0] == journal.KindReceipt {
		r.gets++
	}
	return r.Reader.Get(key)
}

func TestReadsFromMemoryPassTheLineForReads(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		b := &busyActor{world: w, id: idOrders["random"]}
		b.takeOver()
		b.send(300) // the last 50 are in the memtable
		b.s.DB, b.s.Reads = w.Nodes[0].Disk.DB, admission.NewPlaces(1)
		b.s.Reads.Take(nil) // for good, so a read that needed it would never end
		if receipt, err := b.a.Receipt("new"); receipt != nil || err != nil {
			t.Errorf("a new id has the receipt %v: %v", receipt, err)
		}
		if receipt, err := b.a.Receipt(b.id(299)); receipt == nil || err != nil {
			t.Errorf("a recent id has no receipt: %v", err)
		}
		b.s.Reads.Release()
	})
}
