package journal_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"

	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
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
