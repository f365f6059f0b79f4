package calls_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// busiestSecond is the most attempts that any second has had, wherever it begins.
func busiestSecond(attempts []time.Time) (most int) {
	first := 0
	for i, at := range attempts {
		for at.Sub(attempts[first]) >= time.Second {
			first++
		}
		most = max(most, i-first+1)
	}
	return most
}

func TestServiceGetsItsRateAndNoMore(t *testing.T) {
	for _, c := range []struct {
		name      string
		version   uint32
		perSecond int
		orders    []order
		within    time.Duration
	}{
		{"from all nodes", journal.Version, 50, strangers(500), 12 * time.Second},
		{"from one actor", journal.Version, 50, []order{{Cents: 1, Times: 500}}, 12 * time.Second},
		{"fewer than nodes", journal.Version, 1, strangers(20), 22 * time.Second},
		{"many", journal.Version, 400, strangers(800), 3 * time.Second},
		{"before the version has risen", journal.Baseline, 50, strangers(500), 20 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			inPacedShop(t, c.version, c.perSecond, func(s *shop) {
				s.order("1", order{Also: c.orders})
				time.Sleep(c.within)
				s.wantTaken(len(c.orders) * max(c.orders[0].Times, 1))
				if _, attempts := s.books(); busiestSecond(attempts) > c.perSecond {
					t.Errorf("the bank had %d requests in a second", busiestSecond(attempts))
				}
			})
		})
	}
}

// One of the three keeps the service's schedule.
func TestRateOutlastsEachNode(t *testing.T) {
	for victim := range 3 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			inPacedShop(t, journal.Version, 20, func(s *shop) {
				s.order("1", order{Also: strangers(600)})
				s.Nodes[victim].PowerOff()
				time.Sleep(15 * time.Second)
				if taken, _ := s.books(); taken < 150 {
					t.Errorf("only %d calls have left without the node", taken)
				}
				s.Nodes[victim].Start()
				time.Sleep(30 * time.Second)
				s.wantTaken(600)
				if _, attempts := s.books(); busiestSecond(attempts) > 2*20 { // two keepers may overlap
					t.Errorf("the bank had %d requests in a second", busiestSecond(attempts))
				}
			})
		})
	}
}

func TestCallWaitsForAsLongAsItsServiceAsks(t *testing.T) {
	inShop(t, func(s *shop) {
		s.be(busy)
		s.order("1", order{Cents: 1, Retry: actor.Retry{LongestWait: time.Second}})
		s.order("2", order{Cents: 10, Deadline: new(5 * time.Second)})
		s.be(sound)
		s.wantNoAttempts(10 * time.Second)
		s.wantEndings("deadline")
		s.restartAll(time.Second)
		s.wantNoAttempts(35 * time.Second)
		time.Sleep(time.Minute)
		s.wantEndings("deadline", "paid 1")
	})
}
