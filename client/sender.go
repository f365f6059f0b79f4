package client

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission/window"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	batchSends = 500
	batchBytes = 512 << 10 // the message that crosses this is the last

	// leastBatch may go if the window has any room at all. Smaller ones cost too much for
	// each message, and would starve a client beside callers that keep no window.
	leastBatch = 16

	// A window counts messages. A new one lets a batch through. After a heal, when
	// every client comes back at once, it starts again from restartWindow.
	firstWindow, restartWindow = batchSends, 2 * leastBatch
	// reservedActors of each shard may have a message in flight though the window is full.
	// It may be full of messages that hang, and one prompt answer then widens it.
	reservedActors = 2

	// roundWindows is how many windows it takes to give every waiting line a turn, if the
	// lines are few enough. With one, a line would often be in two requests at once.
	roundWindows = 4

	// burst is how far sending may run ahead of an even pace. So a near host's is not paced at all.
	burst = window.Target / 2

	// caution is how long after a long wait the window grows more slowly; see [sender.cautious].
	caution = time.Second

	// slowTrips is how many round trips one actor's batch takes, at least, if the actor is slow.
	slowTrips = 8

	// eagerRequests start without any wait. Messages that arrive while so many are out form
	// the next batch, so batches are of one when all is quiet, and grow with the load.
	eagerRequests = 4
	// minLinger is how long messages wait for one of those to return, if the host is not busy. They wait as long again
	// for each further eagerRequests that are out, or a host that has stalled would come back to scores of tiny requests.
	minLinger = 2 * time.Millisecond
	// maxRequests bounds the connections for first attempts, and maxRetryRequests those for
	// the rest. That is two, so that one stuck actor does not hold up all retries.
	maxRequests, maxRetryRequests = 64, 2
	// Each of those may take one in retryShare of the window, whatever room that has.
	retryShare = 4
	// Where a round trip takes over slowTrip, tripRetries more may leave in the course of one; see [sender.nextRetry].
	slowTrip, tripRetries = 100 * time.Millisecond, 8
)

// sender turns the lines that wait for one host into batches, as far as the window allows.
// What the host cannot take soon waits here, where it costs the cluster nothing. A sender
// has no clock and no lock, and does not care by which node a batch travels.
//
// Shards take turns, and so do the lines of each, so that a backlog keeps nobody else
// waiting. Most retries have batches of their own: they may well hang again, and a batch is
// answered only when its slowest message is.
type sender struct {
	window window.Window
	share  share
	jammed time.Time     // when an answer last told of a wait beyond the target
	waited time.Duration // in the host's queue, by its latest answer
	trip   time.Duration // the rest of a round trip, smoothed
	plain  time.Duration // see [sender.plainTrip]
	paced  time.Time     // when what has been sent would have left, at an even rate

	shards      []*shard    // those with lines to send, in turn
	queued      int         // lines in those
	oldestFirst oldestFirst // some of those lines
	retries     []*line
	gaps        []*line // see gap.go
	hung        bool    // most of the latest batch of first attempts failed; see [sender.popLine]
	slow        *line   // which had the latest batch to itself, and took long over it; see [sender.done]

	advanced int // calls that backlogged chains have taken beyond their due, which later turns make up for

	requests, retryRequests int          // in flight
	connecting              atomic.Int32 // of the first kind, those without a connection yet
	retried                 time.Time    // when the latest of the second kind left
	lingering               time.Time    // since when, or zero
	held                    time.Time    // since when first attempts have waited for another's connection to a balancer, or zero
	balanced                bool         // the latest batch went by a load balancer, or by a way that needs as many handshakes
	direct                  bool         // some batch has gone straight to its host
	alarm                   time.Time    // for which the Client has set a timer
}

func newSender() *sender { return &sender{window: window.New(firstWindow)} }

// batch is the calls of one request.
type batch struct {
	calls    []*call
	bytes    int
	most     int  // calls, if one of them has said; see call.company
	shut     bool // a call could not join it
	retry    bool
	only     *line // if all the calls are of one
	left     time.Time
	attempt  uint64 // its number
	inFlight int    // in the window, with these
}

func (b *batch) full() bool {
	return b.shut || len(b.calls) >= cmp.Or(b.most, batchSends) || b.bytes >= batchBytes
}

// add launches a line's calls until the batch has so many.
func (b *batch) add(l *line, limit int) {
	for k := l.sendable(); k != nil && len(b.calls) < limit && !b.full(); k = l.sendable() {
		if k.company > 0 {
			if b.shut = len(b.calls) >= k.company; b.shut {
				return
			}
			b.most = min(cmp.Or(b.most, batchSends), k.company)
		}
		b.board(k)
	}
}

