package host

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// orderCost is roughly an order in its two maps, and sendOverhead an [api.Send] with its strings in a third.
const orderCost, sendOverhead = 96, 512

// idHash stands for a message's id. If two collide, a kept message is at worst dropped, or screened too early.
type idHash uint64

func hashOfID(id string) idHash { return idHash(xxhash.Sum64String(id)) }

// keptSends is an actor's messages that have been answered, and still wait for their predecessors. See kept.go.
// The activation's lock guards it. It counts as one of its postponed jobs, and is nil while it would be empty.
//
// A chain runs only as far as its first message that was not kept. So if there is no room for all, it matters
// which are: with a random half it would gain two for each round of retries. Hence the order of all is remembered,
// which takes little, and the bodies are then rationed to those that are nearest to their turns.
type keptSends struct {
	memory *admission.Budget
	expiry *time.Timer

	orders map[idHash]keptOrder
	next   map[idHash]idHash   // the reverse of those; a chain has one successor for each
	bodies map[idHash]keptBody // of some of them

	rationed *client // whose body first found no room, or nil
	unranked int     // how many have asked for room since [keptSends.rank]
}

type keptOrder struct {
	after  idHash
	client *client
	near   bool // its body may be kept in spite of the rationing
	stale  bool // see [keptSends.age]
}

type keptBody struct {
	send   *api.Send
	client *client
	bytes  int
}

func newKeptSends(memory *admission.Budget) *keptSends {
	return &keptSends{memory: memory, orders: map[idHash]keptOrder{}, next: map[idHash]idHash{}, bodies: map[idHash]keptBody{}}
}

func (s *keptSends) close() {
	if s.expiry.Stop(); s.rationed != nil {
		s.rationed.kept.rationed.Add(-1)
	}
}

func (s *keptSends) knows(id string) bool { return s.orders[hashOfID(id)].client != nil }

// noteOrder reports false if there is no room.
func (s *keptSends) noteOrder(c *client, id, after idHash) bool {
	if o := s.orders[id]; o.client == c && o.after == after {
		o.stale = false
		s.orders[id] = o
		return true
	}
	c.kept.note()
	s.drop(id)
	if rival, ok := s.next[after]; ok {
		s.drop(rival)
	}
	if !c.take(s.memory, &c.kept.orders, orderCost) {
		return false
	}
	s.orders[id], s.next[after] = keptOrder{after: after, client: c}, id
	return true
}

// keepBody is for a job whose order is noted. It reports whether its message is kept, by now or from before.
func (s *keptSends) keepBody(j *job) bool {
	id, c, bytes := hashOfID(j.id), j.batch.client, j.cost()-jobOverhead+sendOverhead
	if s.bodies[id].send != nil {
		return true
	}
	if s.rationed != nil {
		ration := max(int(s.memory.Limit()/keptPart/s.rationed.kept.rationed.Load())/bytes, 1)
		if s.unranked++; s.unranked > len(s.orders)/8 { // so the cost for each is constant
			s.rank(ration)
		}
		if len(s.orders) > ration && !s.orders[id].near {
			return false
		}
	}
	if !c.take(s.memory, &c.kept.bodies, bytes) {
		if s.rationed == nil {
			s.rationed = c
			c.kept.rationed.Add(1)
		}
		return false
	}
	c.kept.note()
	s.bodies[id] = keptBody{j.send, c, bytes}
	return true
}

// rank marks so many messages from the starts of the chains as near, and drops the bodies of the others.
func (s *keptSends) rank(ration int) {
	var queue []idHash
	for id, o := range s.orders {
		if _, behind := s.orders[o.after]; !behind {
			queue = append(queue, id)
		}
		o.near = false
		s.orders[id] = o
	}
	slices.Sort(queue) // a simulation must repeat
	for ; len(queue) > 0 && ration > 0; queue, ration = queue[1:], ration-1 {
		o := s.orders[queue[0]]
		o.near = true
		s.orders[queue[0]] = o
		if next, ok := s.next[queue[0]]; ok {
			queue = append(queue, next)
		}
	}
	for id := range s.bodies {
		if !s.orders[id].near {
			s.dropBody(id)
		}
	}
	s.unranked = 0
}

// successorOf forgets a message that has had its turn, and gives up the body of the next, if it has that.
func (s *keptSends) successorOf(id idHash) (body keptBody) {
	s.drop(id)
	if next, ok := s.next[id]; ok {
		if body = s.bodies[next]; body.send != nil {
			s.drop(next)
		}
	}
	return body
}

// age forgets all, or those that have not been retried since it last ran.
func (s *keptSends) age(all bool) {
	for id, o := range s.orders {
		if all || o.stale {
			s.drop(id)
		} else {
			o.stale = true
			s.orders[id] = o
		}
	}
}

func (s *keptSends) drop(id idHash) {
	if o, ok := s.orders[id]; ok {
		s.dropBody(id)
		delete(s.orders, id)
		delete(s.next, o.after)
		o.client.give(s.memory, &o.client.kept.orders, orderCost)
	}
}

func (s *keptSends) dropBody(id idHash) {
	if b, ok := s.bodies[id]; ok {
		delete(s.bodies, id)
		b.client.give(s.memory, &b.client.kept.bodies, b.bytes)
	}
}
