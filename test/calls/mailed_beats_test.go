package calls_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A lease has a till take a cent for each minute.
type (
	lease     struct{ Beats int }
	signLease struct{}
	leaseBeat struct{}
)

func (signLease) Apply(t *actor.Turn[lease]) error {
	t.RepeatTimer("rent", t.Now().Add(time.Minute), time.Minute, leaseBeat{})
	return nil
}

func (leaseBeat) Apply(t *actor.Turn[lease]) error {
	t.State.Beats += t.Beats()
	actor.Send(t, actor.Key[till]("a"), order{Name: fmt.Sprint("rent/", t.Due().Unix()), Cents: t.Beats()})
	return nil
}

// A restore loses two beats, each of which has been paid. A third falls in the outage, and one mail stands for all.
// Its call has the key of a single beat, so the bank would take nothing more.
func TestMailForASumOfBeatsIsHeldAfterARestore(t *testing.T) {
	inShop(t, func(s *shop) {
		leases := actor.Define("lease", actor.On[signLease]("sign"), actor.On[leaseBeat]("beat"))
		registry, err := actor.Registry(append(slices.Clip(types), leases)...)
		s.Must(err)
		for _, n := range s.Nodes {
			n.Config.Types = registry
		}
		s.restartAll(time.Second)
		s.send("lease/a/sign", "1", signLease{})
		store := s.backUp()
		time.Sleep(2 * time.Minute)
		s.wantTaken(2)
		s.powerOff()
		time.Sleep(time.Minute)
		s.RestoreHeld(store)
		s.release()
		beats := get[struct{ State lease }](s, "/v1/actors/lease/a").State.Beats
		if taken, _ := s.books(); taken != beats && len(get[api.StuckList](s, "/v1/parked").Messages) == 0 {
			s.t.Errorf("for %d beats the bank has taken %d, and nothing is parked", beats, taken)
		}
	})
}
