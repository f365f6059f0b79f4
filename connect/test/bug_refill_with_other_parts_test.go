//go:build openbugs

package test

import (
	"testing"
)

func TestBugRefillStopsAtTheHangingCursorOfAFormerPart(t *testing.T) {
	t.Parallel()
	for name, parts := range map[string][]int{"a control with the old number first": {2, 3}, "with the new one": {3}} {
		t.Run(name, func(t *testing.T) {
			h := hangAPage(t, hanging{cursor: true, parts: 2})
			h.startBroker()
			for _, n := range parts {
				h.configureParts(n)
				h.command(0, "is empty", "refill", h.name+"-topic")
			}
			h.run().says("ready\n")
		})
	}
}
