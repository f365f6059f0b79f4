package calls_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// unknownCents is what the bank has taken under keys that the cluster does not list.
func (s *shop) unknownCents() (cents int) {
	s.bank.mu.Lock()
	taken := maps.Clone(s.taken)
	s.bank.mu.Unlock()
	for after, more := "", true; more; more = after != "" {
		page := get[api.CallKeys](s, "/v1/calls/keys?after="+after)
		for _, key := range page.Keys {
			delete(taken, key)
		}
		after = page.Next
	}
	for _, c := range taken {
		cents += c
	}
	return cents
}

func TestKeysOfLostCallsAreUnknownUntilTheyAreMadeAgain(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		s.order("named", order{Name: "a", Cents: 1})
		s.order("global", order{Name: "b", Global: true, Cents: 1, ByStranger: true})
		s.order("equal", order{Cents: 1, Also: []order{{Cents: 1}, {Cents: 1, After: time.Millisecond}}})
		s.order("erased", order{ByStranger: true, Also: []order{{Cents: 1, Erase: true}}})
		s.be(forgetful)
		s.order("in doubt", order{Name: "c", Cents: 1, Deadline: new(time.Millisecond * 500)})
		s.order("pending", order{Name: "d", Cents: 1})
		lose := mark(s)
		s.be(sound)
		s.order("lost", order{Name: "e", Cents: 100, Alone: true})
		s.order("lost too", order{Cents: 1000, Alone: true})
		s.wantTaken(1108)
		lose()
		for _, step := range []struct {
			do   func()
			want int
		}{
			{func() {}, 1100},
			{func() { s.order("lost too", order{Cents: 1000, Alone: true}) }, 100},
			{s.release, 100},
			{func() { s.order("lost", order{Name: "e", Cents: 100, Alone: true}) }, 0},
		} {
			step.do()
			if got := s.unknownCents(); got != step.want {
				s.t.Fatalf("%d cents are under unknown keys, want %d", got, step.want)
			}
		}
	})
}

// Only calls that are made under the hold are parked. This one comes later, so the lost key alone shows what to undo.
func TestKeyThatALaterRepeatDoesNotHaveStaysUnknown(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		late := order{Cents: 900, ByStranger: true, After: time.Minute}
		lose := mark(s)
		s.order("1", late)
		time.Sleep(2 * time.Minute)
		lose()
		s.order("1", late)
		before := s.unknownCents()
		s.release()
		s.settle() // too soon
		time.Sleep(2 * time.Minute)
		taken, _ := s.books()
		if after := s.unknownCents(); before != 900 || taken-after != 900 {
			s.t.Errorf("the bank has taken %d, of which %d were unknown before the release, and %d after", taken, before, after)
		}
	})
}

// One scope's equal calls have a single row, at which the first page ends.
func TestKeysOfMoreEqualCallsThanAPageHoldsAreAllKnown(t *testing.T) {
	inShop(t, func(s *shop) {
		const calls = 8400
		s.order("1", order{Also: slices.Repeat([]order{{Cents: 1, Times: 100, After: time.Millisecond}}, calls/100)})
		time.Sleep(time.Minute)
		if s.wantTaken(calls); s.unknownCents() != 0 {
			t.Errorf("%d of the keys are unknown", s.unknownCents())
		}
	})
}
