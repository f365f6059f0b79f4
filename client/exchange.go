package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"reflect"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

const (
	// slowestUpload, in bytes a second, gives a large request more time.
	slowestUpload = 2 << 20
	// Each attempt that is cut off halves that speed for its messages, so many times at most. A
	// link may be narrow, and is shared. How far a request has come is hidden by buffers on the way.
	maxCutOffs = 10
	// longUpload is the most that this gives an attempt at a node that may be silent; see [requester.hail].
	longUpload    = 5 * time.Second
	maxRetryAfter = 60 // seconds
	// maxPathBytes leaves room for a header that repeats the path. Beyond its limit a node gives no answer that is surely a node's.
	maxPathBytes = 7 << 10
)

var (
	errSilent  = errors.New("it stayed silent for too long")
	errCrossed = errors.New("it gave the answer to another request, as a cache or a faulty proxy does")
)

// uploadTime is what a body gets on top of an attempt's usual time, after so many were cut off.
func uploadTime(bytes, cutOffs int) time.Duration {
	return time.Duration(bytes) * time.Second / slowestUpload << min(cutOffs, maxCutOffs)
}

// advice is what an answer's headers say of the node's load.
type advice struct {
	waited     time.Duration // in its queues
	retryAfter time.Duration
	hosts      string // see [api.HeaderHosts]
	hosting    api.Hosting
}

func adviceOf(h http.Header) advice {
	number := func(name string, most int) time.Duration {
		n, _ := strconv.Atoi(h.Get(name)) // zero if there is none
		return time.Duration(min(max(n, 0), most))
	}
	retryAfter := cmp.Or(number(api.HeaderRetry, 1000*maxRetryAfter)*time.Millisecond, number("Retry-After", maxRetryAfter)*time.Second)
	waited := number(api.HeaderQueue, 1000*maxRetryAfter) * time.Millisecond
	return advice{waited, retryAfter, h.Get(api.HeaderHosts), api.ParseHosting(h.Get(api.HeaderHosting))}
}

// exchange makes one request, and has decode read the body of a 200. The error is an
// *api.Error, unwrapped, if and only if it is a Keelhaul node's verdict; any other means that
// the node is not to be counted on.
//
// The node is told to answer in five sevenths of the attempt's time, with 503 if
// need be. So silence means a paused or cut-off node, never just a slow shard.
func (q *requester) exchange(ctx context.Context, n *node, method, path string, body []byte, upload time.Duration, header http.Header, decode func([]byte) error) (advice, error) {
	if len(path) > maxPathBytes {
		return advice{}, api.Errorf(api.CodeInvalid, "the call's arguments take %d bytes in a URL, and the most is %d", len(path), maxPathBytes)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := q.patience(n)
	over := ctx.Done()
	watchdog := time.AfterFunc(patience+upload, func() {
		// While nodes say that their queues are long, this one is more likely starved than gone.
		select {
		case <-time.After(q.patienceFor(&q.queued) - patience):
			cancel(errSilent)
			n.silence.timedOut(patience)
		case <-over:
		}
	})
	defer watchdog.Stop()
	// The time to connect is not silence, or a far node could never answer a first request.
	var by atomic.Pointer[link]
	var kept atomic.Bool
	connected := func(l *link) {
		watchdog.Reset(patience + upload)
		by.Store(l)
		kept.Store(l != nil && l.requests.Add(1) > 1)
	}

	req, err := http.NewRequestWithContext(ctx, method, n.url+path, bytes.NewReader(body))
	if err != nil {
		return advice{}, err
	}
	req.Header.Set(api.HeaderTimeout, strconv.FormatInt(max(1, (patience*5/7+upload).Milliseconds()), 10))
	q.credentials.Load().Authorize(req)
	maps.Copy(req.Header, header)
	if header.Get(api.HeaderID) != "" {
		// net/http would repeat a request with that header by itself, and the second try's outcome would hide the doubt about the first.
		req.GetBody = nil
	}
	leave := n.silence.join(ctx, cancel, upload)
	resp, err := q.roundTrip(n, req, connected)
	leave(err == nil)
	if errors.Is(err, errCrossed) {
		by.Load().discard()
	} else if errors.As(err, new(lostError)) && kept.Load() && ctx.Err() == nil && uncertain(err) {
		err = fmt.Errorf("%w: %w", errStale, err)
	}
	if err != nil {
		return advice{}, err
	}
	defer resp.Body.Close()

	answer := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), api.MaxBatchBytes)+bytes.MinRead))
	var rest io.Reader = watchedReader{io.LimitReader(resp.Body, limits.Response), watchdog, patience}
	if wanted, _ := ctx.Value(needKey{}).(*need); wanted != nil && resp.Header.Get("Content-Type") == api.EarlyType {
		leave := n.silence.join(ctx, cancel, upload) // it owes the rest
		parts := bufio.NewReader(rest)
		resp.Header, err = wanted.early(parts)
		leave(err == nil)
		rest = parts
	}
	if err == nil {
		_, err = answer.ReadFrom(rest)
	}
	if err != nil {
		return advice{}, fmt.Errorf("half an answer from %s: %w", n.url, cmp.Or(context.Cause(ctx), err))
	}
	if resp.StatusCode != http.StatusOK {
		err = q.failureOf(n, resp, answer.Bytes())
	} else if err = decode(answer.Bytes()); err != nil {
		err = fmt.Errorf("%s answered 200, and not as a Keelhaul node would: %w", n.url, err)
	} else {
		n.closes.Store(resp.Close)
		n.noteAnswer(by.Load(), body != nil)
	}
	if _, verdict := err.(*api.Error); err != nil && !verdict && !errors.As(err, new(strangerError)) {
		by.Load().discard()
	}
	return adviceOf(resp.Header), err
}

