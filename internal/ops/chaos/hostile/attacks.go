package hostile

import (
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/rogue"
)

// attack is a kind of plot. It returns the actor that it was aimed at.
type attack struct {
	name  string
	share int
	play  func(*plot) ident.Actor
}

var smallAttacks = []attack{
	{"forged bytes", 6, forgedBytes},
	{"bad request", 3, badRequest},
	{"deep body", 1, deepBody},
	{"deep state", 1, deepState},
	{"garbled state", 1, garbledState},
	{"refusal", 2, refusal},
	{"failure", 3, failure},
	{"passing failure", 3, passingFailure},
	{"bug", 1, bug},
	{"slow handler", 2, func(p *plot) ident.Actor { return p.inflict(p.slow(), checker.Applied, anyRoute...) }},
	{"bad effect", 2, badEffect},
	{"fan-out", 1, func(p *plot) ident.Actor { return p.fanOut(2 + p.rand.IntN(30)) }},
	{"return visit", 3, returnVisit},
}

var largeAttacks = []attack{
	{"large body", 3, largeBody},
	{"large batch", 2, largeBatch},
	{"large mail", 2, largeMail},
	{"large reply", 3, largeReply},
	{"large state", 3, largeState},
	{"many rows", 2, manyRows},
	fullTurnAttack,
	{"long refusal", 6, longRefusal},
	{"long panic", 1, longPanic},
	{"wide fan-out", 2, func(p *plot) ident.Actor { return p.fanOut(pick(p.rand, 300, 1100, app.MaxTurnRows)) }},
}

var fullTurnAttack = attack{"full turn", 4, fullTurn}

func (p *plot) drawAttack() attack {
	if p.large && p.config.FullTurns {
		return fullTurnAttack
	}
	attacks, total := smallAttacks, 0
	if p.large {
		attacks = largeAttacks
	}
	for _, a := range attacks {
		total += a.share
	}
	for i, draw := 0, p.rand.IntN(total); ; i++ {
		if draw -= attacks[i].share; draw < 0 {
			return attacks[i]
		}
	}
}

const (
	quotes = len(`""`)
	// nearTurnLimit leaves room for what a turn writes besides the part that is tested.
	nearTurnLimit = limits.Output - 64<<10
)

// forged returns a harmless deed with forgeries in its body, its reply, the state and the collection.
func (p *plot) forged() rogue.Deed {
	d := p.deed()
	d.Text, d.Reply = forgeText(p.rand, 512), 1
	d.Bytes = forgeBytes(p.rand)
	d.Grow = len(d.Bytes) * pick(p.rand, 1, 1, 4)
	d.Items, d.ItemKey = p.rand.IntN(3), forgeText(p.rand, ident.MaxKeyBytes-len("00000"))
	return d
}

// slow returns a harmless deed that takes so long that its node may die meanwhile, which is no fault of its own.
func (p *plot) slow() rogue.Deed {
	d := p.forged()
	d.TakeMs = 1 + p.rand.Int64N(600)
	return d
}

// soon is a date at which a failure may end: before its message is parked, or after.
func (p *plot) soon() int64 {
	return time.Now().Add(pick(p.rand, 0, p.config.ParkAfter) + upTo(p.rand, 4*time.Second)).UnixMilli()
}

func forgedBytes(p *plot) ident.Actor { return p.inflict(p.forged(), checker.Applied, anyRoute...) }

// returnVisit comes back to an actor that may have moved since, or been written by another release.
func returnVisit(p *plot) ident.Actor {
	a, ok := p.script.earlier(p.rand)
	if !ok {
		return forgedBytes(p)
	}
	carrier, d := p.deed(), p.deed()
	p.typ, carrier.Then = a.Type, []rogue.Step{{Via: rogue.ByMail, To: a.Key, Deed: d}}
	p.trial(a, d, checker.Trial{Fate: checker.Applied})
	p.deliver(p.send(p.newActor(), carrier, checker.Applied))
	return a
}

// reject prepares a message that must be turned away.
func (p *plot) reject(a ident.Actor, d rogue.Deed, status int) send {
	s := p.send(a, d, checker.Rejected)
	s.trial.Status = status
	return s
}

func badRequest(p *plot) ident.Actor {
	a, flaw := p.newActor(), p.rand.IntN(9)
	switch flaw {
	case 0:
		a.Key = pad(a.Key, ident.MaxKeyBytes+1)
	case 1:
		a.Key = "\xff" + p.newName()
	}
	s := p.reject(a, p.deed(), http.StatusBadRequest)
	if flaw > 0 {
		s.ID = p.newName() // which fits a header, since a batch could not carry the flaw
	}
	switch flaw {
	case 2:
		if s.ID = p.unique(api.MaxIDBytes); api.ValidID(s.ID) { // or else it has a flaw already
			s.ID = pad(s.ID, api.MaxIDBytes+1)
		}
	case 3:
		s.ID += "\xff"
	case 4:
		s.Body = pick(p.rand, nil, s.Body[:len(s.Body)-1], forgeBytes(p.rand), []byte(`{"name":"\ud800"}`))
	case 5:
		s.Body = []byte(pick(p.rand, "null", "[]", `{"name":7}`, `{"grow":1e99}`))
	case 6:
		s.Message, s.trial.Status = pick(p.rand, rogue.Mail, rogue.Sequel), http.StatusForbidden
	case 7:
		s.Message, s.trial.Status = "nothing", http.StatusNotFound
	case 8:
		s.ID = ""
	}
	p.deliver(s)
	return a
}

