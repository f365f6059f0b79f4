//go:build openbugs

package schema

import (
	"net"
	"testing"
)

func TestBugAddressesWithAndWithoutATextAreRefused(t *testing.T) {
	if got, err := fate(t, peerList{[2]net.IP{{10, 1, 2}, {10, 1, 2, 3}}}, new(notedPeerList)); got != fits {
		t.Errorf("a sound change is refused: %v", err)
	}
}
