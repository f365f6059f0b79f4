package journal

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A gapOutcome is an actor's position, and whether it has the row that an aside wrote.
type gapOutcome struct {
	position uint64
	hasRow   bool
}

// outcomeOf applies entries to an empty shard, and says how that leaves the actor a/1.
func outcomeOf(t *testing.T, entries ...*pb.Entry) (outcome gapOutcome) {
	synctest.Test(t, func(t *testing.T) {
		db := rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: Machine{}}).Nodes[0].Disk.DB
		desc, meta := replication.Descriptor{Range: ident.Range{End: ident.Slices}}, []byte(nil)
		for _, e := range entries {
			tx := &replication.Tx{Read: db, Write: db.NewBatch(), Descriptor: &desc, Meta: meta}
			_, err := Machine{}.Apply(tx, codec.Encode(e))
			if err := errors.Join(err, tx.Write.Commit(), tx.Write.Close()); err != nil {
				t.Fatal(err)
			}
			meta = tx.Meta
		}
		o, head := owner{"a/1", ident.Actor{Type: "a", Key: "1"}.Slice()}, new(pb.Head)
		_, err := get(db, o.appendKey(nil, kindHead, nil, nil), head)
		_, closer, rowErr := db.Get(o.appendKey(nil, kindReceived, nil, []byte("row")))
		if rowErr == nil {
			closer.Close()
		} else if err != nil || !errors.Is(rowErr, disk.ErrNotFound) {
			t.Fatal(err, rowErr)
		}
		outcome = gapOutcome{head.Position, rowErr == nil}
	})
	return outcome
}

// This is why a forced recovery does not replay a log beyond a gap, and leave it to compare-and-set to refuse
// the actors that missed something. In each pair the logs differ only in the gap, and leave the actor differently.
func TestCompareAndSetDoesNotShowAGap(t *testing.T) {
	entry := func(token uint64, turn *pb.Turn) *pb.Entry { return &pb.Entry{Token: token, Turns: []*pb.Turn{turn}} }
	fence := &pb.Entry{Fence: new(pb.Fence)}
	before := entry(1, &pb.Turn{Actor: "a/1", Position: 1, Activation: 2})
	after := &pb.Turn{Actor: "a/1", Position: 2, Follows: 2, Activation: 2}
	other := &pb.Turn{Actor: "a/2", Position: 1, Activation: 1}
	// Each session numbers its activations from 1, so this one's number may be that of the last session's.
	aside := &pb.Turn{Actor: "a/1", Aside: true, Position: 1, Follows: 2, Activation: 2, Writes: []*pb.Write{{Kind: uint32(kindReceived), Name: []byte("row"), Value: []byte{1}}}}

	for name, c := range map[string]struct {
		gap   []*pb.Entry
		token uint64 // of the entry after the gap
		want  gapOutcome
	}{
		"the host stays":                         {[]*pb.Entry{entry(1, other)}, 1, gapOutcome{position: 2}},
		"the host is fenced out":                 {[]*pb.Entry{fence}, 1, gapOutcome{position: 1}},
		"a new host leaves the actor alone":      {[]*pb.Entry{fence, entry(2, other)}, 2, gapOutcome{position: 2}},
		"a new host parks a message of the same": {[]*pb.Entry{fence, entry(2, aside)}, 2, gapOutcome{position: 2, hasRow: true}},
	} {
		log := slices.Concat([]*pb.Entry{fence, before}, c.gap, []*pb.Entry{entry(c.token, after)})
		if got := outcomeOf(t, log...); got != c.want {
			t.Errorf("if %s, the log leaves %+v, want %+v", name, got, c.want)
		}
	}
}
