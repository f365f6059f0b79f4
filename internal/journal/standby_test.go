package journal_test

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

func placeAt(index uint64) journal.Place {
	return journal.Place{Generation: 1, Position: replication.Position{Index: index, Sum: index}}
}

// The leader's own care is left out here: these are the steps of one that errs, or has seen too little.
func TestAStandbysReplicasTakeOnlyTheNextStep(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		f := journal.Follow(w.Prefer(w.Nodes[0], rig.Shard))
		entry := func(epoch uint64) []byte { return codec.Encode(&pb.Entry{Token: 7, BackupEpoch: epoch}) }
		want := func(what string, index uint64, reached bool) {
			t.Helper()
			w.Must(f.Settle(t.Context()))
			if s := f.State(); s.Index != index || s.Reached != reached {
				t.Fatalf("after %s the shard is at %+v", what, s)
			}
		}
		f.Aim(journal.Aim{Order: 10, Epoch: 5})
		f.BeginBase("base", codec.Encode(&pb.Meta{Token: 7}), placeAt(1))
		f.Apply(entry(1), placeAt(1), placeAt(2))
		want("an entry within the base", 1, false)
		f.AddRows(api.Rows(nil).Append([]byte{0xff, 0, 0}, nil))
		if err := f.Settle(t.Context()); !errors.Is(err, journal.ErrRows) {
			t.Fatalf("a row of no known kind gave %v", err)
		}
		f.EndBase()
		f.Apply(entry(1), placeAt(2), placeAt(3))
		want("a gap", 1, false)
		f.Apply(entry(4), placeAt(1), placeAt(2))
		f.Apply(codec.Encode(&pb.Entry{Token: 6, BackupEpoch: 9}), placeAt(2), placeAt(3))
		want("an entry of a later epoch that is fenced", 3, false)
		f.Apply(entry(5), placeAt(3), placeAt(4))
		want("the cut", 3, true)
		f.Apply(entry(4), placeAt(3), placeAt(4))
		want("more entries for that cut", 3, true)

		f.Aim(journal.Aim{Order: 9, Epoch: 4})
		f.BeginBase("older", codec.Encode(&pb.Meta{Token: 7}), placeAt(1))
		want("a base for an earlier cut", 3, true)

		w.host(w.Nodes[0], week)
		f.Aim(journal.Aim{Order: 11, Epoch: 6})
		f.BeginBase("later", codec.Encode(&pb.Meta{Token: 7}), placeAt(1))
		if err := f.Settle(t.Context()); !errors.Is(err, journal.ErrHosted) {
			t.Fatalf("a base for a shard that has had a host gave %v", err)
		}
	})
}
