package stage

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

var (
	lockers  = numbered("locker/l", 24)
	slotKeys = append(numbered("k", 12), "é", "船", "a/b", "a\x00", "a", "\U0010ffff", strings.Repeat("z", 256))
)

// lockerEvent draws a message for one of Depot's lockers. A few will be refused
// after they have done their work.
func (s *stage) lockerEvent() message {
	locker, then := pick(lockers), ""
	if chance(10) {
		then = "refuse"
	}
	switch r := rand.N(100); {
	case r < 40:
		return s.compose(locker, "put", record.Body{Key: pick(slotKeys), Value: max(0, rand.Int64N(1000)-300), Then: then})
	case r < 99:
		tell := record.Body{Serial: s.serials.Add(1), To: keyOf(lockers[rand.N(1+rand.N(len(lockers)))]), By: "mail", Spurn: chance(10), Then: then}
		if r < 65 {
			tell.By, tell.TimeoutMs = "question", pick([]int64{1, 5, 50, 2000, 60000})
		}
		return s.compose(locker, "tell", tell)
	}
	return s.compose(locker, "end", object{})
}

// startLockers starts the clients of the lockers.
func (s *stage) startLockers() {
	s.track(lockers...)
	s.loop(12, 0.1, func() { s.insist(s.lockerEvent(), s.anyNode) })
	s.spray(0.05, func() { s.send(s.anyNode(), s.lockerEvent(), pick([]int64{1, 3, 10, 300, 5000})) })
	s.spray(0.3, func() {
		s.send(s.anyNode(), s.compose(pick(lockers), "put", record.Body{Key: pick(slotKeys), Value: -1, Then: "panic"}), 1000)
	})
	s.loop(1, 0.5, func() {
		beat := record.Body{DueMs: time.Now().UnixMilli() + rand.Int64N(3000) - 1000, EveryMs: pick([]int64{0, 300, 1000}), Spurn: chance(20)}
		s.insist(s.compose(pick(lockers), "beat", beat), s.anyNode)
	})
	s.spray(0.05, func() { s.read(s.anyNode(), pick(lockers), 1500) })
	s.spray(0.03, func() {
		s.record.Add(s.shelf(s.anyNode(), pick(lockers), pick([]string{"", pick(slotKeys)}), pick([]int{1, 4, 1000})))
	})
	s.loop(1, 1, func() { s.listStuck(record.Parked) })
	s.probe(lockers, "poke", object{})

	s.windDown = append(s.windDown, func() {
		each(lockers, func(locker string) { s.insist(s.compose(locker, "beat", object{}), s.anyNode) })
	})
	s.lastLook = append(s.lastLook, func() {
		_, whole := s.listStuck(record.Refusals)
		s.expect("parked", "the list of refusals reaches every shard", true, whole)
		stuck, whole := s.listStuck(record.Parked)
		s.expect("parked", "nothing is parked in the end", true, whole && len(stuck) == 0, stuck)
	})
}
