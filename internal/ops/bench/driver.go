package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// driver carries the load. Every kind keeps trying until it is closed, unless told not to.
type driver interface {
	Go(context.Context, client.Message, func(client.Ack, error)) error
	Read(ctx context.Context, actorType, key string) (client.State, error)
	Close()
}

const (
	// A node has this long to answer, and a little more before it counts as silent.
	httpNodeTimeout = 2 * time.Second
	httpTimeout     = httpNodeTimeout + 500*time.Millisecond
	httpBackoff     = 50 * time.Millisecond
	httpMaxBackoff  = time.Second
	httpAvoid       = time.Second

	batchSends  = 100
	batchLinger = 5 * time.Millisecond
)

// How an operation ends under [Workload.NoRetry], if its one attempt fails.
var (
	errTurnedAway = errors.New("it was turned away, and so was not applied")
	errUnknown    = errors.New("it may or may not have been applied")
)

// httpDriver does what a simple program in any language would: a request for each
// event or batch, and the same request to another node on failure.
type httpDriver struct {
	Workload
	urls        []string
	transport   http.RoundTripper
	connections chan struct{} // a slot for each attempt that is under way
	attempts    *attemptMeter
	next        atomic.Uint64
	avoid       []atomic.Int64 // for each node, the Unix nanosecond until which it is passed over

	ctx      context.Context
	stop     context.CancelFunc
	requests sync.WaitGroup

	mu        sync.Mutex
	gathering *[]send           // the next batch, or nil
	latest    map[string]string // for [Workload.Chained]: the id of each shipment's last event
}

type send struct {
	client.Message
	done func(client.Ack, error)
}

func newHTTPDriver(w Workload, urls []string, transport http.RoundTripper) *httpDriver {
	d := &httpDriver{
		Workload: w, urls: urls, transport: transport, connections: make(chan struct{}, w.Connections),
		attempts: newAttemptMeter(), avoid: make([]atomic.Int64, len(urls)), latest: map[string]string{},
	}
	d.ctx, d.stop = context.WithCancel(context.Background())
	return d
}

func (d *httpDriver) Go(_ context.Context, m client.Message, done func(client.Ack, error)) error {
	if d.Via == ViaBatch {
		d.gather(send{m, done})
		return nil
	}
	after := d.predecessor(m)
	d.requests.Go(func() {
		var ack client.Ack
		path := api.ActorPath(ident.Actor{Type: m.Type, Key: m.Key}) + "/" + m.Name
		err := d.persist(func(base string) (time.Duration, error) {
			return d.attempt(http.MethodPost, base+path, m.ID, after, m.Body, &ack)
		})
		done(ack, err)
	})
	return nil
}

// predecessor returns the id that a message is to name, if any, and makes it the last of its chain.
func (d *httpDriver) predecessor(m client.Message) (id string) {
	if d.Chained && m.Ordering != client.AnyOrder {
		d.mu.Lock()
		defer d.mu.Unlock()
		id, d.latest[m.Key] = d.latest[m.Key], m.ID
	}
	return id
}

func (d *httpDriver) Read(_ context.Context, actorType, key string) (state client.State, err error) {
	path := api.ActorPath(ident.Actor{Type: actorType, Key: key})
	err = d.persist(func(base string) (time.Duration, error) {
		return d.attempt(http.MethodGet, base+path, "", "", nil, &state)
	})
	return state, err
}

func (d *httpDriver) Close() {
	d.stop()
	d.requests.Wait()
}

// gather adds to the next batch, which leaves when it has lingered.
func (d *httpDriver) gather(s send) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.gathering == nil || len(*d.gathering) == batchSends {
		batch := new([]send)
		d.gathering = batch
		d.requests.Go(func() {
			time.Sleep(batchLinger)
			d.mu.Lock()
			if d.gathering == batch {
				d.gathering = nil
			}
			d.mu.Unlock()
			d.sendBatch(*batch)
		})
	}
	*d.gathering = append(*d.gathering, s)
}

