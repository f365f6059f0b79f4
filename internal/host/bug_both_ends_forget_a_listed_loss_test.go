package host_test

import (
	"fmt"
	"testing"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The ledger loses w and x, and later y. The shop goes back to before some of them, and then the ledger to before one release or both.
func TestBugBothEndsForgetAListedLoss(t *testing.T) {
	for sent := range 3 {
		for back, lost := range []int{3, 1} {
			t.Run(fmt.Sprintf("the shop remembers %d, and the ledger %d releases", sent, back), func(t *testing.T) {
				inStory(t, func(s *story) {
					s.set("a: w; b: x; c: y")
					var senders, receivers []replica
					for _, round := range [][]string{{"a", "b"}, {"c"}} {
						receivers = append(receivers, s.copyOf(ledger))
						for _, name := range round {
							senders = append(senders, s.copyOf(shop))
							s.play(name)
						}
						s.recover(receivers[len(receivers)-1])
						s.forgotten(pb.ScanQuestion_RELEASE)
					}
					for range 2 {
						s.recover(senders[sent])
						s.forgotten(pb.ScanQuestion_RELEASE)
						s.recover(receivers[back])
						s.wantForgotten("with the release lost", 0, 0, lost)
					}
				})
			})
		}
	}
}
