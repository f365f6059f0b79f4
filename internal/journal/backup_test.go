package journal_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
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
