package window

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// TestWindow plays the transcripts in testdata, in which senders with an endless backlog
// share one receiver. Run it with -rewrite to renew their output.
//
//	senders n=N first=SIZE                       replaces the senders
//	run for=DURATION rate=PER_SECOND [trip=2ms]  prints a line for each quarter of that time
func TestWindow(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		n := network{now: time.Unix(0, 0)}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "senders" {
				var count, first int
				d.ScanArgs(t, "n", &count)
				d.ScanArgs(t, "first", &first)
				for n = (network{now: n.now}); len(n.senders) < count; {
					n.senders = append(n.senders, new(New(first)))
				}
				return "ok"
			}
			var (
				length, trip = time.Duration(0), 2 * time.Millisecond
				rate         int
				out          strings.Builder
			)
			d.ScanArgs(t, "for", &length)
			d.ScanArgs(t, "rate", &rate)
			d.MaybeScanArgs(t, "trip", &trip)
			for range 4 {
				out.WriteString(n.run(length/4, rate, trip))
			}
			return out.String()
		})
	})
}

type network struct {
	now              time.Time
	senders          []*Window
	queue, returning []request
	credit           int // in thousandths of a request
}

type request struct {
	from     *Window
	inFlight int
	at       time.Time // when it was queued, and then when its answer arrives
	waited   time.Duration
}

func (n *network) run(length time.Duration, rate int, trip time.Duration) string {
	served, longest := 0, time.Duration(0)
	for end := n.now.Add(length); n.now.Before(end); n.now = n.now.Add(time.Millisecond) {
		for ; len(n.returning) > 0 && !n.now.Before(n.returning[0].at); n.returning = n.returning[1:] {
			r := n.returning[0]
			r.from.Answered(1, r.inFlight, r.waited, n.now)
		}
		for _, w := range n.senders {
			for w.Room(n.now) > 0 {
				n.queue = append(n.queue, request{from: w, inFlight: w.Send(1), at: n.now})
			}
		}
		for n.credit = n.credit%1000 + rate; n.credit >= 1000 && len(n.queue) > 0; n.credit -= 1000 {
			r := n.queue[0]
			r.waited, r.at = n.now.Sub(r.at), n.now.Add(trip)
			n.queue, n.returning = n.queue[1:], append(n.returning, r)
			served, longest = served+1, max(longest, r.waited)
		}
	}
	return fmt.Sprintf("receiver %3.0f%% busy, longest wait %v\n", 100*float64(served)/(float64(rate)*length.Seconds()), longest)
}
