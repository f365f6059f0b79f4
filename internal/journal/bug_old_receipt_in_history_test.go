package journal_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A receipt from before cluster version 3 has only the first half of its body's hash, which these two share.
func TestBugOldReceiptIsCheckedAgainstTheHistory(t *testing.T) {
	body := []byte(`{"Line":"aphoghcgjcgbengp"}`)
	crafted := []byte(`{"Line":"dknbljnbclhpcpga"}`)
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], sevenEras)
		a := w.activate(s, box)
		for _, r := range []*pb.Record{{Id: "kept", Message: "line", Body: body}, {Id: "erased", Message: "line", Erased: true}} {
			w.Must(<-w.begin(a, &journal.Turn{Record: r, Fingerprint: journal.Digest{journal.Fingerprint("line", body)[0]}, KeepID: true}))
		}
		want := func(id string, body []byte, want bool) {
			t.Helper()
			r, err := a.Receipt(id)
			w.Must(err)
			if got, err := a.Repeats("line", body, r); got != want || err != nil {
				t.Errorf("under %q, %s is a repeat: %v, %v", id, body, got, err)
			}
		}
		want("kept", body, true)
		want("kept", crafted, false)
		want("erased", body, true)

		go s.Maintain()
		time.Sleep(sevenEras / 2)
		want("kept", crafted, false)
		time.Sleep(2 * sevenEras)
		if past, err := s.History(t.Context(), box, 1, 1); len(past) > 0 || err != nil {
			t.Fatalf("the history still has %v, %v", past, err)
		}
		want("kept", body, true)
	})
}