// roundTrip makes a request of the Client's own cluster, and of no other.
func (q *requester) roundTrip(n *node, req *http.Request, connected func(*link)) (*http.Response, error) {
	q.identity.name(req)
	if q.ifState {
		req.Header.Set(api.HeaderIfState, "true")
	}
	api.AskFresh(req)
	transport := q.transport
	if req.Context().Value(ownConnectionKey{}) != nil {
		transport = q.unshared
	}
	// There is just one trace, since httptrace would join several by reflection.
	wanted, _ := req.Context().Value(needKey{}).(*need)
	trace := n.links.trace(func(l *link) {
		if connected(l); wanted != nil {
			wanted.end()
			wanted.connected.Store(new(time.Now()))
		}
	})
	if wanted != nil {
		trace.GetConn = func(string) { wanted.begin() }
	}
	ctx, began := httptrace.WithClientTrace(context.WithValue(req.Context(), nodeKey{}, n), trace), time.Now()
	resp, err := transport.RoundTrip(req.WithContext(ctx))
	if err != nil {
		switch context.Cause(ctx) {
		case errSilent:
			n.links.closeIdle(began)
		case errMoved:
			err = errMoved
		}
		return nil, lostError{fmt.Errorf("no answer from %s: %w", n.url, err)}
	}
	if api.Crossed(req, resp) {
		resp.Body.Close()
		return nil, fmt.Errorf("no answer from %s: %w", n.url, errCrossed)
	}
	if err := q.identity.check(n, resp); err != nil {
		resp.Body.Close()
		return nil, err
	}
	return resp, nil
}

// lostError is a failure to get even the beginning of an answer.
type lostError struct{ error }

func (e lostError) Unwrap() error { return e.error }

// proxyError is an answer that no node gave. It says nothing sure of what has become of the request.
type proxyError struct {
	error
	status int
}

// proxyStatus is zero unless err is a proxyError.
func proxyStatus(err error) int {
	e, _ := errors.AsType[proxyError](err)
	return e.status
}

// objects reports whether a proxy may have turned a request down for its size, or for one message in it.
func objects(err error) bool {
	return proxyStatus(err) == http.StatusRequestEntityTooLarge || proxyStatus(err) == http.StatusForbidden
}

// failureOf interprets an answer that is not 200.
func (q *requester) failureOf(n *node, resp *http.Response, answer []byte) error {
	switch problem := api.DecodeError(answer); {
	case problem == nil || !problem.Genuine(resp.StatusCode):
		return proxyError{fmt.Errorf("%s answered %q, and not as a Keelhaul node would", n.url, resp.Status), resp.StatusCode}
	case problem.Code == api.CodeWrongCluster && resp.Header.Get(api.HeaderSeenHistory) == "": // or else it is of a recovery, and final
		return q.identity.turnedAway(n, problem)
	default:
		return problem
	}
}

// pauseAsked is how much of a Retry-After concerns a message that failed with
// err. One node's 503 is no reason to keep away from the others.
func pauseAsked(err error, retryAfter time.Duration) time.Duration {
	if problem, ok := err.(*api.Error); ok && problem.Code != api.CodeOverloaded {
		return 0
	}
	return retryAfter
}

// watchedReader puts the watchdog back for as long as bytes keep coming.
type watchedReader struct {
	io.Reader
	watchdog *time.Timer
	patience time.Duration
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.watchdog.Reset(r.patience)
	return r.Reader.Read(p)
}

// getJSON makes one attempt to fetch a document.
func (q *requester) getJSON(ctx context.Context, n *node, path string, header http.Header, document any, extra time.Duration) (retryAfter time.Duration, err error) {
	advice, err := q.exchange(ctx, n, http.MethodGet, path, nil, extra, header, func(answer []byte) error {
		reflect.ValueOf(document).Elem().SetZero() // of whatever an earlier attempt left there
		return api.DecodeAnswer(answer, document)
	})
	return advice.retryAfter, err
}