// board launches a sendable call in this batch.
func (b *batch) board(k *call) {
	if len(b.calls) == 0 {
		b.only = k.line
	} else if b.only != k.line {
		b.only = nil
	}
	k.line.launch(k, b.left)
	k.boarding = true
	b.calls, b.bytes = append(b.calls, k), b.bytes+len(k.Body)+len(k.moreAfter)*nameBytes
}

// gather puts each shard's calls together. A busy host begins only a few at a time, and those can share
// an entry in a log only if they are of one shard. The first stays first, since it chooses the node.
func (b *batch) gather() {
	if len(b.calls) < 3 {
		return
	}
	first := int(b.calls[0].line.slice)
	places, calls := make([]uint32, len(b.calls)), make([]*call, len(b.calls))
	for i, k := range b.calls {
		places[i] = uint32((int(k.line.slice)-first+ident.Slices)%ident.Slices<<16 | i)
	}
	slices.Sort(places)
	for i, place := range places {
		calls[i] = b.calls[uint16(place)]
	}
	b.calls = calls
}

// push queues a line of a shard whose breaker is closed.
func (s *sender) push(sh *shard, l *line) {
	if len(sh.lines) == 0 {
		s.shards = append(s.shards, sh)
	}
	sh.lines = append(sh.lines, l)
	s.queued++
	s.oldestFirst.note(l)
}

// mayOvertake reports whether a line waits for nothing but its turn here.
func (s *sender) mayOvertake(l *line) bool {
	return l.queued && l.failures == 0 && l.shard.sender == s && !l.shard.breaker.open && l != s.slow && !s.hung
}

// resume gives turns to a shard whose lines have waited apart.
func (s *sender) resume(sh *shard) {
	if len(sh.lines) > 0 {
		s.shards, s.queued = append(s.shards, sh), s.queued+len(sh.lines)
	}
}

// suspend takes a shard out of turn, with its lines.
func (s *sender) suspend(sh *shard) {
	if i := slices.Index(s.shards, sh); i >= 0 {
		s.shards, s.queued = slices.Delete(s.shards, i, i+1), s.queued-len(sh.lines)
	}
}

// passRetries gives a shard's retries to another sender, and reports whether there were any.
func (s *sender) passRetries(sh *shard, to *sender) bool {
	before := len(to.retries)
	s.retries = slices.DeleteFunc(s.retries, func(l *line) bool {
		if l.shard == sh {
			to.retries = append(to.retries, l)
		}
		return l.shard == sh
	})
	return len(to.retries) > before
}

// overloaded reports whether the host is so far behind that it may refuse what it is sent.
func (s *sender) overloaded() bool { return s.waited >= 2*window.Target }

// next returns a batch to send now. If there is none, it may name a time to ask again.
func (s *sender) next(now time.Time) (_ *batch, again time.Time) {
	b := batch{left: now}
	if s.takeGaps(&b); len(b.calls) > 0 {
		s.retryRequests++
		b.retry, b.inFlight = true, s.window.Send(len(b.calls))
		return b.sealed(), again
	}
	room := s.window.Room(now)
	if room <= 0 && s.overloaded() {
		return nil, again
	}
	if s.paced.After(now) && s.queued+len(s.retries) > 0 {
		return nil, s.paced
	}
	if room > 0 {
		ahead := burst
		if !s.held.IsZero() { // or each handshake would let only a few through, and the window would never grow
			ahead += now.Sub(s.held)
		}
		room = max(min(room, int(ahead/s.gap())), leastBatch)
	}
	retryAt := s.nextRetry(now)
	if retryAt.Equal(now) {
		// First attempts keep the window full, and would leave retries only scraps of it.
		s.takeRetries(&b, max(room, trialActors, s.window.Size()/retryShare), func(*line) bool { return true })
	}
	if b.retry = len(b.calls) > 0; b.retry {
		s.retryRequests, s.retried = s.retryRequests+1, now
	} else if again = s.takeFresh(&b, room, now); len(b.calls) > 0 {
		s.requests++
	} else if len(s.retries) > 0 && retryAt.After(now) {
		return nil, earlier(again, retryAt)
	} else {
		return nil, again
	}
	b.inFlight = s.window.Send(len(b.calls))
	if earliest := now.Add(-burst); s.paced.Before(earliest) {
		s.paced = earliest
	}
	s.paced = s.paced.Add(time.Duration(len(b.calls)) * s.gap())
	return b.sealed(), time.Time{}
}

