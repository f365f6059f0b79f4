package directory

import (
	"math"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// They come of any replica, so the balancer must not blame the host. But the planner adds no replica to such a node.
func TestSlowCommitsAreNoOverloadOfTheHost(t *testing.T) {
	before := readings{1: {Overloaded: true}, 2: {Overloaded: true}}
	now := readings{1: {UptimeNs: 1, Overloaded: true}, 2: {UptimeNs: 1, Overloaded: true, SlowCommits: true}}
	if health := now.since(before).Health; !health[1].Overloaded || health[2].Overloaded {
		t.Errorf("the balancer is told %+v", health)
	}
	meter := capacityMeter{before: before}
	if got := meter.next(&placement.Table{Members: []placement.Member{{ID: 2}}}, now)[2]; !got.Overloaded {
		t.Errorf("the planner is told %+v", got)
	}
}

func TestOnlyANodeThatSaysNothingOfItsDiskIsUnmeasured(t *testing.T) {
	table := &placement.Table{Members: []placement.Member{{ID: 1}}, Shards: []placement.Shard{{Replicas: []ident.Node{1}}}}
	for _, c := range []struct {
		node       string
		usage      *pb.Usage
		unmeasured bool
	}{
		{"has no figures", nil, true},
		{"has a stalled disk", &pb.Usage{BusyNs: 1}, true},
		{"has room", &pb.Usage{StoreBytes: 1 << 20, RoomBytes: 1 << 30}, false},
		{"has a disk of no known size", &pb.Usage{RoomBytes: math.MaxUint64}, false},
		{"is of cluster version 11, and has set a store aside", &pb.Usage{StoreBytes: 1 << 20}, false},
	} {
		if got := new(capacityMeter).next(table, readings{1: {Usage: c.usage}})[1]; got.Unmeasured != c.unmeasured || got.DiskUsed > 0.01 || got.DiskPerReplica > 0.01 {
			t.Errorf("a node that %s has %+v", c.node, got)
		}
	}
}