func deepBody(p *plot) ident.Actor {
	d, a := p.deed(), p.newActor()
	depth := api.MaxBodyDepth + pick(p.rand, 0, 0, 1, 5000)
	d.Extra = json.RawMessage(strings.Repeat("[", depth-1) + strings.Repeat("]", depth-1)) // within the deed's own braces
	if depth > api.MaxBodyDepth {
		p.deliver(p.reject(a, d, http.StatusBadRequest))
	} else {
		p.deliver(p.send(a, d, checker.Applied))
	}
	return a
}

// deepState goes to the limit, past it, and to where encoding/json still writes and no longer reads.
func deepState(p *plot) ident.Actor {
	const deepest = api.MaxBodyDepth - 2 // for a tree within the state's own objects
	d := p.deed()
	if p.typ, d.Depth = rogue.Plain, pick(p.rand, deepest, deepest, deepest+1, 10_001); d.Depth > deepest {
		return p.inflict(d, checker.Fails, handlers...)
	}
	return p.inflict(d, checker.Applied, handlers...)
}

// garbledState leaves a string that JSON would save as another.
func garbledState(p *plot) ident.Actor {
	d := p.deed()
	p.typ, d.Bytes, d.Garble = rogue.Plain, forgeRowKey(p.rand), true
	return p.inflict(d, checker.Fails, handlers...)
}

func refusal(p *plot) ident.Actor {
	d := p.forged()
	d.Refusal = 1 + p.rand.IntN(pick(p.rand, 100, 5000, 70_000))
	return p.inflict(d, checker.Refused, anyRoute...)
}

func (p *plot) failing() rogue.Deed {
	d := p.deed()
	d.Bytes, d.Grow, d.Items = []byte(forgeText(p.rand, 64)+"\xff"), 100, 1
	d.Fail = pick(p.rand, rogue.Panic, rogue.PanicAgain, rogue.NilError, rogue.Goexit, rogue.Hang)
	p.kind += " by " + string(d.Fail)
	return d
}

func failure(p *plot) ident.Actor {
	d := p.failing()
	if d.Fail == rogue.Hang { // which takes two minutes to be parked
		return p.inflict(d, checker.Fails, fromClient)
	}
	return p.inflict(d, checker.Fails, handlers...)
}

func passingFailure(p *plot) ident.Actor {
	d := p.failing()
	d.UntilMs = p.soon()
	return p.inflict(d, checker.Recovers, append(anyRoute, atProvider, atProvider)...)
}

// bug fails until its host is upgraded, which must then be enough.
func bug(p *plot) ident.Actor {
	if !p.config.Upgrades {
		return forgedBytes(p)
	}
	d := p.forged()
	d.Fail = rogue.Bug
	return p.inflict(d, checker.Recovers, unattended...)
}

// badEffect takes a handler to one of the limits on what it may do, or one past.
func badEffect(p *plot) ident.Actor {
	d, past := p.deed(), p.rand.IntN(2)
	switch p.rand.IntN(5) {
	case 0:
		d.Items, d.ItemKey = 1, pad(forgeText(p.rand, 200), ident.MaxKeyBytes-len("00000")+past)
	case 1:
		d.Items, d.ItemBytes = 1, actor.MaxValueBytes-quotes+past
	case 2:
		d.Items, d.Scan = 3, actor.MaxScan+past
	default: // every plot's keys and timers go up to the limit
		past = 1
		d.Then = []rogue.Step{{Via: pick(p.rand, rogue.ByMail, rogue.ByTimer), To: pad("", pick(p.rand, 0, ident.MaxKeyBytes+1)), Deed: p.deed()}}
	}
	return p.inflict(d, []checker.Fate{checker.Applied, checker.Refused}[past], handlers...)
}

// fanOut has one turn send that many messages to one actor.
func (p *plot) fanOut(copies int) ident.Actor {
	carrier, d, target := p.deed(), p.deed(), p.newActor()
	carrier.Then = []rogue.Step{{Via: rogue.ByMail, To: target.Key, Deed: d, Copies: copies}}
	if copies >= app.MaxTurnRows {
		p.script.watch(target)
		p.deliver(p.send(p.newActor(), carrier, checker.Fails))
	} else {
		p.trial(target, d, checker.Trial{Fate: checker.Applied, Copies: copies})
		p.deliver(p.send(p.newActor(), carrier, checker.Applied))
	}
	return target
}