// nextRetry says when a request of retries may leave, or is zero if one must first be answered. Behind slow commits the first
// few lines to come back would otherwise take the usual places, and all others wait a round trip for each attempt.
func (s *sender) nextRetry(now time.Time) time.Time {
	if s.retryRequests < maxRetryRequests {
		return now
	} else if s.trip < slowTrip || s.retryRequests >= maxGapRequests+2*tripRetries {
		return time.Time{}
	} else if due := s.retried.Add(s.trip / tripRetries); due.After(now) {
		return due
	}
	return now
}

// gap is the time for each message that spreads a window over most of a round trip. Sent
// at once, a far client's window would queue behind itself, and be taken for overload.
func (s *sender) gap() time.Duration {
	return max(s.trip*4/5/time.Duration(max(s.window.Size(), restartWindow)), 1)
}

// takeFresh fills a batch with first attempts, or says when it might.
func (s *sender) takeFresh(b *batch, room int, now time.Time) (again time.Time) {
	if s.queued == 0 || s.requests >= maxRequests {
		s.held = time.Time{}
		return again
	}
	if until := s.linger(room, now); until.After(now) {
		return until
	}
	s.held = time.Time{}
	if room > 0 {
		s.takeInTurn(b, room)
	} else {
		s.takeReserved(b)
	}
	if !b.full() || s.queued == 0 {
		s.lingering = time.Time{}
	}
	return again
}

// linger says when another request is worth its cost, which may be a connection and a
// handshake. Messages wait here for as long as they would wait at a busy host, or until
// an answer comes: small requests are much of what keeps it busy. But a good part of the window is
// not left unused. While one request has no connection, another could only wait behind it, and add a handshake.
func (s *sender) linger(room int, now time.Time) (until time.Time) {
	rounds := max(s.requests/eagerRequests, 1)
	eager, linger := eagerRequests, max(time.Duration(rounds)*minLinger, s.waited)
	if s.waited > window.Target/2 {
		eager = 1
	}
	dialling := s.connecting.Load() > 0
	worthwhile := min(max(s.window.Size()/eagerRequests, leastBatch), batchSends)
	if !dialling && (s.requests < eager || min(room, s.queued) >= worthwhile) {
		return now
	}
	if dialling && s.balanced && s.held.IsZero() {
		s.held = now
	}
	if s.lingering.IsZero() || dialling && now.Sub(s.lingering) >= linger {
		s.lingering = now
	}
	return s.lingering.Add(linger)
}

// turnedAway reports whether a retry last failed only because the host was busy. It is no likelier to hang than
// a first attempt, so it may travel with those. Otherwise it would wait until all newer messages had gone: those
// keep the window full, so each small request of retries frees room for only another as small.
func (s *sender) turnedAway(l *line) bool {
	k := l.sendable()
	if k == nil {
		return true // it only has to leave the queue
	}
	return turnsAway(k.lastErr) && l.shard.sender == s && !l.shard.breaker.open
}

// takeRetries takes them in order, up to the first that does not fit.
func (s *sender) takeRetries(b *batch, limit int, fits func(*line) bool) {
	for len(s.retries) > 0 && len(b.calls) < limit && !b.full() && fits(s.retries[0]) {
		l := pop(&s.retries)
		before := len(b.calls)
		b.add(l, limit) // if that leaves some, the answer queues it again
		l.retrying = b.shut && len(b.calls) == before
		if l.retrying {
			s.retries = slices.Insert(s.retries, 0, l)
		}
	}
}

// takeInTurn gives each line an equal share of a round, and one message at least. If a line
// went whole, the last in turn would wait for all the messages of all the others.
func (s *sender) takeInTurn(b *batch, limit int) {
	share := max(roundWindows*s.window.Size()/s.queued, 1)
	b.calls = make([]*call, 0, min(s.queued, limit, batchSends))
	s.takeRetries(b, limit, s.turnedAway)
	for len(s.shards) > 0 && len(b.calls) < limit && !b.full() {
		sh := pop(&s.shards)
		l := s.popLine(sh)
		held := l == s.slow && l.inFlight > 0 // the answer queues it again
		if k := l.sendable(); !held && k != nil {
			before := len(b.calls)
			b.add(l, min(before+share, limit))
			b.extend(l, min(before+share, s.window.Size()), math.MaxUint64)
			turn := len(b.calls) - before
			repaid := min(turn, s.advanced)
			s.advanced -= repaid
			s.takeOldest(b, k.number, min(len(b.calls)+turn-repaid, limit))
		}
		if l.queued = !held && l.sendable() != nil; l.queued {
			sh.lines = append(sh.lines, l)
		} else {
			s.queued--
		}
		if len(sh.lines) > 0 {
			s.shards = append(s.shards, sh)
		}
	}
	if s.queued == 0 {
		s.oldestFirst.before(math.MaxUint64, s) // which drops them all
		s.advanced = 0
	}
	b.gather()
}

