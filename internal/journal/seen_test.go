package journal_test

import (
	"io"
	"strconv"
	"testing"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A busy actor learns its ids bit by bit while it takes more. At no point may it take an
// old one for new: not one that it has yet to read, nor one that is still on its way to the disk.
func TestABusyActorKnowsEveryIDWhileItLearnsThem(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, log := w.host(w.Nodes[0], week)
		a, sent := w.activate(s, box), 0
		id := func(i int) string { return strconv.Itoa(i * 7919 % 10007) } // in no order
		send := func() <-chan error {
			if r, err := a.Receipt(id(sent)); r != nil || err != nil {
				t.Fatalf("new id %d got %v, %v", sent, r, err)
			}
			sent++
			return w.begin(a, &journal.Turn{Record: &pb.Record{Id: id(sent - 1)}})
		}
		wantAll := func() {
			t.Helper()
			for i := range sent {
				if r, err := a.Receipt(id(i)); r.GetPosition() != uint64(i+1) || err != nil {
					t.Fatalf("id %d of %d got %v, %v", i, sent, r, err)
				}
			}
		}
		for range 1500 {
			w.Must(<-send())
		}
		wantAll()

		a, log.holding = w.activate(s, box), true
		var last <-chan error
		for range 15 {
			last = send()
			wantAll()
		}
		log.holding = false
		for _, held := range log.held {
			held.arrive(log.Lead)
		}
		w.Must(<-last)
		wantAll()

		reads := &countingReader{Reader: s.DB}
		s.DB = reads
		for range 1000 {
			w.Must(<-send())
		}
		if reads.gets > 50 {
			t.Errorf("the store was asked about %d of 1,000 new ids", reads.gets)
		}
	})
}

type countingReader struct {
	disk.Reader
	gets int
}

func (r *countingReader) Get(key []byte) ([]byte, io.Closer, error) {
	r.gets++
	return r.Reader.Get(key)
}
