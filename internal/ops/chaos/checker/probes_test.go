package checker

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const out, in = "desk/out", "desk/in"

// watch records a stream of the shipment's turns, each of which comes as it is answered.
func (s *story) watch(node string, call, until time.Duration, from, to int) *Watch {
	w := Watch{Exchange: Exchange{Actor: box, Node: node, Call: call, Return: until, Status: 200}, From: ident.Position(from)}
	for p := from; p <= to; p++ {
		w.Seen = append(w.Seen, Seen{*s.turn(p), s.offset(s.turn(p).TimeMs) + 5*ms})
	}
	s.Watches = append(s.Watches, w)
	return &s.Watches[len(s.Watches)-1]
}

func (s *story) forward(at time.Duration, name string) {
	s.tell(out, at, name, Forward, Body{Name: name, To: "in"})
	s.attempt(name).Events = s.final(out).State.Events
}

func (s *story) letter(at time.Duration, name string, outcome api.Outcome) {
	before := s.final(in).State
	s.commit(in, at, Turn{From: out, Message: Letter, Body: Body{Name: name}})
	if s.last(in).Outcome = outcome; outcome == api.Skipped {
		s.final(in).State = before
	}
}

func (s *story) intervene(at time.Duration, action Action, code api.Code, p ident.Position) *Intervention {
	o := Intervention{Exchange: Exchange{in, "n2", at, at + 10*ms, 200, code, p}, Action: action, Letter: "jam"}
	if o.Token = s.token; code != "" {
		o.Status = code.Status()
	}
	s.Interventions = append(s.Interventions, o)
	return &s.Interventions[len(s.Interventions)-1]
}

func (s *story) readDesk(at time.Duration, p ident.Position) {
	s.Reads = append(s.Reads, Read{Exchange: Exchange{in, "n2", at, at + 10*ms, 200, "", p}, State: replay(s.final(in).Turns)[p]})
}

// goodProbes has true denials, a watcher, and a letter that is parked and skipped with one behind it.
func goodProbes() *story {
	s := good()
	s.Probes, s.Desks, s.Finals = true, true, append(s.Finals, Final{Actor: out}, Final{Actor: in})
	s.fail(42*sec+9*ms, "n1", api.CodePredecessorMissing, "early", CarrierEvent, scan).After = "d"
	s.fail(41*sec, "n1", api.CodeHandlerFailed, "d", Payment, Body{Cents: 5})
	s.watch("n2", 39*sec, 70*sec, 7, 9)

	s.forward(50*sec, "jam")
	s.forward(51*sec, "behind")
	s.intervene(66*sec, List, "", 0)
	s.intervene(67*sec, Retry, api.CodeHandlerFailed, 0)
	s.readDesk(68*sec, 0)
	s.letter(69*sec+5*ms, "jam", api.Skipped)
	s.intervene(69*sec, Skip, "", 1)
	s.intervene(69*sec, Retry, api.CodeNotFound, 0)
	s.letter(70*sec, "behind", api.Applied)
	s.readDesk(71*sec, 2)
	return s
}

func TestGoodProbes(t *testing.T) {
	s := goodProbes()
	s.watch("n1", 9*sec, 35*sec, 6, 5) // silent, since its own node is cut off
	if verdicts := Check(&s.History); verdicts.Err() != nil || verdicts[len(verdicts)-1].Name != Parking {
		t.Error(verdicts)
	}
	var file bytes.Buffer
	if err := s.Save(&file); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(&file); err != nil || !reflect.DeepEqual(got, &s.History) {
		t.Errorf("got %s, %v\nwant %s", show(got), err, show(s.History))
	}
}

func TestBadProbes(t *testing.T) {
	for _, bad := range []struct {
		name     string
		check    Name
		evidence string
		spoil    func(*story)
	}{
		{"an acknowledged predecessor is called missing", Linearizable, `the turn of "d"`, func(s *story) {
			s.fail(43*sec, "n1", api.CodePredecessorMissing, "late", CarrierEvent, scan).After = "d"
		}},
		{"an applied message is told to wait", Linearizable, `the turn of "c"`, func(s *story) {
			s.fail(14*sec, "n1", api.CodePredecessorMissing, "c", CarrierEvent, scan).After = "shed"
		}},
		{"an applied message is said to fail", Linearizable, `the turn of "c"`, func(s *story) {
			s.fail(14*sec, "n1", api.CodeHandlerFailed, "c", CarrierEvent, scan)
		}},

		{"a watcher is woken late", Watches, "still lacked", func(s *story) { s.Watches[0].Seen[2].At = 58 * sec }},
		{"a watcher is never woken", Watches, "still lacked", func(s *story) { s.watch("n3", 39*sec, 70*sec, 7, 8) }},
		{"a watcher sleeps through another node's cut", Watches, "still lacked", func(s *story) { s.watch("n2", 9*sec, 34*sec, 6, 5) }},
		{"a watcher misses a turn", Watches, "in place of", func(s *story) { s.Watches[0].Seen = slices.Delete(s.Watches[0].Seen, 1, 2) }},
		{"a watcher sees a turn that never commits", Watches, "in place of", func(s *story) { s.Watches[0].Seen[2].ID = "forked" }},

		{"a letter is lost", Parking, "had 0 turns", func(s *story) { s.forward(80*sec, "lost") }},
		{"a skipped letter is applied too", Parking, "had 2 turns", func(s *story) { s.letter(80*sec, "jam", api.Applied) }},
		{"a letter comes from nowhere", Parking, "no committed forward", func(s *story) { s.letter(80*sec, "ghost", api.Applied) }},
		{"a letter overtakes a parked one", Parking, "overtaken", func(s *story) { l := s.final(in).Turns; l[0].Body, l[1].Body = l[1].Body, l[0].Body }},
		{"a letter is skipped unasked", Parking, "no operator", func(s *story) { s.last(in).Outcome = api.Skipped }},
		{"a retry skips", Parking, "not what caused", func(s *story) { s.Interventions[2].Action = Retry }},
		{"two orders both succeed", Parking, "not what caused", func(s *story) { s.intervene(69*sec, Skip, "", 1) }},
		{"a list is stale", Parking, "still parked", func(s *story) { s.intervene(72*sec, List, "", 0) }},
		{"a failure is stale", Parking, "still parked", func(s *story) { s.intervene(72*sec, Retry, api.CodeHandlerFailed, 0) }},
		{"a 404 is stale", Parking, "finds nothing parked", func(s *story) { s.intervene(67*sec, Skip, api.CodeNotFound, 0) }},
	} {
		t.Run(bad.name, func(t *testing.T) {
			s := goodProbes()
			bad.spoil(s)
			verdicts := Check(&s.History)
			v := verdicts[slices.IndexFunc(verdicts, func(v Verdict) bool { return v.Name == bad.check })]
			if v.Result() != Violated || !strings.Contains(v.String(), bad.evidence) {
				t.Errorf("want %s to find %q, got:\n%v", bad.check, bad.evidence, verdicts)
			}
		})
	}
}
