package journal_test

import (
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// In the middle of an upgrade, a new host takes one piece and a host of version 3 the next, of the same kin and another
// shape. Then the relay repeats them to a new host. If that rewound the count, all later mail with a random cause would be parked.
func TestBugUpgradeParksSoundMail(t *testing.T) {
	// Each letter is a piece, and stands for its shape. A capital is one that a host of version 3 took.
	for _, name := range []string{"aB", "Ab", "aBc", "aBa", "aBA"} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				s, _ := w.host(w.Nodes[0], week)
				a, random := w.activate(s, acme), rand.New(rand.NewPCG(1, 1))
				var pieces []journal.Piece
				for i, letter := range name {
					cause := app.Cause(nil).Then(0, "id").Use(random)
					copy(cause[len(cause.Own()):], strings.Repeat(string(unicode.ToLower(letter)), 8))
					p := journal.Piece{Number: uint64(i + 1), Cause: cause, Record: &pb.Record{From: box.String(), Message: "charge"}}
					consume := journal.Drop(p, false)
					if unicode.IsUpper(letter) {
						consume = journal.AsVersion3(consume)
					}
					w.Must(<-w.append(a.PrepareAside(consume)))
					pieces = append(pieces, p)
				}
				for _, p := range pieces {
					if displaced, err := a.Displaced(p); displaced || err != nil {
						t.Errorf("a repeat of piece %d is taken for other mail (%v)", p.Number, err)
					}
				}
			})
		})
	}
}

// slowReader lets something happen before one of its reads.
type slowReader struct {
	disk.Reader
	before    int // which, counting down to 0
	meanwhile func()
}

func (r *slowReader) Get(key []byte) ([]byte, io.Closer, error) {
	if r.before--; r.before == -1 {
		r.meanwhile()
	}
	return r.Reader.Get(key)
}

// A new host took the first piece, and one of version 3 the second. That one's stubs expire while a repeat of it is looked at.
func TestBugStubsExpireUnderARepeat(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a, random := w.activate(s, acme), rand.New(rand.NewPCG(1, 1))
		db := &slowReader{Reader: s.DB, before: -1, meanwhile: func() {
			s.GrowOlder(2 * week)
			w.Must(<-w.append(a.PrepareAside(func(*journal.Draft) error { return nil })))
		}}
		s.DB = db
		for read := 0; db.before < 0; read++ {
			use := func(number int) journal.Piece {
				cause := app.Cause(nil).Then(uint64(read)).Use(random)
				return journal.Piece{Number: uint64(number), Cause: cause, Record: &pb.Record{From: box.String(), Message: "charge"}}
			}
			first, second := use(2*read+1), use(2*read+2)
			w.Must(<-w.append(a.PrepareAside(journal.Drop(first, false))))
			w.Must(<-w.append(a.PrepareAside(journal.AsVersion3(journal.Drop(second, false)))))
			db.before = read
			if displaced, err := a.Displaced(second); displaced || err != nil {
				t.Errorf("if its stubs expire before read %d, a repeat is taken for other mail (%v)", read, err)
			}
		}
	})
}
