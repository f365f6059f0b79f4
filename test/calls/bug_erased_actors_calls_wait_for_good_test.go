//go:build openbugs

package calls_test

import (
	"testing"
	"time"
)

func TestBugErasedActorsCallsWaitForGood(t *testing.T) {
	inShop(t, func(s *shop) {
		byRestore(s)()
		s.release()
		time.Sleep(10 * time.Minute)
		s.order("its first turn erases it", order{Name: "a", Cents: 1, Erase: true})
		s.order("news", order{Name: "b", Cents: 2})
		time.Sleep(time.Minute)
		if calls := s.Nodes[0].Calls().Calls; len(calls) > 0 && calls[0].Parked {
			s.t.Error("the call of an actor that no loss has touched is parked")
		}
	})
}
