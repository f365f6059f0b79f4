package hostile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/rogue"
)

// route is the way by which a deed reaches the code that commits it.
type route string

const (
	fromClient route = "from a client"
	byMail     route = "by mail"
	byTimer    route = "by a timer"
	byAsk      route = "as a question"
	atProvider route = "at the provider"
	inSequel   route = "in a sequel"
)

var (
	unattended = []route{byMail, byTimer, byAsk, inSequel} // a failure has no client to be told
	handlers   = append([]route{fromClient}, unattended...)
	anyRoute   = append([]route{atProvider}, handlers...)
)

// plot is one hostile message, with those that carry it and stand beside it. It has
// a random source of its own, so what it sends does not depend on how plots interleave.
type plot struct {
	ctx    context.Context
	config *Config
	client *client
	script *script
	rand   *rand.Rand

	name  string
	names int    // how many it has made from its own
	kind  string // of its hostile message
	typ   string // of its actors
	large bool
}

func (l *Load) newPlot(name string, seeds *rand.Rand) *plot {
	r := env.Seeded(seeds.Uint64(), 0)
	return &plot{
		ctx: l.working, config: &l.config, client: l.client, script: l.script, rand: r,
		name: name, typ: pick(r, rogue.Plain, rogue.Packed),
	}
}

func (p *plot) play() {
	a := p.drawAttack()
	p.kind = a.name
	target := a.play(p)
	sleep(p.ctx, upTo(p.rand, 300*time.Millisecond)) // for mail and timers to do their harm
	p.visitNeighbour(target)
}

// poison is play for a fatal deed. The neighbours come all the while, so that some run beside it.
func (p *plot) poison() *checker.Trial {
	d := rogue.Deed{Name: p.name, Fail: pick(p.rand, rogue.Overflow, rogue.Exit)}
	p.kind = string(d.Fail)
	via := pick(p.rand, anyRoute...)
	first, fatal, target := p.stage(d, checker.Fails, via)
	p.script.edit(fatal.Name, func(t *checker.Trial) { t.Fatal = true })

	var visitor sync.WaitGroup
	contained := make(chan struct{})
	beside := *p
	beside.name, beside.rand = p.name+"+", env.Seeded(p.rand.Uint64(), 0)
	visitor.Go(func() {
		for more := true; more; {
			beside.kind = "beside " + p.kind
			beside.inflict(beside.slow(), checker.Applied, anyRoute...)
			beside.kind = p.kind
			beside.visitNeighbour(target)
			select {
			case <-contained:
				more = false
			case <-time.After(upTo(beside.rand, 400*time.Millisecond)):
				more = p.ctx.Err() == nil
			}
		}
	})
	defer visitor.Wait()
	defer close(contained)

	// A client may try again, as a 500 invites it to, and that must kill no more nodes.
	for range 1 + len(p.client.nodes) {
		p.deliver(first)
	}
	for parked := via == fromClient; !parked && sleep(p.ctx, 100*time.Millisecond); {
		p.script.edit(fatal.Name, func(t *checker.Trial) { parked = len(t.Sightings) > 0 })
	}
	return fatal
}

// visitNeighbour sends an innocent message to the actor, or to another in its shard.
func (p *plot) visitNeighbour(a ident.Actor) {
	if !ident.ValidKey(a.Key) || p.rand.IntN(2) == 0 {
		a = p.neighbourOf(a)
	}
	d := p.deed()
	s := p.send(a, d, checker.Applied)
	p.script.edit(d.Name, func(t *checker.Trial) { t.Neighbour, t.Kind = true, "beside "+p.kind })
	p.client.deliver(p.ctx, p.rand, delivery{sends: []send{s}})
}

// neighbourOf finds a new actor in the same slice, which no split can part from it.
func (p *plot) neighbourOf(a ident.Actor) ident.Actor {
	prefix := fmt.Appendf(nil, "%d-%s-", p.config.Seed, p.newName())
	for i, slice := int64(0), a.Slice(); ; i++ {
		if key := strconv.AppendInt(prefix, i, 36); (ident.Actor{Type: p.typ, Key: string(key)}).Slice() == slice {
			return ident.Actor{Type: p.typ, Key: string(key)}
		}
	}
}

func (p *plot) newName() string {
	p.names++
	return fmt.Sprint(p.name, ".", p.names)
}

// unique returns text that no other has, mostly forged, and often of the greatest length allowed.
func (p *plot) unique(limit int) string {
	own := fmt.Sprint("~", p.config.Seed, "-", p.newName())
	if p.rand.IntN(4) == 0 {
		return own
	}
	text := forgeText(p.rand, limit-len(own))
	if p.rand.IntN(2) == 0 {
		text = pad(text, limit-len(own))
	}
	return text + own
}

