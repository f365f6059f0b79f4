//go:build openbugs

package membership

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// The history id takes 10 bytes of a profile. These are the sizes that fitted without it.

func TestBugLongestProfileNoLongerFits(t *testing.T) {
	text := strings.Repeat("x", 147)
	p := profile{Member: Member{Name: "n", Addr: "[2001:db8::1]:7000", URL: text, Machine: text, Zone: text, Version: 5}}
	if err := p.checkSize(); err != nil {
		t.Error(err)
	}
}

func TestBugLongNameFoldsItsWaitingReplicas(t *testing.T) {
	for seed, c := range [][2]int{{200, 0}, {200, 1}, {200, 30}, {200, 201}, {2048, 1000}, {ident.Slices, 150}} {
		if extra := gossipVoteless(t, uint64(seed), 200, c[0], c[1]); extra > 0 {
			t.Errorf("of %d shards %d wait, and %d more are counted", c[0], c[1], extra)
		}
	}
}
