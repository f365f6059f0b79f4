package schema

import (
	"bytes"
	"net"
	"testing"
)

// A peerList writes each address after its length. A later release's has a note, which it writes last unless that is zero.
type (
	peerList      struct{ peers [2]net.IP }
	notedPeerList struct {
		peers [2]net.IP
		Note  uint8
	}
)

func (p *peerList) MarshalBinary() (form []byte, _ error) {
	for _, ip := range p.peers {
		form = append(append(form, byte(len(ip))), ip...)
	}
	return form, nil
}

func (p *peerList) UnmarshalBinary(form []byte) error {
	for i := range p.peers {
		if size := int(form[0]); size > 0 {
			p.peers[i] = bytes.Clone(form[1:][:size])
		}
		form = form[1+form[0]:]
	}
	return nil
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

// A shiftedPeerList makes an address of a byte that was the length of none.
type shiftedPeerList notedPeerList

func (p *shiftedPeerList) MarshalBinary() ([]byte, error) { return append(p.peers[0], 0), nil }

func (p *shiftedPeerList) UnmarshalBinary(form []byte) error {
	p.peers[0] = bytes.Clone(form[:1])
	return nil
}

func TestBugAddressWithoutATextStopsItsActor(t *testing.T) {
	subnet := [2]net.IP{{10, 1, 2}}
	wantFate(t, fits, peerList{subnet}, new(notedPeerList))
	wantFate(t, fits, notedPeerList{peers: subnet}, new(peerList))
	wantFate(t, lost, peerList{}, new(shiftedPeerList))
}
