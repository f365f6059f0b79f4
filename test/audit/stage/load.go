package stage

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// load is the clients of a run.
type load struct {
	clients  sync.WaitGroup
	stopping atomic.Bool // they begin nothing new
	hopeless atomic.Bool // they give up what they have begun
	honest   atomic.Bool // the payment provider has stopped misbehaving
	serials  atomic.Int64

	// These are set before the clients start.
	readable func() string  // draws an actor to read
	stray    func() message // draws a message that nobody will retry
	windDown []func()       // what finish must do once the clients have stopped
	lastLook []func()       // and what, once all is quiet

	mu      sync.Mutex
	settled []message // in the order of their answers
	actors  []string  // all whose journals are to be collected
}

func (l *load) track(actors ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, actor := range actors {
		if !slices.Contains(l.actors, actor) {
			l.actors = append(l.actors, actor)
		}
	}
}

func (l *load) settledSoFar() []message {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.settled)
}

// compose makes a message with a new id, which is awkward as often as not.
func (l *load) compose(actor, name string, body any) message {
	id := fmt.Sprint(pick([]string{"m", "m", "é/", "a b,", `"%00`}), l.serials.Add(1))
	if chance(3) {
		id += strings.Repeat("_", 128-len(id))
	}
	return message{actor: actor, name: name, id: id, body: record.Text(body)}
}

// loop starts clients that each do something, and wait about gap seconds, over and over.
func (l *load) loop(clients int, gap float64, do func()) {
	for range clients {
		l.clients.Go(func() {
			for !l.stopping.Load() {
				do()
				sleep(gap * (0.5 + rand.Float64()))
			}
		})
	}
}

// spray is an open loop: a silent node does not slow it.
func (l *load) spray(gap float64, do func()) {
	l.loop(1, gap, func() { l.clients.Go(do) })
}

// insist retries until the matter is settled, or the answer says not to.
func (s *stage) insist(m message, via func() *node) (e record.Event) {
	for ; !s.hopeless.Load(); sleep(0.05 + rand.Float64()/10) {
		if e = s.send(via(), m, 1000); e.Settled() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.settled = append(s.settled, m)
			break
		} else if e.Status >= 400 && e.Status < http.StatusUnprocessableEntity {
			break
		}
	}
	return e
}

// oldMessage draws one that was settled, more likely a recent one, to be sent without its predecessor.
func (l *load) oldMessage() (m message, ok bool) {
	settled := l.settledSoFar()
	if len(settled) == 0 {
		return m, false
	}
	m = settled[len(settled)-1-rand.N(1+rand.N(len(settled)))]
	m.after = ""
	return m, true
}

// probe times how long each actor keeps a client waiting that avoids the broken nodes.
func (s *stage) probe(actors []string, name string, body any) {
	for _, actor := range actors {
		s.loop(1, 0.7, func() {
			start := record.Now()
			s.insist(s.compose(actor, name, body), s.goodNode)
			s.record.Add(record.Event{Kind: record.Probe, Start: start, Actor: actor})
		})
	}
}

// startReaders reads states and histories, and asks each node how it is.
func (s *stage) startReaders() {
	s.spray(0.012, func() { s.read(s.anyNode(), s.readable(), 1500) })
	s.spray(0.1, func() {
		if e := s.read(s.anyNode(), s.readable(), 1500); e.OK() {
			s.record.Add(s.page(s.anyNode(), e.Actor, max(1, e.Position-2), 1500))
		}
	})
	for _, n := range s.machines {
		s.loop(1, 0.2, func() {
			if slices.Contains(s.nodes(), n) {
				s.record.Add(s.status(n))
			}
		})
	}
}

// pounce has reads and sends waiting at a node in the moment that it wakes or starts.
func (s *stage) pounce(n *node, rounds int) {
	s.clients.Go(func() {
		for range rounds {
			for range 16 {
				s.clients.Go(func() { s.read(n, s.readable(), 3000) })
			}
			s.clients.Go(func() { s.send(n, s.stray(), 3000) })
			sleep(0.05)
		}
	})
}

// within has the clients give up if some work takes too long, and records whether it did.
func (s *stage) within(limit time.Duration, what string, work func()) {
	timer := time.AfterFunc(limit, func() { s.hopeless.Store(true) })
	work()
	s.expect("resume", fmt.Sprintf("%s within %v", what, limit), true, timer.Stop())
}

// finish stops the load, lets mail, timers and debits drain, and collects every journal.
func (s *stage) finish() {
	s.honest.Store(true)
	s.stopping.Store(true)
	s.within(25*time.Second, "the clients have their answers", func() {
		s.clients.Wait()
		for _, step := range s.windDown {
			step()
		}
	})
	sleep(11) // the last timers fall due, and the last calls are retried
	s.within(30*time.Second, "the books are closed", func() {
		s.collectDebts()
		for _, actor := range s.actors {
			s.collectJournal(actor)
		}
		for _, look := range s.lastLook {
			look()
		}
	})
	s.windDown, s.lastLook = nil, nil
	s.honest.Store(false)
	s.stopping.Store(false)
}

func (s *stage) collectJournal(actor string) {
	journal := record.Event{Kind: record.Journal, Start: record.Now(), Actor: actor}
	for failures := 0; ; {
		page := s.page(s.anyNode(), actor, int64(len(journal.Turns))+1, 5000)
		if !page.OK() {
			if failures++; failures > 5 {
				panic(abandon("no history: " + record.Text(page)))
			}
		} else if journal.Turns = append(journal.Turns, page.Turns...); len(page.Turns) == 0 {
			break
		}
	}
	s.record.Add(journal)
	each(s.nodes(), func(n *node) { s.read(n, actor, 5000) })
}
