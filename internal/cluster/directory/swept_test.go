package directory

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

func TestSweepEndsByTwoReadingsOfEverySliceAtItsEpoch(t *testing.T) {
	table, err := placement.Found(1, 1, []placement.Member{{ID: 1, Name: "a", Machine: "a"}}, placement.Charter{Backup: "b", Epoch: 2})
	if err != nil {
		t.Fatal(err)
	}
	lower := &pb.Sweep{End: 100, Epoch: 2, Ended: true}
	upper := func(epoch uint32, ended bool) *pb.Sweep {
		return &pb.Sweep{Start: 100, End: ident.Slices, Epoch: epoch, Ended: ended}
	}
	var watch sweepWatch
	for i, step := range []struct {
		upper *pb.Sweep
		swept bool
	}{
		{upper(2, true), false},
		{nil, false},
		{upper(1, true), false},
		{upper(1, true), false},
		{upper(2, true), false},
		{upper(2, true), true},
		{nil, true}, // a failover takes nothing back
		{upper(1, false), true},
		{upper(2, false), false},
	} {
		now := readings{1: {Sweeps: []*pb.Sweep{lower}}}
		if step.upper != nil {
			now[2] = &pb.Counters{Sweeps: []*pb.Sweep{step.upper}}
		}
		if table.SweptAt = watch.next(table, now); table.Swept() != step.swept {
			t.Errorf("after reading %d, swept is %v", i, table.Swept())
		}
	}
}
