package replication

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// The trail has every write up to entry 12, and then each slice's first. The log begins after entry 20.
func TestEachSliceHasItsOwnBridge(t *testing.T) {
	wrote := func(index uint64, slices ...uint32) *pb.Footprint {
		return &pb.Footprint{Before: &pb.Mark{Index: index - 1}, Term: 1, Slices: slices}
	}
	bridge := func(start, end ident.Slice, since, until uint64) ident.Bridge {
		return ident.Bridge{Range: ident.Range{Start: start, End: end}, Since: ident.Entry{Index: since, Term: 1}, Until: until}
	}
	for name, c := range map[string]struct {
		footprints []*pb.Footprint
		want       ident.Bridges
	}{
		"no write there":  {[]*pb.Footprint{wrote(15, 1, 9)}, ident.Bridges{bridge(2, 9, 10, 30)}},
		"only in the log": {[]*pb.Footprint{wrote(22, 8), wrote(25, 3)}, ident.Bridges{bridge(2, 9, 10, 21)}},
		"a last write that is known": {
			[]*pb.Footprint{wrote(11, 4), wrote(12, 4), wrote(25, 4)},
			ident.Bridges{bridge(2, 4, 10, 30), bridge(4, 5, 12, 24), bridge(5, 9, 10, 30)},
		},
		"a first write, and perhaps more": {
			[]*pb.Footprint{wrote(13, 2), wrote(20, 5), wrote(21, 6)},
			ident.Bridges{bridge(3, 5, 10, 30), bridge(6, 9, 10, 20)},
		},
		"a write to all in the gap": {[]*pb.Footprint{wrote(15, everySlice)}, nil},
		"one in the log":            {[]*pb.Footprint{wrote(23, everySlice)}, ident.Bridges{bridge(2, 9, 10, 22)}},
	} {
		trail := savedTrail{&pb.Trail{Since: &pb.Mark{Index: 10, Term: 1}, Whole: 12, Through: 30}, c.footprints}
		if got := trail.bridges(ident.Range{Start: 2, End: 9}, 20); !slices.Equal(got, c.want) {
			t.Errorf("%s: the bridges are %v, and not %v", name, got, c.want)
		}
	}
}
