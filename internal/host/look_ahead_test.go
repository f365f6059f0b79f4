package host_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Each message comes again at some distance, so the look finds its first turn saved, unsaved or yet to come.
func TestLongMailboxAppliesNoRepeat(t *testing.T) {
	for _, distance := range []int{1, 40, 300} {
		t.Run(fmt.Sprint(distance), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				const n = 600
				w.begin("a", "first", "", takes(100*time.Millisecond))
				var last <-chan answer
				for i := range n + distance {
					for _, id := range []int{min(i, n-1), max(i-distance, 0)} {
						route := journal.Route{From: ident.Actor{Type: "diary", Key: fmt.Sprint(id)}, To: ident.Actor{Type: "diary", Key: "a"}}
						mail := &pb.Mail{Number: 1, Message: "note", Body: []byte(`{"Refuse":true}`)}
						w.receive(&host.Delivery{Route: route, Mail: []*pb.Mail{mail}}, func(host.Receipt) {})
						last = w.begin("a", fmt.Sprint(id), "", takes(time.Microsecond))
					}
				}
				<-last
				if turns := w.position("a"); turns != 1+2*n {
					t.Errorf("%d messages took %d turns", 1+2*n, turns)
				}
			})
		})
	}
}
