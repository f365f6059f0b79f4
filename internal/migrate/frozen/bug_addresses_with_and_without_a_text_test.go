//go:build openbugs

package frozen

import (
	"net"
	"testing"
)

// A notedPeerList is a later release's. It writes its note last, unless that is zero.
type notedPeerList struct {
	peers [2]net.IP
	Note  uint8
}

func (p *notedPeerList) MarshalBinary() ([]byte, error) {
	form, err := (&peerList{p.peers}).MarshalBinary()
	if p.Note > 0 {
		form = append(form, p.Note)
	}
	return form, err
}

func (p *notedPeerList) UnmarshalBinary(form []byte) error {
	var read peerList
	err := read.UnmarshalBinary(form)
	if p.peers = read.peers; len(form) > 2+len(p.peers[0])+len(p.peers[1]) {
		p.Note = form[len(form)-1]
	}
	return err
}

func TestBugAddressesWithAndWithoutATextAreRefused(t *testing.T) {
	for _, peers := range [][2]net.IP{{{10, 1, 2}}, {{10, 1, 2}, {10, 1, 2, 3}}} {
		if got, err := fate(t, peerList{peers}, new(notedPeerList)); got != fits {
			t.Errorf("a sound change is refused: %v", err)
		}
	}
}
