// Package callrate keeps the attempts at a service, from all nodes together, under a rate.
//
// Each service has a keeper: the live member whose id hashes highest with the service's name. It has the service's
// schedule, a row of evenly spaced permits, and gives the next ones to whichever node asks. So one busy node
// can have the whole rate, and an idle service's call waits only for a round trip. Nothing is stored.
//
// A node uses a permit on time or not at all, and drops those of a keeper that has lost its place. The rate can
// be exceeded only for as long as gossip shows different keepers to different nodes.
//
// To divide the rate among the hosts would need no messages. But one actor's backlog would get a fraction of
// it, and with more nodes than permits in a second, a lone call would wait for many.
package callrate

import (
	"encoding/binary"
	"sync"
	"time"
)

// Schedules is a keeper's part. The zero value is ready.
type Schedules struct {
	mu   sync.Mutex
	free map[string]time.Time // by service: when its next permit may be
}

// reserve takes a stretch of a service's schedule, and says how long it is until that begins.
func (s *Schedules) reserve(service string, stretch time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.free == nil {
		s.free = map[string]time.Time{}
	}
	now := time.Now()
	wait := max(s.free[service].Sub(now), 0)
	s.free[service] = now.Add(wait + stretch)
	return wait
}

// Answer serves a request of [Config.Ask]: a stretch in nanoseconds, and the service's name.
// The answer is the wait in nanoseconds, since the nodes' clocks differ. It is empty if the request is malformed.
func (s *Schedules) Answer(request []byte) []byte {
	stretch, n := binary.Uvarint(request)
	if n <= 0 {
		return nil
	}
	return binary.AppendUvarint(nil, uint64(s.reserve(string(request[n:]), time.Duration(stretch))))
}
