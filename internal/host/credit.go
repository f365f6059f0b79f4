package host

import (
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// The parts of the host's memory for messages that the relay may hold: for its deliveries, and for
// the routes and backlogs that wait. The rest is left to clients, timers, and the mail that comes in.
const activeShare, idleShare = 1. / 5, 1. / 20

// A level is a way in which deliveries are alike, and so could be slow together.
type level uint8

const (
	byTopic    level = iota // a runaway handler
	byNode                  // a slow or silent host
	byReceiver              // a slow actor
	bySender                // one that writes to a million others
	levels
)

// weights says how many times what each level's holder has under way counts against the free
// memory. With nobody else there, a topic may so have a half of it, a quarter if that is all for
// one node, a twelfth if it is from one sender, and a thirty-sixth if it is for one actor.
var weights = [levels]int{byTopic: 1, byNode: 2, byReceiver: 32, bySender: 8}

// holder is the deliveries of one topic that are alike on some level.
type holder struct {
	who   uint64 // a node, or the hash of an actor. Two that collide only share their credit.
	topic journal.Topic
	level level
	// Mail from a backlog has credit of its own, so that it and new mail never wait for each other.
	backlogged bool
}

// path is a delivery's holder on each level.
type path [levels]holder

func pathOf(r journal.Route, to ident.Node, backlogged bool) (p path) {
	for l := range levels {
		p[l] = holder{level: l, topic: r.Topic, backlogged: backlogged}
	}
	p[byNode].who, p[byReceiver].who, p[bySender].who = uint64(to), r.To.Hash(), r.From.Hash()
	return p
}

// credit is the relay's flow control. It decides, from memory alone, whether a delivery may start.
//
// It is [admission.Budget]'s dynamic threshold, nested. A topic may grow while it has less than
// is free. What is left of that is the room of its mail for one node, and what is left of that is
// the room of a receiver, and of a sender. So however many holders are slow, each stops while
// there is still some room beside it, and none needs a fixed limit.
type credit struct {
	memory   *admission.Budget // the host's, which is charged too
	used     int
	idle     int // of that
	failed   int // of that: the routes
	held     map[holder]int
	backlogs map[journal.Topic]int // of idle: each topic's, over all shards
}

func newCredit(memory *admission.Budget) credit {
	return credit{memory: memory, held: map[holder]int{}, backlogs: map[journal.Topic]int{}}
}

// room is how many bytes a delivery may have. If that is not positive, full is the first level without room.
func (c *credit) room(p *path) (bytes int, full level) {
	topic := c.share(activeShare) - (c.used - c.idle) - weights[byTopic]*c.held[p[byTopic]]
	if topic <= 0 {
		return 0, byTopic
	}
	node := topic - weights[byNode]*c.held[p[byNode]]
	if node <= 0 {
		return 0, byNode
	}
	bytes = node
	for _, l := range [...]level{byReceiver, bySender} {
		left := node - weights[l]*c.held[p[l]]
		if left <= 0 {
			return 0, l
		}
		bytes = min(bytes, 1+left/weights[l])
	}
	return bytes, levels
}

// hold charges for a delivery, or with a negative number gives that back.
func (c *credit) hold(p *path, bytes int) {
	c.charge(bytes)
	for _, h := range p {
		if held := c.held[h] + bytes; held == 0 {
			delete(c.held, h)
		} else {
			c.held[h] = held
		}
	}
}

// charge counts memory that no holder answers for.
func (c *credit) charge(bytes int) {
	if c.used += bytes; bytes > 0 {
		c.memory.Force(bytes)
	} else {
		c.memory.Release(-bytes)
	}
}

// mayAddBacklog reports whether one more may wait in memory. That takes nobody's room:
// if it did, two backlogs could make each other full in turn, and pass a route to and fro for ever.
// A topic stops while a quarter of what it has is still free, so that its slow receivers leave room for other mail's.
func (c *credit) mayAddBacklog(t journal.Topic) bool {
	return c.idle+c.backlogs[t]/4 < c.share(idleShare)
}

// holdBacklog charges for one, or with a negative number gives that back.
func (c *credit) holdBacklog(t journal.Topic, bytes int) {
	c.charge(bytes)
	c.idle += bytes
	if c.backlogs[t] += bytes; c.backlogs[t] == 0 {
		delete(c.backlogs, t)
	}
}

// mayIdle is the same for a route that has failed. Those can be any number and wait for any time,
// so they leave half to the backlogs, without which sound mail is not woken when it has credit.
func (c *credit) mayIdle() bool {
	return c.idle < c.share(idleShare) && c.failed < c.share(idleShare/2)
}

func (c *credit) share(part float64) int { return int(part * float64(c.memory.Limit())) }
