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

// Each word is a piece of mail: its sender, and the epoch and number of the turn that had started that sender.
// A piece in doubt is skipped, unless its word ends in "!", and then an operator calls it news.
// One that ends in "?" is parked, as if its handler had failed.
func TestMailIsDoubtedOnlyIfItsTrailOverlapsThatOfAnotherEpoch(t *testing.T) {
	for name, c := range map[string]struct{ pieces, doubted string }{
		"no recovery":                  {"a:0:0 b:0:0 c:0:2 d:0:1 a:0:0", ""},
		"a recovery that lost nothing": {"a:0:0 c:1:2 b:0:1 d:1:3 a:0:0", ""},
		"a lost turn":                  {"a:0:0 b:0:1 c:1:1 d:1:1 e:1:2", "c d"},
		"the lost turn's mail is late": {"c:1:1 a:0:0 b:0:1", "b"},
		"all of a stand-in's mail":     {"a:0:0 b:1:0 b:1:0 a:0:0", "b b a"},
		"until one is news":            {"a:0:0 b:1:0 b:1:0! b:1:0", "b b"},
		"the first is parked":          {"a:0:0? b:1:0", "b"},
		"the same sender goes on":      {"a:0:0 b:0:0 a:1:0", "a"},
	} {
		t.Run(name, func(t *testing.T) { wantDoubted(t, c.pieces, c.doubted) })
	}
}

func wantDoubted(t *testing.T, pieces, want string) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a, sent := w.activate(s, acme), map[string]uint64{}
		var doubted []string
		for i, word := range strings.Fields(pieces) {
			sender, hop := word[:1], &pb.Hop{Id: 1}
			_, err := fmt.Sscanf(word[1:], ":%d:%d", &hop.Epoch, &hop.Turn)
			w.Must(err)
			p := journal.Piece{
				Number: sent[sender] + 1, Cause: app.Cause(nil).Then(uint64(i)),
				Scope:  &pb.Scope{Id: app.Cause(nil).Then(0, sender), Earlier: sent[sender], EarlierAlike: sent[sender], Trail: []*pb.Hop{hop, {Id: 2}}},
				Record: &pb.Record{From: "agent/" + sender, Message: "charge"},
			}
			sent[sender]++
			likeness, err := a.Resent(p)
			if w.Must(err); likeness != journal.Fresh {
				doubted = append(doubted, sender)
			}
			p.News = strings.HasSuffix(word, "!")
			aside := journal.Drop(p, false)
			if strings.HasSuffix(word, "?") {
				aside = journal.Park(&pb.Stuck{Record: p.Record, Number: p.Number, Scope: p.Scope})
			}
			w.Must(<-w.append(a.PrepareAside(aside)))
		}
		if got := strings.Join(doubted, " "); got != want {
			t.Errorf("the mail of %q is doubted, and not of %q", got, want)
		}
	})
}

func TestTrailNumbersTurnsAndKeepsItsFirstHop(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a := w.activate(s, box)
		to := func(key string) app.Send { return app.Send{To: ident.Actor{Type: "agent", Key: key}, Message: "go"} }
		var turns []uint64
		for _, sends := range [][]app.Send{{to("a"), to("b")}, {{To: acme, Message: "other"}}, {to("c")}} {
			for _, m := range w.sendInScope(a, oneScope, "", sends...) {
				turns = append(turns, m.Scope.Trail[0].Turn)
			}
		}
		if !slices.Equal(turns, []uint64{0, 0, 0, 1}) {
			t.Errorf("the hops are numbered %v", turns)
		}
		long := &pb.Scope{Id: oneScope.Id, Trail: []*pb.Hop{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4}}}
		if trail := w.sendInScope(a, long, "", to("a"))[0].Scope.Trail; len(trail) != 4 || trail[0].Id != 1 || trail[1].Id != 3 {
			t.Errorf("a full trail becomes %v", trail)
		}
	})
}

// Trails do not count against a handler's output, so they need room beside it.
func TestFullestTurnHasRoomForItsTrails(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a, hop := w.activate(s, box), &pb.Hop{Id: 1, Epoch: 1<<21 - 1, Turn: 1<<28 - 1}
		const all, half = limits.Output / 276, app.MaxTurnRows / 2
		for _, n := range []struct{ sends, timers int }{{all, 0}, {0, all}, {all / 2, all / 2}, {half, 0}, {0, half}} {
			var out app.Output
			for i := range n.sends {
				out.Sends = append(out.Sends, app.Send{To: ident.Actor{Type: "a", Key: fmt.Sprint(i)}, Message: longestName})
			}
			for i := range n.timers {
				out.Timers = append(out.Timers, app.Timer{Name: fmt.Sprint(i), DueMs: 1 << 42, Message: longestName})
			}
			out.Rows = []*app.Row{{Name: "rest"}}
			out.Rows[0].Value = make([]byte, limits.Output-out.Size())
			record := &pb.Record{Trace: strings.Repeat("0", 55), Body: make([]byte, 2*limits.Body)} // as a sequel has, with its result
			scope := &pb.Scope{Id: oneScope.Id, Trail: []*pb.Hop{hop, hop, hop, hop}}
			d, err := a.Prepare(&journal.Turn{Record: record, Output: out, Cause: make(app.Cause, 40), Scope: scope})
			if w.Must(err); d.Size()-len(record.Body) > out.Size()+out.SizeOfScopes() {
				t.Errorf("%+v count as %d bytes, and take %d", n, out.Size()+out.SizeOfScopes(), d.Size()-len(record.Body))
			}
		}
	})
}
