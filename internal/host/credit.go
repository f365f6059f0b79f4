package host

import (
	"time"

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

func (p *path) kind() journal.Topic { return p[byTopic].topic }

func pathOf(r journal.Route, kind journal.Topic, to ident.Node, backlogged bool) (p path) {
	for l := range levels {
		p[l] = holder{level: l, topic: kind, backlogged: backlogged}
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
//
// Hundreds of slow receivers would still leave a quick one only their own few pieces a round trip. So beyond its
// first delivery, a receiver that has not shown itself quick must leave half of its node's room to those that have.
type credit struct {
	memory   *admission.Budget // the host's, which is charged too
	used     int
	idle     int // of that
	failed   int // of that: the routes
	held     map[holder]holding
	backlogs map[journal.Topic]int // of idle: each topic's, over all shards
}

// holding is what is known of a holder, for as long as it has deliveries or backlogs.
type holding struct {
	bytes    int
	backlogs int32
	quick    bool // a receiver's last delivery took less than quickDelivery
}

// quickDelivery is longer than a commit takes on a busy node, with a round trip between zones.
const quickDelivery = 250 * time.Millisecond

func newCredit(memory *admission.Budget) credit {
	return credit{memory: memory, held: map[holder]holding{}, backlogs: map[journal.Topic]int{}}
}

// room is how many bytes a delivery may have. If that is not positive, full is the first level without room.
func (c *credit) room(p *path) (bytes int, full level) {
	topic := c.share(activeShare) - (c.used - c.idle) - weights[byTopic]*c.held[p[byTopic]].bytes
	if topic <= 0 {
		return 0, byTopic
	}
	forNode := c.held[p[byNode]].bytes
	node := topic - weights[byNode]*forNode
	if node <= 0 {
		return 0, byNode
	}
	bytes = node
	for _, l := range [...]level{byReceiver, bySender} {
		held := c.held[p[l]]
		left := node - weights[l]*held.bytes
		if l == byReceiver && !held.quick {
			left -= (1 + weights[byTopic] + weights[byNode]) * (forNode - held.bytes) // as much again as the others have taken from node
		}
		if left <= 0 && held.bytes > 0 {
			return 0, l
		}
		bytes = min(bytes, 1+max(left, 0)/weights[l])
	}
	return bytes, levels
}

// hold charges for a delivery, or with a negative number gives that back.
func (c *credit) hold(p *path, bytes int) {
	c.charge(bytes)
	for _, h := range p {
		held := c.held[h]
		held.bytes += bytes
		c.put(h, held)
	}
}

// blame counts memory that is charged already against a kind's new mail, so that its ready routes cannot take all.
func (c *credit) blame(kind journal.Topic, bytes int) {
	h := holder{level: byTopic, topic: kind}
	c.put(h, holding{bytes: c.held[h].bytes + bytes})
}

func (c *credit) put(h holder, held holding) {
	if held.bytes == 0 && held.backlogs == 0 {
		delete(c.held, h)
	} else {
		c.held[h] = held
	}
}

// noteTime takes in how long a delivery has taken, before its credit is given back.
func (c *credit) noteTime(p *path, took time.Duration) {
	held := c.held[p[byReceiver]]
	held.quick = took < quickDelivery
	c.put(p[byReceiver], held)
}

// countBacklog has a holder remembered while it has some.
func (c *credit) countBacklog(h holder, sign int) {
	held := c.held[h]
	held.backlogs += int32(sign)
	c.put(h, held)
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
