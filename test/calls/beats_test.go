package calls_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// regroupBeats has a restore lose so many of a timer's first three beats, each of which has called. The rest fall in the outage.
func (s *shop) regroupBeats(lost int) {
	s.order("1", order{Every: time.Minute})
	store := s.backUp()
	time.Sleep(time.Duration(lost) * time.Minute)
	s.wantTaken(lost)
	s.powerOff()
	time.Sleep(time.Duration(3-lost) * time.Minute)
	s.RestoreHeld(store)
	time.Sleep(5 * time.Second)
}

// The restored cluster is the same in all these pasts, so the call waits for an operator who has the bank's records.
func TestCallForASumOfBeatsIsHeldAfterARestore(t *testing.T) {
	for lost := range 4 {
		t.Run(fmt.Sprint(lost, " lost"), func(t *testing.T) {
			inShop(t, func(s *shop) {
				s.regroupBeats(lost)
				s.wantNoAttempts(10 * time.Second)
				s.wantTaken(lost)
				if call := s.onlyCall(); !call.MayRepeat || string(call.Request) != `{"Cents":3}` {
					s.t.Errorf("the call is %+v", call)
				}
				if unknown := s.unknownCents(); unknown != max(lost-1, 0) {
					s.t.Errorf("the bank has taken %d under keys that the cluster does not know", unknown)
				}
				s.release()
				s.wantTaken(lost)
				if parked := get[api.StuckList](s, "/v1/parked").Messages; len(parked) != 1 || parked[0].Doubt != api.SumOfBeats {
					s.t.Errorf("after the release, these are parked: %+v", parked)
				}
				time.Sleep(time.Minute) // a single beat is in no doubt
				s.wantTaken(lost + 1)
			})
		})
	}
}
