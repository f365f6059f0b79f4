package worker

import (
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

const (
	// lookEvery is how often a busy worker's step is read. Time is counted in looks, so a pause of the node is none.
	lookEvery = 25 * time.Millisecond
	// stallAfter on one step, the frame's other requests go to another worker.
	stallAfter = 100 * time.Millisecond

	// An actor is kept apart for guiltyFor once its step has had a worker killed, and for suspectFor if that may be
	// chance. After a step that was only slow, it is slowFactor times as long as that took.
	guiltyFor, suspectFor = 10 * time.Minute, 10 * time.Second
	slowFactor            = 10

	// maxLosses is how many workers may end between steps while they have a request, before it fails.
	maxLosses = 3
)

// duty is what a member is doing.
type duty uint8

const (
	idle      duty = iota
	sharing        // it has a frame of any requests
	venturing      // or of those whose handlers are in [bursts]
	solo           // it has only steps of an actor that is kept apart
	stalled        // it was sharing, and has been relieved of all but the step that holds it up
	ending         // it has been killed
)

// member is one of a pool's workers. [Pool.mu] guards it.
type member struct {
	*child
	number int // from 1, in the order of enlisting
	frames chan [][]byte
	alarm  *time.Timer

	duty    duty
	used    time.Time
	bloated bool
	// load is its frame, and alone says that this has a suspect's steps and no others.
	load  []share
	alone bool
	// step is where the last look found it, and stuck for how long it has been there.
	step  int
	stuck time.Duration
	// reading is the step whose query is being answered, or 0. Its request must stay where it is.
	reading int
	// verdict is why the pool has killed it, if that is its step's fault.
	verdict *app.Raised
}

// share is a request's part of a frame.
type share struct {
	*request // nil once it has been taken back
	steps    int
}

// sound reports whether it can be counted on for shared frames.
func (m *member) sound() bool { return !m.bloated && (m.duty == idle || m.shares()) }

func (m *member) shares() bool { return m.duty == sharing || m.duty == venturing }

// giveShared gives it a frame of the first requests, and returns the rest.
func (m *member) giveShared(d duty, requests []*request) []*request {
	n, size := 0, 0
	for ; n < len(requests) && size < frameBytes; n++ {
		size += len(requests[n].Lines)
	}
	m.give(d, slices.Clone(requests[:n]))
	return slices.Delete(requests, 0, n)
}

func (m *member) give(d duty, requests []*request) {
	m.duty, m.alone, m.step, m.stuck, m.used = d, d == solo, 0, 0, time.Now()
	lines := make([][]byte, len(requests))
	for i, r := range requests {
		if r.Redate != nil {
			if fresh := r.Redate(len(r.Actors)); fresh != nil {
				r.Lines = fresh
			}
		}
		m.load, lines[i] = append(m.load, share{r, len(r.Actors)}), r.Lines
	}
	m.alarm.Reset(lookEvery)
	m.frames <- lines // which has room for one
}

func (m *member) kill(verdict *app.Raised) {
	if m.duty != ending {
		m.duty, m.verdict = ending, verdict
		m.Kill()
	}
}

// find returns the share that has a step, and the step's place in that. The share is nil if there is none, or it was
// taken back.
func (m *member) find(step int) (*share, int) {
	for i := range m.load {
		if s := &m.load[i]; step > s.steps {
			step -= s.steps
		} else if step > 0 && s.request != nil {
			return s, step - 1
		} else {
			break
		}
	}
	return nil, 0
}

// takeBack returns the requests that it still has, but for one.
func (m *member) takeBack(but *share) (requests []*request) {
	for i := range m.load {
		if s := &m.load[i]; s != but && s.request != nil {
			requests, s.request = append(requests, s.request), nil
		}
	}
	return requests
}

func (p *Pool) enlist(c *child) {
	p.enlisted++
	m := &member{child: c, number: p.enlisted, frames: make(chan [][]byte, 1), used: time.Now()}
	m.alarm = time.AfterFunc(time.Hour, func() { p.look(m) })
	m.alarm.Stop()
	p.members = append(p.members, m)
	if p.stopped.Err() != nil {
		m.kill(nil)
	}
	ended := make(chan struct{})
	p.running.Go(func() {
		m.Wait()
		close(ended)
	})
	p.running.Go(func() {
		for alive := true; alive; {
			select {
			case lines := <-m.frames:
				alive = p.trip(m, lines)
			case <-ended:
				alive = false
			}
		}
		p.bury(m)
	})
}

// trip sends a frame, and deals out its answers. It reports false if the worker must end.
func (p *Pool) trip(m *member, lines [][]byte) bool {
	answers, err := m.conn.takeSteps(lines, func(step int, query []byte) []byte { return p.read(m, step, query) })
	if err == nil {
		return p.deal(m, answers)
	} else if err == errGarbled || err == errOutOfStep {
		p.mu.Lock()
		defer p.mu.Unlock()
		m.kill(fault("its worker was ended: %v", err))
		return false
	}
	giveUp := time.AfterFunc(stallAfter, m.Kill) // It is given a moment to end by itself, for the sake of its status.
	defer giveUp.Stop()
	m.Wait()
	return false
}

// read answers a query. An empty answer has the step give up: it was run ahead, or is now another worker's.
func (p *Pool) read(m *member, step int, query []byte) []byte {
	p.mu.Lock()
	s, place := m.find(step)
	if s == nil || place > 0 || s.Read == nil {
		p.mu.Unlock()
		return nil
	}
	read := s.Read
	m.reading = step
	p.mu.Unlock()

	answer := read(query)
	p.mu.Lock()
	defer p.mu.Unlock()
	m.reading = 0
	return answer
}

// deal gives each request its answers. Those that the worker has not come to go first in the next frame.
func (p *Pool) deal(m *member, all [][]byte) (alive bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m.alarm.Stop()
	for i := range m.load {
		s := &m.load[i]
		answers := slices.Clip(all[:min(s.steps, len(all))])
		all = all[len(answers):]
		if s.request != nil && len(answers) > 0 {
			if m.stuck >= stallAfter {
				p.setApart(s.Actors[0], slowFactor*m.stuck)
			}
			s.finish(answers, nil)
			s.request = nil
		}
	}
	p.requeue(m.takeBack(nil))
	m.load = m.load[:0]
	if m.duty != ending {
		m.duty = idle
	}
	p.dispatch()
	return m.duty != ending
}

// requeue puts requests before all that wait.
func (p *Pool) requeue(requests []*request) {
	var shared []*request
	for _, r := range requests {
		if p.isApart(r.Actors[0]) {
			r.keepOwn()
			r.since, p.solo = time.Now(), slices.Insert(p.solo, 0, r)
		} else {
			shared = append(shared, r)
		}
	}
	p.shared = slices.Insert(p.shared, 0, shared...)
}

// look is for a worker that has had its frame for a while.
func (p *Pool) look(m *member) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.duty == idle || m.duty == ending {
		return
	}
	step := m.reading
	if step == 0 {
		step = m.Step()
	}
	if step != m.step {
		m.step, m.stuck = step, 0
	} else {
		m.stuck += lookEvery
	}
	switch {
	case m.stuck >= p.cfg.Limit:
		verdict := fault("it ran for more than %v, and its worker was ended; a turn must not wait", p.cfg.Limit)
		verdict.Overran = true
		m.kill(verdict)
	case m.stuck >= stallAfter && m.shares():
		p.relieve(m)
	case m.stuck >= stallAfter && m.duty == solo && step > 1: // which was only run ahead, and holds up the first
		m.kill(nil)
	}
	m.alarm.Reset(lookEvery)
	p.dispatch()
}