// sendBatch repeats those of the sends that fail, until none is left.
func (d *httpDriver) sendBatch(sends []send) {
	err := d.persist(func(base string) (time.Duration, error) {
		var batch api.Batch
		for _, s := range sends {
			batch.Sends = append(batch.Sends, api.Send{Type: s.Type, Key: s.Key, Message: s.Name, ID: s.ID, Body: s.Body})
		}
		body, err := api.Encode(batch)
		if err != nil {
			return 0, err
		}
		var answer api.BatchResults
		retryAfter, err := d.attempt(http.MethodPost, base+"/v1/batch", "", "", body, &answer)
		if err != nil {
			return retryAfter, err
		}
		if len(answer.Results) != len(sends) {
			return 0, api.Errorf(api.CodeInvalid, "a batch of %d got %d results", len(sends), len(answer.Results))
		}
		left := sends[:0]
		for i, result := range answer.Results {
			switch s := sends[i]; {
			case result.Err == nil:
				s.done(result.Ack, nil)
			case !result.Err.Code.Retryable():
				s.done(client.Ack{}, result.Err)
			case d.NoRetry:
				s.done(client.Ack{}, givenUp(result.Err))
			default:
				left, err = append(left, s), result.Err
			}
		}
		sends = left
		return retryAfter, err
	})
	for _, s := range sends {
		s.done(client.Ack{}, err)
	}
}

// persist calls try with one node after another, until that works or cannot.
func (d *httpDriver) persist(try func(base string) (retryAfter time.Duration, err error)) error {
	for pause := httpBackoff; ; pause = min(2*pause, httpMaxBackoff) {
		node := d.nextNode()
		retryAfter, err := try(d.urls[node])
		problem, answered := err.(*api.Error)
		if err == nil || (answered && !problem.Code.Retryable()) {
			return err
		}
		if d.NoRetry {
			return givenUp(err)
		}
		if !answered {
			d.avoid[node].Store(time.Now().Add(httpAvoid).UnixNano())
		}
		if !wake.After(d.ctx, retryAfter+pause/2+rand.N(pause/2)) {
			return fmt.Errorf("%w (before that: %v)", client.ErrClosed, err)
		}
	}
}

func givenUp(err error) error {
	if api.HasCode(err, api.CodeOverloaded) {
		return errTurnedAway
	}
	return errUnknown
}

func (d *httpDriver) nextNode() (node int) {
	if d.Via == ViaBalancer {
		return rand.IntN(len(d.urls))
	}
	now := time.Now().UnixNano()
	for range d.urls {
		if node = int(d.next.Add(1) % uint64(len(d.urls))); d.avoid[node].Load() < now {
			break
		}
	}
	return node
}

func (d *httpDriver) attempt(method, url, id, after string, body []byte, answer any) (retryAfter time.Duration, err error) {
	select {
	case d.connections <- struct{}{}:
		defer func() { <-d.connections }()
	case <-d.ctx.Done():
		return 0, client.ErrClosed
	}
	patience := httpTimeout
	if d.HangUp {
		patience = httpNodeTimeout
	}
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	timer := time.AfterFunc(patience, cancel)
	defer timer.Stop()
	// A node's time begins when it has the request. Getting a connection may take as long again.
	var connected time.Time
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		connected = time.Now()
		timer.Reset(patience)
	}})
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	if !d.HangUp {
		req.Header.Set(api.HeaderTimeout, strconv.FormatInt(httpNodeTimeout.Milliseconds(), 10))
	}
	if id != "" {
		req.Header.Set(api.HeaderID, id)
	}
	if after != "" {
		req.Header.Set(api.HeaderAfter, after)
	}
	if body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	resp, err := d.transport.RoundTrip(req)
	if err != nil {
		if d.ctx.Err() == nil {
			d.attempts.record(0, connected, 0)
		}
		return 0, err
	}
	defer resp.Body.Close()
	seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After")) // 0 if there is none
	retryAfter = time.Duration(seconds) * time.Second
	d.attempts.record(resp.StatusCode, connected, retryAfter)
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return 0, err
	}
	if resp.StatusCode == http.StatusOK {
		return retryAfter, json.Unmarshal(data, answer)
	}
	if problem := api.DecodeError(data); problem != nil {
		return retryAfter, problem
	}
	return retryAfter, fmt.Errorf("%s answered %q", url, resp.Status)
}
