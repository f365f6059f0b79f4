package journal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

var oneScope = &pb.Scope{Id: app.Cause(nil).Then(0, "message")}

// sendInScope has an actor take a turn of a scope. path stands for all that its cause has, such as a timer's name.
func (w world) sendInScope(a *journal.Actor, scope *pb.Scope, path string, sends ...app.Send) []journal.Sent {
	turn := &journal.Turn{Record: &pb.Record{}, Cause: app.Cause(nil).Then(0, path), Scope: scope, Output: app.Output{Sends: sends}}
	w.Must(<-w.begin(a, turn))
	return turn.Mail
}

// history is the mail that box sends acme from oneScope, a turn for each word, which is a path and a body.
// Each call is another life of box, whose numbers are of that block.
func (w world) history(s *journal.Session, block uint64, words string) (pieces []journal.Piece) {
	a := w.activate(s, ident.Actor{Type: "life", Key: fmt.Sprint(block)})
	for _, word := range strings.Fields(words) {
		path, body, _ := strings.Cut(word, ":")
		m := w.sendInScope(a, oneScope, path, app.Send{To: acme, Message: "charge", Body: []byte(body)})[0]
		pieces = append(pieces, journal.Piece{
			Number: block<<40 + m.Number, Cause: m.Cause, Scope: m.Scope, Record: &pb.Record{From: box.String(), Message: m.Message, Body: m.Body},
		})
	}
	return pieces
}

func TestMailThatComesByAnotherPathIsKnownByItsScope(t *testing.T) {
	const fresh, same, doubtful = journal.Fresh, journal.Same, journal.Doubtful
	for name, c := range map[string]struct {
		lost, again string
		want        []journal.Likeness
	}{
		"other names":                  {"a:x b:y", "c:x d:y e:z", []journal.Likeness{same, same, fresh}},
		"another order":                {"a:x b:y", "c:y d:x", []journal.Likeness{same, same}},
		"one more that is equal":       {"a:x b:x", "c:x d:x e:x", []journal.Likeness{same, same, fresh}},
		"another body":                 {"a:x", "b:y", []journal.Likeness{doubtful}},
		"news overtakes a repeat":      {"a:x", "b:y c:x", []journal.Likeness{doubtful, same}},
		"two would drop for just one":  {"a:x", "b:x a:x", []journal.Likeness{same, doubtful}},
		"the same paths, another pace": {"a:x b:x c:y", "c:y b:x a:x", []journal.Likeness{same, same, same}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				s, _ := w.host(w.Nodes[0], week)
				a := w.activate(s, acme)
				judge := func(pieces []journal.Piece) (verdicts []journal.Likeness) {
					for _, p := range pieces {
						likeness, err := a.Resent(p)
						w.Must(err)
						verdicts = append(verdicts, likeness)
						w.Must(<-w.append(a.PrepareAside(journal.Drop(p, false))))
					}
					return verdicts
				}
				if first := judge(w.history(s, 0, c.lost)); slices.Max(first) != fresh {
					t.Errorf("with no recovery, the mail is %v", first)
				}
				if got := judge(w.history(s, 1, c.again)); !slices.Equal(got, c.want) {
					t.Errorf("got %v, want %v", got, c.want)
				}
			})
		})
	}
}

// The turns that a receiver has lost had counted their calls. The next mail is other mail, and must not have their keys.
func TestReceiverThatHasLostMailGoesOnInANewScope(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a, pieces := w.activate(s, acme), w.history(s, 0, "a:x b:x c:x d:x e:x")
		var ids []string
		for _, p := range slices.Delete(pieces, 2, 3) {
			scope, err := a.ScopeOf(p)
			w.Must(err)
			ids = append(ids, string(scope.Id))
			w.Must(<-w.append(a.PrepareAside(journal.Drop(p, false))))
		}
		if ids[0] != ids[1] || ids[1] == ids[2] || ids[2] != ids[3] {
			t.Errorf("two pieces before the gap and two after it have the scopes %x", ids)
		}
	})
}

func TestNoTwoActorsHaveOneScope(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a, owners := w.activate(s, box), map[string]ident.Actor{}
		for i, keys := range []string{"a", "b", "a", "a b", "c c", "b"} {
			var sends []app.Send
			for _, key := range strings.Fields(keys) {
				sends = append(sends, app.Send{To: ident.Actor{Type: "account", Key: key}, Message: "charge"})
			}
			for _, m := range w.sendInScope(a, oneScope, fmt.Sprint(i), sends...) {
				if owner, ok := owners[string(m.Scope.Id)]; ok && owner != m.To {
					t.Errorf("%v has the scope of %v", m.To, owner)
				}
				owners[string(m.Scope.Id)] = m.To
			}
		}
	})
}

// Scopes and their tallies do not count against a handler's output, so they need room beside it.
func TestFullestTurnHasRoomForItsScopes(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		var out app.Output
		for size := 0; ; {
			m := app.Send{To: ident.Actor{Type: "a", Key: fmt.Sprint(len(out.Sends))}, Message: longestName}
			if size += (&app.Output{Sends: []app.Send{m}}).Size(); size > limits.Output {
				break
			}
			out.Sends = append(out.Sends, m)
		}
		record := &pb.Record{Trace: strings.Repeat("0", 55), Body: make([]byte, 2*limits.Body)} // as a sequel has, with its result
		_, err := w.activate(s, box).Prepare(&journal.Turn{Record: record, Output: out, Cause: make(app.Cause, 40), Scope: oneScope})
		w.Must(err)
	})
}