func largeBody(p *plot) ident.Actor {
	d, a, past := p.deed(), p.newActor(), p.rand.IntN(2)
	d.Text = forgeText(p.rand, 512) + "x"
	d.Text += strings.Repeat(pick(p.rand, "x", "<"), api.MaxBodyBytes+past-len(encode(d))) // a careless encoder makes six bytes of each <
	if past > 0 {
		p.deliver(p.reject(a, d, http.StatusRequestEntityTooLarge))
	} else {
		p.deliver(p.send(a, d, checker.Applied))
	}
	return a
}

func largeBatch(p *plot) ident.Actor {
	a, past := p.newActor(), p.rand.IntN(2)
	batch, count := delivery{large: true}, api.MaxBatchSends+past
	if p.rand.IntN(2) == 0 {
		batch.batchBytes, count = api.MaxBatchBytes+past, 3
	}
	for range count {
		if past > 0 {
			batch.sends = append(batch.sends, p.reject(a, p.deed(), http.StatusRequestEntityTooLarge))
		} else {
			batch.sends = append(batch.sends, p.send(a, p.deed(), checker.Applied))
		}
	}
	p.client.deliver(p.ctx, p.rand, batch)
	return a
}

func largeMail(p *plot) ident.Actor {
	carrier, sender, past := p.deed(), p.newActor(), p.rand.IntN(2)
	target := p.newActor()
	step := rogue.Step{Via: pick(p.rand, rogue.ByMail, rogue.ByTimer), To: target.Key, Deed: p.deed()}
	if step.Via == rogue.ByTimer {
		target = sender
	}
	step.Deed.Text = "x"
	step.Pad = api.MaxBodyBytes + past - len(encode(step.Deed))
	carrier.Then = []rogue.Step{step}
	if past > 0 {
		p.script.watch(target)
		p.deliver(p.send(sender, carrier, checker.Refused))
	} else {
		p.trial(target, step.Message(), checker.Trial{Fate: checker.Applied})
		p.deliver(p.send(sender, carrier, checker.Applied))
	}
	return target
}

func largeReply(p *plot) ident.Actor {
	d := p.deed()
	switch d.Reply = api.MaxBodyBytes - quotes + 1; p.rand.IntN(5) {
	case 0:
		return p.inflict(d, checker.Fails, byAsk)
	case 1:
		d.UntilMs = p.soon()
		return p.inflict(d, checker.Recovers, atProvider)
	case 2:
		return p.inflict(d, checker.Applied, fromClient) // only a turn's limit applies to this one
	}
	d.Reply--
	return p.inflict(d, checker.Applied, fromClient, byAsk, atProvider)
}

func largeState(p *plot) ident.Actor {
	d := p.deed()
	d.Bytes, d.Grow = forgeBytes(p.rand), pick(p.rand, 300<<10, 1<<20)
	return p.inflict(d, checker.Applied, handlers...)
}

func manyRows(p *plot) ident.Actor {
	d := p.deed()
	if p.rand.IntN(2) == 0 {
		d.Items, d.ItemKey = api.MaxListed+1, forgeText(p.rand, 32)
	} else {
		d.Items, d.ItemBytes = limits.ItemsFull/actor.MaxValueBytes+1, actor.MaxValueBytes-quotes
	}
	return p.inflict(d, checker.Applied, handlers...)
}

// fullTurn has a turn write nearly as much as it may, or more, in its state, its reply or its collection.
func fullTurn(p *plot) ident.Actor {
	size, fate, routes := limits.Output+1, checker.Fails, []route{fromClient}
	if p.config.Huge {
		routes = handlers
		if p.rand.IntN(3) > 0 {
			size, fate = nearTurnLimit, checker.Applied
		}
	}
	d := p.deed()
	switch p.rand.IntN(4) {
	case 0:
		p.typ, d.Bytes, d.Grow = rogue.Packed, forgeBytes(p.rand), size // JSON would add a third
	case 1:
		d.Reply, routes = size, []route{fromClient}
	case 2:
		d.Items, d.ItemBytes = size/actor.MaxValueBytes, actor.MaxValueBytes-quotes
	case 3:
		if d.Items = app.MaxTurnRows; fate == checker.Applied {
			d.Items = 25_000 // as many as the documents say that a turn has room for
		}
	}
	return p.inflict(d, fate, routes...)
}

// longText is past what fits a message, a turn, or a frame between nodes.
func (p *plot) longText() int {
	return 1 + pick(p.rand, api.MaxBodyBytes, 2*limits.Output, limits.Frame)
}

func longRefusal(p *plot) ident.Actor {
	d := p.deed()
	d.Bytes, d.Refusal = forgeBytes(p.rand), p.longText()
	return p.inflict(d, checker.Refused, anyRoute...)
}

func longPanic(p *plot) ident.Actor {
	d := p.deed()
	d.Fail, d.Refusal = rogue.Panic, api.MaxBodyBytes+1
	return p.inflict(d, checker.Fails, handlers...)
}
