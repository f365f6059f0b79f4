package journal_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

func readAll(w world, cuts *journal.Cuts, epoch uint64) (pages []api.Rows) {
	request := api.CutPage{Epoch: epoch, Cut: cuts.Hold(epoch)[0]}
	for {
		page, err := cuts.Read(request)
		w.Must(err)
		if len(page) == 0 {
			return pages
		}
		pages = append(pages, page)
		for row, rest, ok := page.Next(); ok; row, rest, ok = rest.Next() {
			request.After = row.Key
		}
	}
}

func TestCutIsRestoredWithIdsThatLiveOutTheirTime(t *testing.T) {
	var pages []api.Rows
	synctest.Test(t, func(t *testing.T) {
		machine := new(journal.Machine)
		w := world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: machine}), t}
		cuts := journal.NewCuts(w.Nodes[0].Disk.DB, func(err error) { t.Error(err) })
		defer cuts.Close()
		machine.Cuts = cuts
		s, _ := w.host(w.Nodes[0], week)
		a := w.activate(s, box)
		for i := range 20 {
			turn := fee(fmt.Sprint("before", i))
			turn.Record.Body = []byte(strings.Repeat("x", limits.PageFull/8))
			w.Must(<-w.begin(a, turn))
		}
		s.SeeBackupEpoch(2) // as mail would tell it
		w.Must(<-w.begin(a, fee("after")))

		if pages = readAll(w, cuts, 1); len(pages) < 3 || len(readAll(w, cuts, 2)) != len(pages) || len(cuts.Hold(3)) > 0 {
			t.Fatalf("a cut of %d pages should serve epochs 1 and 2", len(pages))
		}
		for _, page := range pages {
			if bytes.Contains(page, []byte("after")) {
				t.Fatal("the cut has a turn of its own epoch")
			}
		}
		cut := cuts.Hold(1)[0]
		time.Sleep(10 * time.Minute)
		if _, err := cuts.Read(api.CutPage{Epoch: 1, Cut: cut}); !errors.Is(err, journal.ErrNoCut) {
			t.Fatalf("a cut that nobody wants lives on: %v", err)
		}
	})

	synctest.Test(t, func(t *testing.T) {
		const retention = 70 * time.Second
		w := world{rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t}
		lead := w.Prefer(w.Nodes[0], rig.Shard)
		load := func(rows api.Rows) error { // as if another shard of the backup were far older
			return journal.Load(t.Context(), lead, api.Cargo{Rows: rows, AgeMs: uint64(time.Hour.Milliseconds())})
		}
		if err := load(api.Rows(nil).Append([]byte{0x03, 0, 0}, nil)); !errors.Is(err, journal.ErrRows) {
			t.Fatalf("a row of Raft's was loaded: %v", err)
		}
		for _, page := range append(pages, pages...) {
			w.Must(load(page))
		}
		s, _ := w.host(w.Nodes[0], retention)
		defer s.Close()
		go s.Maintain()
		if err := load(pages[0]); !errors.Is(err, journal.ErrHosted) {
			t.Fatalf("a late load was taken: %v", err)
		}
		for _, want := range []bool{true, true, false} {
			receipt, err := w.activate(s, box).Receipt("before19")
			if w.Must(err); (receipt != nil) != want {
				t.Fatalf("at age %d ms, the receipt is %v", s.AgeMs(), receipt)
			}
			time.Sleep(retention)
		}
	})
}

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
