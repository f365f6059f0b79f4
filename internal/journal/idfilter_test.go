package journal_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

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

// takeOver starts a new session, whose filter has so many bytes.
func (b *busyActor) takeOver(budget int64) {
	b.s, b.log = b.host(b.Nodes[0], week)
	b.store = &countingReader{Reader: b.s.DB}
	b.s.DB, b.s.FilterBudget = b.store, func() int64 { return budget }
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

// To take an old id for new would apply its message twice. It may not happen to one that the
// filter has yet to read, has dropped or has moved past, nor to one on its way to the disk.
func TestABusyActorKnowsEveryIDWhileItLearnsThem(t *testing.T) {
	for order, id := range idOrders {
		for _, budget := range []int64{10 << 10, 1 << 20} {
			t.Run(fmt.Sprint(order, " in ", budget), func(t *testing.T) {
				inWorld(t, 1, func(t *testing.T, w world) {
					b := &busyActor{world: w, id: id}
					b.takeOver(budget)
					for range 3 {
						b.send(1500)
						b.wantAll()
					}

					b.takeOver(budget)
					b.log.holding = true
					for range 20 {
						b.send(1)
						b.wantAll()
					}
					b.log.release()
					b.Must(<-b.last)

					b.a = b.activate(b.s, box) // the filter outlives an activation
					b.send(1480)
					b.wantAll()
					if used := b.s.TrimFilter(1 << 40); used > budget {
						t.Errorf("the filter takes %d bytes", used)
					}
				})
			})
		}
	}
}

// A range is read from all partitions at once, while some of those fill and others expire.
func TestRangesHaveTheIDsOfEveryPartition(t *testing.T) {
	for order, id := range idOrders {
		t.Run(order, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				const perEra = 300
				b := &busyActor{world: w, id: id}
				b.s, b.log = w.host(w.Nodes[0], sevenEras)
				b.a = w.activate(b.s, box)
				for eras := range 14 {
					if eras%2 == 0 {
						b.s.TrimFilter(0)
					}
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

func TestActorsDoNotShareRangesOfIDs(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		b := &busyActor{world: w, id: idOrders["rising"]}
		b.takeOver(1 << 20)
		b.send(300)

		b.takeOver(1 << 20)
		other := *b
		other.a = w.activate(b.s, acme)
		other.send(200) // which gives it a range without bounds, and box has none
		b.wantAll()
	})
}

// What a new host must read depends on where the new ids fall, and what it keeps, on its budget.
func TestANewHostSeldomAsksTheStoreAboutNewIDs(t *testing.T) {
	const old, further = 20_000, 5000
	for _, c := range []struct {
		order       string
		budget      int64
		gets, scans int
	}{
		{"rising", 16 << 10, further / 25, 1},
		{"three sources", 32 << 10, further / 25, 3},
		{"random", 1 << 20, further / 10, 40},
		{"random", 32 << 10, further * 3 / 4, further / 100}, // room for half of them
	} {
		t.Run(fmt.Sprint(c.order, " in ", c.budget), func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				b := &busyActor{world: w, id: idOrders[c.order]}
				b.takeOver(1 << 20)
				b.send(old)
				b.takeOver(c.budget)
				b.send(further)
				if b.store.gets > c.gets || b.store.scans > c.scans {
					t.Errorf("%d new ids took %d reads of a row and %d of a range", further, b.store.gets, b.store.scans)
				}
				if c.budget < 1<<20 {
					return
				}
				b.store.gets = 0
				if b.send(1000); b.store.gets > 50 {
					t.Errorf("with every id learnt, the store was asked about %d of 1,000 new ones", b.store.gets)
				}
			})
		})
	}
}

// countingReader counts searches for new ids, by the kind in which each of them ends.
type countingReader struct {
	disk.Reader
	gets, scans int
}

func (r *countingReader) Get(key []byte) ([]byte, io.Closer, error) {
	if key[0] == journal.KindReceipt {
		r.gets++
	}
	return r.Reader.Get(key)
}

func (r *countingReader) NewIter(s disk.Span) (*disk.Iterator, error) {
	if s.Start[0] == journal.KindReceipt {
		r.scans++
	}
	return r.Reader.NewIter(s)
}
