//go:build openbugs

package actor_test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

type (
	scrollRack  struct{}
	rackScrolls struct{}
)

const racked actor.Collection[scrollRack, string, scroll] = "scrolls"

func (rackScrolls) Apply(t *actor.Turn[scrollRack]) error {
	for i := range 100 {
		racked.Put(t, fmt.Sprint(i), scroll{"x"})
	}
	return nil
}

// The harm is CPU time, which no fake clock shows. So this counts the readings that share one time limit.
func TestBugManyUnionItemsOverrunAfterTheUpgrade(t *testing.T) {
	rack := compile(t, actor.Define("gauge", actor.Holds(racked), actor.On[rackScrolls]("rack"))).Handlers["rack"]
	readings := func(version10 bool) (most int) {
		tapeSteps = nil
		renew := func() error {
			if version10 { // before it, count those of the whole turn
				most, tapeSteps = max(most, len(tapeSteps)), nil
			}
			return nil
		}
		_, err := rack.Run(app.Input{Body: []byte("{}"), Rows: new(app.Overlay), Stamp: true, FullStamps: true, DigestStamps: true, DetailStamps: version10, Renew: renew})
		wantNoError(t, "a turn", err)
		return max(most, len(tapeSteps))
	}
	if before, after := readings(false), readings(true); after > before {
		t.Errorf("the upgrade takes the handler's time: %d readings, and %d before", after, before)
	}
}
