package bench

import "sync"

// cacheLine is what two cores cannot write at once.
const cacheLine = 64

// stripes are locks by shipment, so that goroutines seldom meet at one.
type stripes [256]struct {
	_ [cacheLine - 8]byte
	sync.Mutex
}

func (s *stripes) lock(shipment int) *sync.Mutex {
	mu := &s[uint8(shipment)].Mutex
	mu.Lock()
	return mu
}
