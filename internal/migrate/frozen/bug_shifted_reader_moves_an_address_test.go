package frozen

import (
	"bytes"
	"net"
	"testing"
)

// A peerList writes each address after its length.
type peerList struct{ peers [2]net.IP }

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

// A peerListAfterAFee has had a byte inserted. It takes a form that has ended for zeros.
type peerListAfterAFee struct {
	Fee   uint8
	peers [2]net.IP
}

func (p *peerListAfterAFee) MarshalBinary() ([]byte, error) {
	form, err := (&peerList{p.peers}).MarshalBinary()
	return append([]byte{p.Fee}, form...), err
}

func (p *peerListAfterAFee) UnmarshalBinary(form []byte) error {
	var read peerList
	form = append(bytes.Clone(form), make([]byte, 600)...)
	err := read.UnmarshalBinary(form[1:])
	p.Fee, p.peers = form[0], read.peers
	return err
}

func TestBugShiftedReaderMovesAnAddress(t *testing.T) {
	wantFate(t, lost, peerList{[2]net.IP{nil, {10, 1, 2}}}, new(peerListAfterAFee))
}
