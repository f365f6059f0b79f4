package frozen

import (
	"testing"
	"time"
)

func TestBugActortestDependsOnItsMachinesZone(t *testing.T) {
	now := time.Unix(1_800_000_000, 0).In(NodeZone)
	if !sameTime(now, now.In(time.FixedZone("CET", 3600))) {
		t.Error("a node's time may not come back in the machine's own zone")
	}
}
