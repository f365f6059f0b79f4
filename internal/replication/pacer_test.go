package replication

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

func TestWhenBatchesStart(t *testing.T) {
	// Times are in microseconds. A step is a proposal of some bytes, or the applying of one.
	type step struct {
		at, bytes int
		applied   uint64
	}
	for name, c := range map[string]struct {
		steps []step
		want  []int
	}{
		"one after another":              {[]step{{0, 1, 0}, {500, 0, 1}, {600, 1, 0}}, []int{0, 600}},
		"behind a lone one":              {[]step{{0, 1, 0}, {100, 1, 0}, {200, 1, 0}, {500, 0, 1}}, []int{0, 500}},
		"behind several, twice as long":  {[]step{{0, 1, 0}, {100, 1, 0}, {200, 1, 0}, {500, 0, 1}, {600, 1, 0}, {1000, 0, 2}, {1100, 0, 3}}, []int{0, 500, 1500}},
		"behind a shard that is stalled": {[]step{{0, 1, 0}, {100, 1, 0}}, []int{0, 4000}},
		"one of them stalled":            {[]step{{0, 1, 0}, {100, 1, 0}, {200, 1, 0}, {500, 0, 1}, {600, 1, 0}, {1000, 0, 3}}, []int{0, 500, 1500}},
		"an old one ends no batch":       {[]step{{0, 1, 0}, {4000, 1, 0}, {4100, 1, 0}, {4200, 0, 1}}, []int{0, 4000, 8000}},
		"a full one":                     {[]step{{0, 1, 0}, {100, 1, 0}, {200, fullBatch, 0}}, []int{0, 200}},
		"taken along by something else":  {[]step{{0, 1, 0}, {100, 1, 0}, {500, 0, 2}, {600, 1, 0}}, []int{0, 500, 600}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var got []int
				zero := time.Now()
				p := pacer{start: func() { got = append(got, int(time.Since(zero).Microseconds())) }}
				for _, s := range c.steps {
					if time.Sleep(time.Duration(s.at)*time.Microsecond - time.Since(zero)); s.bytes > 0 {
						p.add(s.bytes)
					} else {
						p.done(s.applied)
					}
				}
				time.Sleep(time.Second)
				p.mu.Lock()
				defer p.mu.Unlock()
				if !slices.Equal(got, c.want) {
					t.Errorf("batches started at %v, want %v", got, c.want)
				}
			})
		})
	}
}

func TestOnlyTheMachinesCommandsMayBeAppliedLater(t *testing.T) {
	command := func(c *pb.Command) *raftpb.Entry { return &raftpb.Entry{Data: codec.Encode(c)} }
	turn := command(&pb.Command{Kind: &pb.Command_Machine{Machine: []byte("x")}})
	if concernsGroup(turn) {
		t.Error("a machine's command concerns the group")
	}
	for name, e := range map[string]*raftpb.Entry{
		"a split":                command(&pb.Command{Kind: &pb.Command_Split{Split: &pb.Split{At: 1}}}),
		"a check":                command(&pb.Command{Kind: &pb.Command_Check{Check: &pb.Check{}}}),
		"a change of membership": {Type: new(raftpb.EntryConfChange), Data: turn.Data},
		"a leader's first entry": {},
		"a stub":                 {Data: onDisk},
	} {
		if !concernsGroup(e) {
			t.Errorf("%s does not concern the group", name)
		}
	}
}
