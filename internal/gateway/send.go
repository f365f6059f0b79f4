package gateway

import (
	"cmp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

var errTimedOut = api.Errorf(api.CodeUnavailable, "no answer in time, so the message may or may not be applied; retry with the same id")

// errReplyLeftOut is for a send whose reply would take a batch's response past its limit, or the node past its budget.
var errReplyLeftOut = api.Errorf(api.CodeUnavailable, "other replies left no room for this one; send the message again, with the same id, to get it")

// send serves POST /v1/actors/{type}/{key}/{message}.
func (g *Gateway) send(x *exchange) error {
	result := g.sendOne(x)
	g.metrics.countSends(result)
	x.nameHost(result.Host)
	if result.Err != nil {
		return result.Err
	}
	body := parts{last: append(make([]byte, 0, ackBytes+min(len(result.Ack.Reply), firstRead)), '{')}
	body.addAck(result.Ack)
	x.respondInParts(body, "}\n")
	return nil
}

func (g *Gateway) sendOne(x *exchange) api.Result {
	s, err := g.parseSend(x)
	if err != nil {
		return api.Result{Err: err}
	}
	results := make([]api.Result, 1)
	g.dispatch(x, []*api.Send{s}, nil, results)
	return results[0]
}

// parseSend leaves the body for last, so that most failures cost no reading.
func (g *Gateway) parseSend(x *exchange) (*api.Send, *api.Error) {
	if err := x.memory.grow(requestCost + sendCost); err != nil {
		return nil, err
	}
	id, idErr := optionalHeader(x.r.Header, api.HeaderID)
	s := &api.Send{Type: x.actor.Type, Key: x.actor.Key, Message: x.message, ID: id, Trace: x.r.Header.Get("Traceparent")}
	retries, retriesErr := optionalHeader(x.r.Header, api.HeaderRetries)
	s.Retries = retries
	if err := cmp.Or(idErr, retriesErr, setAfter(s, x.r.Header[api.HeaderAfter])); err != nil {
		return nil, err
	} else if x.webhook || g.webhooks.has(s) {
		return g.parseWebhook(x, s)
	} else if err := g.checkEnvelope(x, s); err != nil {
		return nil, err
	}
	body, err := x.readBody(api.MaxBodyBytes)
	if err != nil {
		return nil, err
	}
	if err := g.admit(x, len(body)); err != nil {
		return nil, err
	}
	if s.Body, err = normalize(body); err != nil {
		return nil, cmp.Or(s.Rejection, err)
	}
	return s, nil
}

// dispatch hands on the sends, in order, and returns when each has a result or
// it is time to answer. A nil send has its result already.
func (g *Gateway) dispatch(x *exchange, sends []*api.Send, order *chains, results []api.Result) {
	x.rejectForbidden(sends, results)
	g.rejectOutlived(x, sends, results)
	attempt, badAttempt := attemptOf(x)
	history, badHistory := g.historyOf(x)
	ifState, badIfState := ifStateOf(x)
	producer, badProducer := producerOf(x)
	bad := cmp.Or(badAttempt, badHistory, badIfState, badProducer)
	p := &pendingResults{memory: &x.memory, results: results, complete: make(chan struct{})}
	if order != nil {
		p.again = make(chan int, len(sends))
	}
	numbered := x.numbered()
	for i, s := range sends {
		if s != nil && bad != nil {
			results[i].Err = bad
		} else if s != nil {
			s.Attempt, s.History, s.IfState, s.Producer = attempt, history, ifState, cmp.Or(s.Producer, producer)
			if numbered {
				s.Request = attempt.Stamp(api.RequestAt(uint64(i)))
			}
			results[i].Err = errTimedOut // until we hear better
			if s.Rejection != nil {
				results[i].Err = errNotLookedUp
			}
			p.missing++
		}
	}
	if p.missing == 0 {
		return
	}
	var early <-chan time.Time
	if x.chained && p.missing > 1 {
		p.early.due = time.NewTimer(maxTimeout)
		defer p.early.due.Stop()
		early = p.early.due.C
	}
	g.handOn(x, p, order, sends)

	timer := time.NewTimer(time.Until(x.answer))
	defer timer.Stop()
	for over := false; !over; {
		select {
		case i := <-p.again:
			g.sendAgain(x, p, order, i, sends[i])
		case <-p.complete:
			over = true
		case <-early:
			g.answerEarly(x, p)
		case <-timer.C:
			p.abandon()
			over = true
		}
	}
	var atHosts time.Duration
	for i, r := range results {
		if r.Err != nil {
			results[i].Err = x.inKnownCode(x.withinGrant(r.Err))
		}
		atHosts = max(atHosts, r.Waited)
		x.sendElsewhere(r.Err)
	}
	x.waited, x.sends, x.shed = x.waited+atHosts, len(sends), p.shed
}

// handOn gives the sends their first try, in one batch unless some have less time.
func (g *Gateway) handOn(x *exchange, p *pendingResults, order *chains, sends []*api.Send) {
	refused, waitUntil := x.memory.account.refused.Recent(), x.memory.waitUntil(x.work)
	batch, hurried := slices.Clone(sends), []*api.Send(nil)
	for i, s := range sends {
		if s == nil {
			continue
		}
		s.Caller, s.AfterRefusal = x.caller, s.After != "" && refused
		if s.Rejection != nil {
			batch[i] = nil
			g.answerRetired(s, x.work, func(r api.Result) { p.record(i, r) })
			continue
		}
		if order.mark(i, s); s.After != "" && waitUntil.Before(x.work) {
			if hurried == nil {
				hurried = make([]*api.Send, len(sends))
			}
			batch[i], hurried[i] = nil, s
		}
	}
	if g.Actors.Send(batch, x.work, p.record); hurried != nil {
		g.Actors.Send(hurried, waitUntil, p.record)
	}
}

func attemptOf(x *exchange) (api.Attempt, *api.Error) {
	text, err := optionalHeader(x.r.Header, api.HeaderAttempt)
	if err != nil {
		return api.Attempt{}, err
	}
	return api.ParseAttempt(text)
}

func producerOf(x *exchange) (api.Producer, *api.Error) {
	text, err := optionalHeader(x.r.Header, api.HeaderProducer)
	if err != nil {
		return api.Producer{}, err
	}
	return api.ParseProducer(text)
}

func ifStateOf(x *exchange) (bool, *api.Error) {
	text, err := optionalHeader(x.r.Header, api.HeaderIfState)
	if text != "" && text != "true" {
		return false, invalid("%s must be true, or be left out", api.HeaderIfState)
	}
	return text != "", err
}

// sendAgain hands on a send that came after a repeat, with the names of what is ahead of that.
func (g *Gateway) sendAgain(x *exchange, p *pendingResults, order *chains, i int, s *api.Send) {
	s, bytes, err := order.widen(i, *s)
	if err == nil {
		err = x.memory.growBulk(bytes)
	}
	if err != nil {
		p.record(i, api.Result{Err: err})
		return
	}
	g.Actors.Send([]*api.Send{s}, x.memory.waitUntil(x.work), func(_ int, r api.Result) { p.record(i, r) })
}

// pendingResults gathers the results of one request's sends, and wakes its goroutine
// once, however many there are.
type pendingResults struct {
	complete chan struct{} // closed when none is missing
	again    chan int      // has room for every send; see [chains]
	memory   *footprint

	mu      sync.Mutex
	results []api.Result // nil once abandoned
	early   earlyAcks
	missing int
	replies int // the bytes of those in results
	shed    int // how many were refused for overload
}

func (p *pendingResults) record(i int, r api.Result) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.results == nil {
		return
	}
	if r.Err != nil && r.Err.Code == api.CodePredecessorRepeated {
		p.again <- i
		return
	}
	if p.replies+r.ReplyBytes() > limits.Answer || !p.memory.hasRoom(r.ReplyBytes()) {
		r = api.Result{Err: errReplyLeftOut}
	}
	p.results[i], p.replies = r, p.replies+r.ReplyBytes()
	if r.Err != nil && r.Err.Code == api.CodeOverloaded {
		p.shed++
	}
	p.missing--
	p.early.note(i, &r, p.missing)
	if p.missing == 0 {
		close(p.complete)
	}
}

// abandon keeps late results from changing a response that is being written.
func (p *pendingResults) abandon() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.results, p.memory = nil, nil // a send that stays in a mailbox must not keep the request and its connection
}

// ackBytes is room for a typical acknowledgement, apart from its reply.
const ackBytes = 96

// addAck writes the members of an [api.Ack], without braces. It is spelled
// out because it runs once for every event, and an encoder would parse the reply
// again.
func (p *parts) addAck(ack api.Ack) {
	b := strconv.AppendUint(append(p.last, `"position":`...), uint64(ack.Position), 10)
	b = strconv.AppendUint(append(b, `,"token":`...), uint64(ack.Token), 10)
	b = strconv.AppendBool(append(b, `,"duplicate":`...), ack.Duplicate)
	if ack.Erased {
		b = append(b, `,"erased":true`...)
	}
	if ack.TakenIn != 0 {
		b = strconv.AppendUint(append(b, `,"taken_in":`...), ack.TakenIn, 10)
	}
	p.last = append(b, `,"reply":`...)
	p.addJSON(ack.Reply)
}
