package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// TestBreaker plays testdata/breaker, with jitter that always draws the middle.
//
//	succeed
//	fail [took=0s]
//	poll for=DURATION [stranded] [waiting=1]
func TestBreaker(t *testing.T) {
	var b breaker
	now, middle := time.Unix(0, 0), jitter(func(n int64) int64 { return n / 2 })
	datadriven.RunTest(t, "testdata/breaker", func(t *testing.T, d *datadriven.TestData) string {
		var out strings.Builder
		switch d.Cmd {
		case "succeed":
			b.succeeded(now)
		case "fail":
			b.failed(now.Add(-argument(t, d, "took", time.Duration(0))), now, middle)
		case "poll":
			for began, length := now, argument(t, d, "for", time.Second); now.Sub(began) < length; {
				if now = now.Add(firstBackoff); b.open && b.poll(d.HasArg("stranded"), argument(t, d, "waiting", 1), now, middle) == makeTrial {
					fmt.Fprintf(&out, "trial after %v\n", now.Sub(began))
				}
			}
		default:
			t.Fatalf("unknown command %q", d.Cmd)
		}
		if b.open {
			return out.String() + "open"
		}
		return out.String() + "closed"
	})
}
