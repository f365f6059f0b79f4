package journal_test

import (
	"encoding/binary"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A part of a shard that is recovered by force applies the whole shard's log, whose pages also have other parts' rows.
func TestBugReplayDropsRestoredRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t}
		db := w.Nodes[0].Disk.DB
		part := replication.Descriptor{Range: ident.Range{Start: 10, End: 20}, Epoch: 1}
		kind := journal.Machine{}.Spans(part)[0].Start[0]
		key := func(slice uint16) []byte { return append(binary.BigEndian.AppendUint16([]byte{kind}, slice), "row"...) }
		page := api.Rows(nil).Append(key(9), nil).Append(key(10), nil).Append(key(20), nil)

		// With peers it is no such part, and must do as the earlier releases among them do.
		for _, replicas := range []int{3, 1} {
			part.Replicas = make([]replication.Replica, replicas)
			tx := &replication.Tx{Read: db, Write: db.NewBatch(), Descriptor: &part}
			result, err := journal.Machine{}.Apply(tx, codec.Encode(&pb.Entry{Load: &pb.Load{Rows: page}}))
			w.Must(errors.Join(err, tx.Write.Commit(), tx.Write.Close()))
			verdict := result.(*journal.Verdict)
			if restored := verdict.Meta.Restored != nil; verdict.Rejected != journal.ErrMoved || restored != (replicas == 1) {
				t.Errorf("with %d replicas the verdict is %+v", replicas, verdict)
			}
			for _, slice := range []uint16{9, 10, 20} {
				_, closer, err := db.Get(key(slice))
				if err == nil {
					closer.Close()
				}
				if loaded := !errors.Is(err, disk.ErrNotFound); loaded != (replicas == 1 && slice == 10) {
					t.Errorf("with %d replicas, the row of slice %d is loaded: %v", replicas, slice, loaded)
				}
			}
		}
	})
}