// relieve takes from a stalled worker all but the step that holds it up.
func (p *Pool) relieve(m *member) {
	culprit := p.suspect(m, m.step, slowFactor*stallAfter)
	p.requeue(m.takeBack(culprit))
	if p.doing(stalled) < p.slowPlaces() {
		m.duty = stalled
	} else { // The step starts again among the others of its kind, or each hang would take one more process.
		m.kill(nil)
	}
}

// suspect keeps a step's actor apart, and returns its share if that waits for this very step. One that was only run
// ahead is dropped from its request, with those behind it. It comes again in its own turn, if it is owed one.
func (p *Pool) suspect(m *member, step int, apartFor time.Duration) *share {
	s, place := m.find(step)
	if s == nil {
		return nil
	}
	if !p.isApart(s.Actors[place]) {
		lines, _ := cutLines(s.Lines, place+1)
		p.bursts.noteFailure(lines[place], time.Now())
	}
	p.setApart(s.Actors[place], apartFor)
	if place > 0 {
		s.keep(place)
		return nil
	}
	return s
}

func (p *Pool) judgeMemory(m *member, size int64) {
	switch {
	case m.duty == ending:
	case size > 2*p.cfg.Memory:
		p.cfg.Log.Warn("a worker is killed at twice --worker-memory", "MiB", size>>20)
		m.kill(fault("its worker was ended with %d MiB, over twice --worker-memory", size>>20))
	case size > p.cfg.Memory && !m.bloated:
		p.cfg.Log.Warn("a worker is over --worker-memory, and is replaced", "MiB", size>>20)
		m.bloated = true
	}
}

// bury follows a worker's end. The step that it was in fails if it has overrun, or had the worker to itself.
// Otherwise the end may be anybody's doing, and the step is repeated alone.
func (p *Pool) bury(m *member) {
	status, step := m.end()
	p.mu.Lock()
	defer p.mu.Unlock()
	m.alarm.Stop()
	byItself, verdict := m.duty != ending, m.verdict
	if byItself {
		p.cfg.Log.Warn("a worker has ended, and is replaced", "status", status)
		verdict = fault("it ended its worker (%s)", status)
	}
	m.duty = ending
	p.members = slices.DeleteFunc(p.members, func(other *member) bool { return other == m })

	overran := verdict != nil && verdict.Overran && step == m.step
	if s := p.suspect(m, step, suspectFor); s != nil && verdict != nil && (overran || m.alone) {
		p.setApart(s.Actors[0], guiltyFor)
		s.finish(nil, verdict)
		s.request = nil
	} else if s != nil {
		s.repeated = true
	}
	p.requeue(slices.DeleteFunc(m.takeBack(nil), func(r *request) bool {
		if step == 0 && m.number > r.after { // all the earlier ones may have been killed at one stroke
			r.losses++
		}
		if r.losses == maxLosses {
			r.finish(
				nil,
				fmt.Errorf("%w: %d have ended before they came to it (%s)", app.ErrNoWorker, maxLosses, status),
			)
		}
		return r.losses == maxLosses
	}))
	p.dispatch()
}

// fault is a failure in the pool's own words, which are fit for the log.
func fault(format string, args ...any) *app.Raised {
	text := fmt.Sprintf(format, args...)
	return &app.Raised{Text: text, ForLog: text}
}
