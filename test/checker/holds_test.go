package checker

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// hold records a hold by its four times, in seconds.
func (s *story) hold(asked, held, releasing, released time.Duration) {
	s.Holds = append(s.Holds, Hold{Command{{"n1", asked * sec, held * sec}}, Command{{"n1", releasing * sec, released * sec}}})
}

// retriedRelease records a hold whose release is tried at one node from 113 s to 128 s, and then succeeds at n1.
func (s *story) retriedRelease(node string) {
	s.hold(100, 101, 128, 129)
	s.Holds[0].Release = append(Command{{node, 113 * sec, 128 * sec}}, s.Holds[0].Release...)
}

// heldCall has a settle at 100 s, whose debit reaches the provider at 130 s.
func heldCall() *story {
	s := good()
	s.Workflows = true
	s.tell(acme, 100*sec, "s1", Settle, Body{})
	s.debit(130*sec, "k1", true, false)
	s.debited(131*sec, "k1", replied)
	return s
}

func TestAHoldExcusesOnlyItsOwnTime(t *testing.T) {
	const late = "to reach the provider"
	for _, c := range []struct {
		name     string
		evidence string // none for a good history
		tell     func(*story)
	}{
		{"no hold", late, func(*story) {}},
		{"a hold throughout", "", func(s *story) { s.hold(90, 91, 128, 129) }},
		{"15 s pass after the release", "", func(s *story) { s.hold(90, 91, 114, 115) }},
		{"16 s pass after the release", late, func(s *story) { s.hold(90, 91, 113, 114) }},
		{"16 s pass before the hold", late, func(s *story) { s.hold(116, 117, 129, 130) }},
		{"the holds are at other times", late, func(s *story) {
			s.hold(60, 61, 98, 99)
			s.hold(131, 132, 170, 171)
		}},
		{"short gaps add up to 16 s", late, func(s *story) {
			s.hold(105, 106, 111, 112)
			s.hold(118, 119, 124, 125)
		}},
		{"a fault resets the clock between holds", "", func(s *story) {
			s.hold(105, 106, 111, 112)
			s.hold(118, 119, 124, 125)
			s.Faults = append(s.Faults, Fault{Start: 113 * sec, End: 114 * sec})
		}},
		{"a slow hold", "the hold took", func(s *story) { s.hold(100, 116, 128, 129) }},
		{"a slow release", "the release took", func(s *story) { s.hold(100, 101, 113, 129) }},
		{"a slow release at a live majority", "the release took", func(s *story) {
			s.hold(100, 101, 113, 129)
			s.Faults = append(s.Faults, Fault{Start: 112 * sec, End: 128 * sec})
		}},
		{"a release is tried at a dead node", "", func(s *story) {
			s.retriedRelease("n2")
			s.Faults = append(s.Faults, Fault{Nodes: []string{"n2"}, Start: 112 * sec, End: 140 * sec})
		}},
		{"a release fails at a node that has healed", "the release took", func(s *story) {
			s.retriedRelease("n2")
			s.Faults = append(s.Faults, Fault{Nodes: []string{"n2"}, Start: 102 * sec, End: 112 * sec})
		}},
		{"a release fails beside a dead node", "the release took", func(s *story) {
			s.retriedRelease("n3")
			s.Faults = append(s.Faults, Fault{Nodes: []string{"n2"}, Start: 112 * sec, End: 140 * sec})
		}},
		{"a release waits for a majority", "", func(s *story) {
			s.hold(100, 101, 113, 129)
			s.Faults = append(s.Faults, Fault{Start: 112 * sec, End: 128 * sec, Outage: true})
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := heldCall()
			c.tell(s)
			verdicts := Check(&s.History)
			v := verdicts[slices.IndexFunc(verdicts, func(v Verdict) bool { return v.Name == Calls })]
			if (v.Result() == Held) != (c.evidence == "") || !strings.Contains(v.String(), c.evidence) {
				t.Errorf("want the evidence %q, got %v", c.evidence, v)
			}
		})
	}
}

func TestAHoldExcusesNothingButCalls(t *testing.T) {
	s := goodWorkflows()
	s.hold(60, 61, 90, 91)
	s.last(acme).TimeMs = wall(80 * sec) // a question
	if err := Check(&s.History).Violations(); err == nil || !strings.HasPrefix(err.Error(), string(Asks)) {
		t.Errorf("want a late question, got %v", err)
	}
}

func TestHoldsAreSaved(t *testing.T) {
	s := heldCall()
	s.hold(90, 91, 128, 129)
	var file bytes.Buffer
	if err := s.Save(&file); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(&file); err != nil || !reflect.DeepEqual(got.Holds, s.Holds) {
		t.Errorf("got %s, %v\nwant %s", show(got), err, show(s.Holds))
	}
}
