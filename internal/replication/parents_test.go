package replication

import (
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

func TestParentLogs(t *testing.T) {
	from := func(first, last uint64) ident.Outline {
		return ident.Outline{{Index: first, Term: 1}, {Index: last, Term: 1}}
	}
	half := func(shard ident.Shard, start ident.Slice, log ident.Outline, splits ...uint64) Salvageable {
		s := Salvageable{Descriptor: Descriptor{Shard: shard, Range: ident.Range{Start: start, End: start + 100}}, Log: log}
		for _, index := range splits {
			s.splits = append(s.splits, loggedSplit{index, &pb.Split{At: 100}})
		}
		return s
	}
	whole := half(2, 100, from(birthIndex, 9))
	for name, c := range map[string]struct {
		lower, upper Salvageable
		want         ident.ParentLogs
	}{
		"the first attempt was refused": {half(1, 0, from(5, 50), 10, 20), whole, ident.ParentLogs{{Shard: 1, Log: from(5, 20)}}},
		"the split is truncated":        {half(1, 0, from(20, 50)), whole, ident.ParentLogs{{Shard: 1, Log: from(20, 50)[:1]}}},
		"the upper half is truncated":   {half(1, 0, from(5, 50), 20), half(2, 100, from(2, 9)), nil},
	} {
		if got := parentLogs(c.upper, []Salvageable{c.lower, c.upper}); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
