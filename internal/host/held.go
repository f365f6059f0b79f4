package host

import (
	"cmp"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Mail that fails holds up all that is behind it on its route, for as long as it stays parked.
// To send that again and again would fill the network. So after a failure the relay sends an
// [Inquiry], which has no bodies, and sends mail again only once that finds nothing parked.
//
// An inquiry also names the answers that wait. They were given in time, but may not overtake, so
// the asker puts their time-outs off. It does not call them off: it has no copy of those
// answers, and would wait for ever if a forced recovery took them from their sender.
const (
	// answerAwaited is how far off a time-out is put.
	answerAwaited = time.Hour
	// remindEvery is how often the answers that still wait are named again.
	remindEvery = answerAwaited / 4
	// putOffAtLeast saves a write for each try of a route that the relay forgets, since that names its answers every time.
	putOffAtLeast = 5 * time.Minute
)

// Inquiry asks whether a route's mail is held up by a parked message.
type Inquiry struct {
	Oldest   uint64   // the number of its oldest mail
	Answered []string // exchanges whose answers are among that mail
	Cleared  bool     // the sender has no doubt of the oldest
}

// holdUp is what the relay knows of a route whose mail has failed.
type holdUp struct {
	inquire bool   // its next delivery is an inquiry
	oldest  uint64 // for that
	// The receiver has been told of the answers before the number told, in a pass that began at since.
	told       uint64
	since      time.Time
	moreToTell bool // there may be more

	failedAt time.Time
	pause    *time.Timer // the back-off before the next inquiry
	hurried  bool        // answers have cut that short, and wait for no credit
}

// holdUp is for a route whose mail has failed at a number. If there may be answers that it has never
// named, it does so before any back-off: it may be forgotten during that, and again after each later try.
func (r *relay) holdUp(rt *route, oldest uint64, mayHaveAnswers bool) {
	h := &rt.holdUp
	h.moreToTell = h.moreToTell || h.told == 0 && mayHaveAnswers
	h.inquire, h.oldest, h.failedAt = true, oldest, time.Now()
	r.awaitInquiry(rt)
}

// awaitInquiry backs off, unless there may be answers to tell of.
func (r *relay) awaitInquiry(rt *route) {
	h := &rt.holdUp
	if h.hurried = h.moreToTell; h.hurried {
		r.enqueue(rt)
	} else {
		h.pause = r.retry(rt, nil)
	}
}

// hurry has the receiver told of a new answer at once, since its time-out may be short.
func (r *relay) hurry(rt *route) {
	h := &rt.holdUp
	if h.moreToTell = true; h.pause != nil && h.pause.Stop() {
		h.hurried = true
		r.setIdle(rt, false)
		r.enqueue(rt)
	}
}

// inquire stands in for [mailSender.pull]. It looks for answers in one run of the mail.
func (s *mailSender) inquire(rt *route, p *path, room int) {
	h := &rt.holdUp
	if time.Since(h.since) > remindEvery {
		h.told, h.since = 0, time.Now()
	}
	inquiry, first := &Inquiry{Oldest: h.oldest}, max(h.told, h.oldest)
	h.moreToTell = false // an answer that commits from here on sets it again
	run, more, ok := s.readRun(rt, first, room)
	if !ok {
		return
	}
	next := first
	for _, m := range run {
		if next = m.Number + 1; m.Ending != 0 {
			inquiry.Answered = append(inquiry.Answered, m.Exchange)
		}
	}
	h.moreToTell = h.moreToTell || more
	d := &delivery{Delivery: rt.delivery(p.kind()), route: rt, path: *p, bytes: (1 + len(inquiry.Answered)) * jobOverhead}
	d.Inquiry, d.Done = inquiry, func(receipt Receipt) { s.settleInquiry(d, next, receipt) }
	s.credit.hold(p, d.bytes)
	s.mu.Unlock()
	defer s.mu.Lock()
	rt.topic.outbox.inquire(s.deliver, rt.Route, &d.Delivery, first, next)
}

// settleInquiry ends one that has named the answers before a number.
func (r *relay) settleInquiry(d *delivery, told uint64, receipt Receipt) {
	rt, h := d.route, &d.route.holdUp
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.release(d); rt.topic.outbox.closed {
		return
	} else if receipt.Heard {
		h.told = told
	}
	// Answers must neither hasten the next try at mail that is failing, nor put it off for long.
	early := receipt.Heard && h.hurried && time.Since(h.failedAt) < lastRetry
	switch h.inquire = receipt.Held || receipt.Busy || early; {
	case !receipt.Heard:
		r.retry(rt, receipt.Futile)
	case h.inquire:
		r.awaitInquiry(rt)
	default:
		r.enqueue(rt)
	}
}

// inquiryJobs is [shard.mailJobs] for one.
func inquiryJobs(d *Delivery, done func(Receipt, error)) jobList {
	from := d.From.String()
	var jobs []*job
	for _, exchange := range d.Inquiry.Answered {
		jobs = append(jobs, &job{kind: inquiryJob, from: from, exchange: exchange})
	}
	oldest := &job{kind: inquiryJob, from: from, number: d.Series + d.Inquiry.Oldest}
	if jobs = append(jobs, oldest); !d.Inquiry.Cleared {
		oldest.doubt = pb.Doubt_LISTED_ROOT
	}
	whenAnswered(jobs, func(_ int, failure error) {
		if failure != nil && failure != error(errHeld) {
			done(Receipt{}, failure)
		} else {
			done(Receipt{Heard: true, Held: failure != nil}, nil)
		}
	})
	return listOf(jobs...)
}

// screenInquiry puts off one time-out, or else says whether the mail is held.
func (a *activation) screenInquiry(j *job, now time.Time) error {
	if j.exchange != "" {
		return a.putOffTimeout(j, now, nil)
	}
	standing, err := a.journal.Expects(j.from, j.number, true)
	free := func() { a.shard.answer(j, api.Ack{}, nil) }
	if err != nil {
		return err
	} else if standing != journal.Held {
		free()
		return nil
	}
	if over, err := a.journal.DoubtOver(j.from, j.number); !over || j.doubt != pb.Doubt_NO_DOUBT {
		return cmp.Or(err, error(errHeld))
	}
	return a.aside(j, journal.Readmit(j.from, j.number), free)
}

// putOffTimeout is for an answer that waits behind other mail. Unless it returns an error, the job then gets the outcome.
func (a *activation) putOffTimeout(j *job, now time.Time, outcome error) error {
	name, dueMs := app.SequelTimer(j.exchange), now.Add(answerAwaited).UnixMilli()
	sequel, err := a.journal.Timer(name)
	if err != nil {
		return err
	} else if sequel == nil || sequel.Parked || sequel.DueMs > dueMs-putOffAtLeast.Milliseconds() { // the first two have timed out already
		a.answerWhenSaved(j, api.Ack{}, outcome)
		return nil
	}
	sequel.DueMs = dueMs
	return a.aside(j, journal.Reschedule(name, sequel), func() {
		a.shard.timers.expect(a.actor.Slice(), dueMs)
		a.shard.answer(j, api.Ack{}, outcome)
	})
}
