package client

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// maxHandlerFailures keeps a message that always fails from being sent for ever.
const maxHandlerFailures = 3

// outcome is what one attempt came to.
type outcome struct {
	ack        Ack
	err        error
	uncertain  bool // it may have been applied despite err
	early      bool // it has come ahead of its batch's others
	cutOffs    int  // of its batch, in a row
	company    int  // the calls in that
	retryAfter time.Duration
	host       string        // if the answer has named one
	trip       time.Duration // see [sender.plainTrip]
	headroom   float64       // of its batch; see [sender.headroom]
}

// retryState is what a call's attempts have come to. It takes outcomes and returns decisions, and has no clock.
type retryState struct {
	attempts        int
	lastErr         error
	uncertain       bool // some past attempt may have been applied, or may yet be
	kept            bool // a caller has left with [ErrUnknown], and so counts on the message keeping its place
	handlerFailures int
	cutOffs         int  // see [uploadTime]
	company         int  // the most calls that its batch may have, if a proxy has objected to one; or zero
	bare            bool // a proxy has objected to it alone, and even the batch's envelope may be too much
	rewrapped       bool // see [retryState.rewrap]

	// Of the attempt in flight.
	after   string // the predecessor that it names
	settles bool   // it asks that its failure end the doubt; see [dispatcher.wantsSettled]
}

// step is what becomes of a call after an attempt.
type step uint8

const (
	spent       step = iota // the journal has spoken for its id, and so for every earlier attempt too
	rejected                // it ends without a turn; see [backlog.reject]
	resend                  // it goes again at once, as if it had not been tried
	reconnect               // it goes again at once, on a connection of its own
	followAgain             // it goes again as soon as its predecessor has
	backOff                 // it goes again after a pause
	backOffFar              // likewise, but the next attempt is unlikely to do better
)

// decision is a step, with what it means for the call's doubt and its line's room.
type decision struct {
	step
	endsDoubt   bool // the cluster has barred the earlier attempts
	beginsDoubt bool
	stuck       bool // the trouble is with this actor alone
	stalls      bool // it may last
}

// note takes in an attempt's outcome. The caller has asked for the codes in waitOut to be retried.
func (r *retryState) note(o *outcome, waitOut []Code) (d decision) {
	r.attempts++
	if o.err == nil {
		return decision{step: spent}
	}
	problem, _ := o.err.(*api.Error)
	uncertain := o.uncertain
	if problem != nil {
		if problem.Settled && (r.settles || !problem.ActorOnly) { // another in its batch may have asked
			r.uncertain, r.kept, uncertain, d.endsDoubt = false, false, false, true
		}
		if problem.Code.Spent() {
			d.step = spent
			return d
		} else if r.givesUp(problem.Code, waitOut) {
			d.step = rejected
			return d
		}
		d.stuck = problem.ActorOnly
	}
	r.lastErr, r.uncertain, r.cutOffs = o.err, r.uncertain || uncertain, o.cutOffs
	d.step, d.beginsDoubt, d.stalls = backOff, uncertain, uncertain || problem == nil || d.stuck
	switch {
	case errors.Is(o.err, errMoved):
		d.step, d.stalls = resend, false
	case errors.Is(o.err, errStale):
		d.step = reconnect
	case r.after != "" && api.HasCode(o.err, api.CodePredecessorMissing):
		d.step = followAgain
	case d.stuck:
		d.step = backOffFar
	case objects(o.err):
		r.company = (o.company + 1) / 2
		r.bare = r.company == 1
		if o.company == 1 {
			d.step = backOffFar
		}
	}
	return d
}

// givesUp counts a node's verdict, and reports whether that is the last.
func (r *retryState) givesUp(code Code, waitOut []Code) bool {
	if code == api.CodeHandlerFailed {
		r.handlerFailures++
	}
	if slices.Contains(waitOut, code) || code == api.CodeInvalid && r.rewrap() {
		return false
	}
	return !code.Retryable() || code == api.CodeHandlerFailed && r.handlerFailures >= maxHandlerFailures
}

// goesBare reports whether the attempt in flight is a single send, with no batch around it.
func (r *retryState) goesBare() bool { return r.bare && r.after == "" }

// rewrap reports whether a call that has got "invalid" is to be tried once more, in a batch. A single send
// has its key in the path, which a proxy may have changed, and the objection to the batch may have passed.
func (r *retryState) rewrap() bool {
	if !r.goesBare() {
		return false
	}
	r.rewrapped = !r.rewrapped
	r.bare = !r.rewrapped
	return r.rewrapped
}

// turnsAway reports whether an attempt has failed only because its host was busy, with it or with its predecessor.
func turnsAway(err error) bool {
	problem, _ := err.(*api.Error)
	return problem != nil && !problem.ActorOnly &&
		(problem.Code == api.CodeOverloaded || problem.Code == api.CodePredecessorMissing)
}

// sign is what an attempt says of its shard and its node.
type sign uint8

const (
	noSign      sign = iota
	served           // the actor's host has had it
	actorFailed      // the shard works. An open breaker, or a small window, would keep sound actors behind stuck ones.
	answered         // the shard works, but that says nothing of the host's load
	overloaded
	failure
)

func signOf(err error) sign {
	problem, _ := err.(*api.Error)
	switch {
	case err == nil:
		return served
	case proxyStatus(err) == http.StatusRequestEntityTooLarge, errors.Is(err, errStale), errors.Is(err, errMoved):
		return noSign
	case problem == nil:
		return failure
	case problem.Code == api.CodeRefused || problem.Code == api.CodeNotYet:
		return served
	case problem.Code == api.CodeHandlerFailed:
		return answered // by a majority. Behind a breaker, many slow failures would each be tried too seldom to be told.
	case problem.ActorOnly:
		return actorFailed
	case problem.Code == api.CodeWrongCluster:
		return answered // so that all who wait for the breaker are told too
	case problem.Code == api.CodeOverloaded:
		return overloaded
	case problem.Code.Uncertain():
		return failure
	}
	return noSign
}