// asID replaces the bytes that an id cannot have. Keys and timers' names still carry those.
func asID(text string) string {
	id := []byte(text)
	for i, c := range id {
		if c < ' ' || c == 0x7f || c == ' ' && i == 0 {
			id[i] = '_'
		}
	}
	return string(id)
}

func pad(text string, size int) string { return text + strings.Repeat("x", size-len(text)) }

func (p *plot) newActor() ident.Actor {
	return ident.Actor{Type: p.typ, Key: p.unique(ident.MaxKeyBytes)}
}

// deed returns one that does no harm.
func (p *plot) deed() rogue.Deed { return rogue.Deed{Name: p.newName()} }

// trial enters a deed in the script, with what it would leave behind if it were applied.
func (p *plot) trial(a ident.Actor, d rogue.Deed, t checker.Trial) *checker.Trial {
	var items itemSum
	for i := range d.Items {
		items.add(d.Item(i))
	}
	t.Actor, t.Name, t.Kind, t.Body = a.String(), d.Name, p.kind, digestDeed(d)
	t.Leaves = checker.Remains{Blob: digest(d.Blob()), Depth: d.Depth, Items: items.digest}
	p.script.add(a, &t)
	return &t
}

// send prepares a client's message.
func (p *plot) send(a ident.Actor, d rogue.Deed, fate checker.Fate) send {
	s := api.Send{Type: a.Type, Key: a.Key, Message: rogue.Question, ID: asID(p.unique(api.MaxIDBytes)), Body: encode(d)}
	t := p.trial(a, d, checker.Trial{Fate: fate, ID: s.ID, Reply: digest([]byte(d.Answer()))})
	return send{Send: s, trial: t, hangs: d.Fail == rogue.Hang}
}

func (p *plot) deliver(sends ...send) {
	p.client.deliver(p.ctx, p.rand, delivery{sends: sends, large: p.large})
}

// inflict has a deed committed by one of the routes, and returns the actor that suffers it.
func (p *plot) inflict(d rogue.Deed, fate checker.Fate, routes ...route) ident.Actor {
	first, _, target := p.stage(d, fate, pick(p.rand, routes...))
	p.deliver(first)
	if !p.large {
		p.script.offer(target)
		if p.rand.IntN(3) == 0 {
			p.deliver(first) // a repeat must get the same answer, and do nothing
		}
	}
	return target
}

// stage enters the trials by which a deed travels a route. It returns the client's
// message that sets them off, and the deed's own trial and actor.
func (p *plot) stage(d rogue.Deed, fate checker.Fate, via route) (first send, own *checker.Trial, target ident.Actor) {
	p.kind += ", " + string(via)
	sender := p.newActor()
	if via == fromClient {
		first = p.send(sender, d, fate)
		return first, first.trial, sender
	}

	carrier, other := p.deed(), p.deed()
	step, target := rogue.Step{Deed: d}, sender
	switch via {
	case byMail, byAsk:
		target = p.newActor()
		step.Via, step.To = rogue.ByMail, target.Key
		own = p.trial(target, d, checker.Trial{Fate: fate})
		if via == byAsk {
			step.Via, step.Sequel = rogue.ByAsk, &other
			p.trial(sender, other, checker.Trial{Fate: checker.Applied, Result: results[fate]})
		}
		follower := p.deed()
		p.trial(target, follower, checker.Trial{Fate: checker.Applied, Behind: d.Name})
		carrier.Then = []rogue.Step{{Via: rogue.ByMail, To: target.Key, Deed: follower}}
	case byTimer:
		step.Via, step.To = rogue.ByTimer, p.unique(ident.MaxKeyBytes)
		own = p.trial(target, d, checker.Trial{Fate: fate})
	case inSequel:
		step = rogue.Step{Via: rogue.ByCall, Deed: other, Sequel: &d}
		own = p.trial(target, d, checker.Trial{Fate: fate})
	case atProvider:
		// A provider has no turn, so the sequel stands for it.
		other.Name = d.Name
		step.Via, step.Sequel = rogue.ByCall, &other
		if fate == checker.Fails {
			own = p.trial(target, other, checker.Trial{Fate: fate, Call: true, Result: checker.Ending{Outcome: "unanswered"}})
		} else {
			own = p.trial(target, other, checker.Trial{Fate: checker.Applied, Result: results[fate]})
		}
	}
	carrier.Then = slices.Insert(carrier.Then, 0, step)
	return p.send(sender, carrier, checker.Applied), own, target
}

// results is what a sequel is given, by the fate of what it waits for. A skip counts as a refusal.
var results = map[checker.Fate]checker.Ending{
	checker.Applied: {Outcome: "replied"}, checker.Recovers: {Outcome: "replied"},
	checker.Refused: {Outcome: "refused"}, checker.Fails: {Outcome: "refused"},
}
