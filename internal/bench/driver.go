package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/wake"
)

// driver carries the load. Both kinds keep trying until they are closed.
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
	httpAvoid       = time.Second
)

// httpDriver does what a simple program in any language would: a request for each
// event, to the nodes in turn, and the same request to the next node on failure.
type httpDriver struct {
	urls      []string
	transport http.RoundTripper
	next      atomic.Uint64
	avoid     []atomic.Int64 // for each node, the Unix nanosecond until which it is passed over

	ctx      context.Context
	stop     context.CancelFunc
	requests sync.WaitGroup
}

func newHTTPDriver(urls []string, transport http.RoundTripper) *httpDriver {
	d := &httpDriver{urls: urls, transport: transport, avoid: make([]atomic.Int64, len(urls))}
	d.ctx, d.stop = context.WithCancel(context.Background())
	return d
}

func (d *httpDriver) Go(_ context.Context, m client.Message, done func(client.Ack, error)) error {
	d.requests.Go(func() {
		var ack client.Ack
		path := api.ActorPath(ident.Actor{Type: m.Type, Key: m.Key}) + "/" + m.Name
		err := d.do(http.MethodPost, path, m.ID, m.Body, &ack)
		done(ack, err)
	})
	return nil
}

func (d *httpDriver) Read(_ context.Context, actorType, key string) (state client.State, err error) {
	err = d.do(http.MethodGet, api.ActorPath(ident.Actor{Type: actorType, Key: key}), "", nil, &state)
	return state, err
}

func (d *httpDriver) Close() {
	d.stop()
	d.requests.Wait()
}

func (d *httpDriver) do(method, path, id string, body []byte, answer any) error {
	for pause := httpBackoff; ; pause = min(2*pause, 10*httpBackoff) {
		node := d.nextNode()
		err := d.attempt(method, d.urls[node]+path, id, body, answer)
		problem, answered := err.(*api.Error)
		if err == nil || (answered && !problem.Code.Retryable()) {
			return err
		}
		wait := pause
		if !answered {
			d.avoid[node].Store(time.Now().Add(httpAvoid).UnixNano())
		} else if problem.Code == api.CodeOverloaded {
			wait = 2 * time.Second // halved at most, which still honours Retry-After
		}
		if !wake.After(d.ctx, wait/2+rand.N(wait/2)) {
			return fmt.Errorf("%w (before that: %v)", client.ErrClosed, err)
		}
	}
}

func (d *httpDriver) nextNode() (node int) {
	now := time.Now().UnixNano()
	for range d.urls {
		if node = int(d.next.Add(1) % uint64(len(d.urls))); d.avoid[node].Load() < now {
			break
		}
	}
	return node
}

func (d *httpDriver) attempt(method, url, id string, body []byte, answer any) error {
	ctx, cancel := context.WithTimeout(d.ctx, httpTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set(api.HeaderTimeout, strconv.FormatInt(httpNodeTimeout.Milliseconds(), 10))
	if id != "" {
		req.Header.Set(api.HeaderID, id)
		req.Header.Set("Content-Type", "application/json")
	}
	resp, err := d.transport.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return err
	}
	if resp.StatusCode == http.StatusOK {
		return json.Unmarshal(data, answer)
	}
	if problem := api.DecodeError(data); problem != nil {
		return problem
	}
	return fmt.Errorf("%s answered %q", url, resp.Status)
}
