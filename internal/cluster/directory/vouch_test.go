package directory

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// The node that asks may have rows of a version that the vouch gave up.
func TestOnlyAWholeTableCrossesALeap(t *testing.T) {
	leapt := leap(&placement.Table{Version: 7}, time.Now())
	if !diff(9, leapt).Whole {
		t.Error("a difference in rows crosses the leap")
	}
	if diff(leapt.Version, leapt.With(leapt.Version+1, placement.Rows{})).Whole {
		t.Error("the whole table is sent again after the leap")
	}
}