// takeOldest adds calls that came before the one with that number, until the batch has so many.
func (s *sender) takeOldest(b *batch, number uint64, limit int) {
	for len(b.calls) < limit && !b.full() {
		l := s.oldestFirst.before(number, s)
		if l == nil {
			return
		}
		b.add(l, len(b.calls)+1)
		s.advanced += b.extend(l, s.window.Size(), number)
	}
}

// popLine takes a shard's next line or, while most first attempts fail, the newest that has not been tried.
// All that wait ahead of that may be actors which hang, and it would wait for each of them to time out.
func (s *sender) popLine(sh *shard) *line {
	for i := len(sh.lines) - 1; s.hung && i >= max(len(sh.lines)-batchSends, 0); i-- {
		if l := sh.lines[i]; l.inFlight == 0 && l.head != nil && l.head.attempts == 0 {
			sh.lines = slices.Delete(sh.lines, i, i+1)
			return l
		}
	}
	return pop(&sh.lines)
}

// takeReserved takes what [reservedActors] allows. The lines keep their places.
func (s *sender) takeReserved(b *batch) {
	for _, sh := range s.shards {
		for i := 0; i < len(sh.lines) && sh.actors < reservedActors; i++ {
			if l := sh.lines[i]; l.inFlight == 0 {
				b.add(l, len(b.calls)+1)
			}
		}
	}
}

// feedback is what the answer to a batch says of the host.
type feedback struct {
	waited  time.Duration
	worked  bool // some message took its turn
	refused bool // some got 429
	failed  int  // messages, by silence or a 503
}

// done ends a batch.
//
// If one actor's batch takes far longer than a round trip, the time went on its turns, and
// is no distance to pace by. Its next goes when none is out: a second could only wait at the host.
func (s *sender) done(b *batch, f feedback, now time.Time) {
	if b.retry {
		s.retryRequests--
	} else {
		s.requests--
		s.hung = 2*f.failed > len(b.calls)
	}
	// A prompt refusal is a verdict. One that has sat out its time may be a stall's doing, and its wait tells whether it is.
	f.refused = f.refused && now.Sub(b.left) < s.trip+2*window.Target
	s.slow = nil
	switch trip := max(now.Sub(b.left)-f.waited, 1); {
	case !f.worked:
	case b.only != nil && len(b.calls) >= leastBatch && s.trip > 0 && trip > max(burst, slowTrips*s.trip):
		s.slow = b.only
	default:
		s.noteTrip(trip, now)
	}
	if f.refused {
		f.waited = max(f.waited, 2*window.Target)
	}
	if !f.worked && f.waited <= window.Target {
		s.window.Lost(len(b.calls)) // a quick failure is no reason to send more
		return
	}
	s.waited = f.waited
	waited := s.cautious(f.waited, now)
	if waited > window.Target && !f.refused {
		s.window.Late(len(b.calls), b.inFlight, waited, s.trip, now)
	} else {
		s.window.Answered(len(b.calls), b.inFlight, waited, now)
	}
}

// cautious returns the wait by which the window is to be sized. A host that stalls now and then answers some batches
// at once, ahead of a long queue. Each would double the window, and the host would refuse what that lets through.
func (s *sender) cautious(waited time.Duration, now time.Time) time.Duration {
	if waited > window.Target {
		s.jammed = now
	}
	left := max(caution-now.Sub(s.jammed), 0)
	return max(waited, window.Target*left/caution)
}

// plainTrip returns how long a batch would have taken if no send in it had waited in vain for its predecessor, as one that
// named a predecessor and failed may have. So that is the time of the latest batch without any, or of a quicker one since.
func (s *sender) plainTrip(b *batch, outcomes []outcome, took time.Duration) time.Duration {
	inVain := false
	for i, k := range b.calls {
		inVain = inVain || k.after != "" && outcomes[i].err != nil && !api.HasCode(outcomes[i].err, api.CodeRefused)
	}
	if s.plain == 0 || took < s.plain || !inVain {
		s.plain = took
	}
	return s.plain
}

// noteTrip follows a rise slowly and a fall at once, since what looked like distance may
// have been a slow actor or a failover.
func (s *sender) noteTrip(trip time.Duration, now time.Time) {
	if s.trip > 0 && trip >= s.trip {
		s.trip += (trip - s.trip) / 8
		return
	}
	if s.paced.After(now) {
		s.paced = now.Add(time.Duration(float64(s.paced.Sub(now)) * float64(trip) / float64(s.trip)))
	}
	s.trip = trip
}

func pop[T any](queue *[]*T) *T {
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return first
}
