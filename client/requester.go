package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// requester makes single attempts at single nodes. It chooses no node, repeats nothing, and needs no lock.
type requester struct {
	ctx            context.Context // the Client's
	transport      http.RoundTripper
	ownTransport   *http.Transport // nil if the caller brought one
	unshared       *http.Transport // ownTransport, with a connection for each request
	credentials    atomic.Pointer[api.Credentials]
	identity       identity
	ifState        bool // see [Config.IfState]
	attemptTimeout time.Duration
	queued         delay  // in nodes' queues, by their answers
	name           string // and requests: see [api.Attempt]
	requests       atomic.Uint64
	frames         atomic.Bool // the cluster takes batches in binary, by its routes
	chained        atomic.Bool // also of [api.ChainsType]
	unframed       atomic.Bool // some node has turned a frame down
}

// chains reports whether an actor may have several under way.
func (q *requester) chains() bool { return q.chained.Load() && !q.unframed.Load() }

// patience is how long a node has for a request. It grows for a node that is far, or slow
// to commit, but not for one that is busy: the window keeps that one's answers in time.
func (q *requester) patience(n *node) time.Duration { return q.patienceFor(&n.latency) }

func (q *requester) patienceFor(d *delay) time.Duration {
	return min(max(4*d.get(), q.attemptTimeout), q.mostPatience())
}

// answerDue is when even a 503 should have come from a node, given its distance and the waits that nodes report.
func (q *requester) answerDue(n *node) time.Duration {
	return max(q.patience(n), q.patienceFor(&q.queued))*11/14 + 2*(n.latency.get()+q.queued.get())
}

func (q *requester) mostPatience() time.Duration { return 3 * q.attemptTimeout }

func (q *requester) standing(n *node) (standing api.Standing, _ api.Hosting, _ error) {
	advice, err := q.exchange(q.ctx, n, http.MethodGet, "/v1/cluster?brief=true", nil, 0, nil, func(answer []byte) error {
		return api.DecodeAnswer(answer, &standing)
	})
	return standing, advice.hosting, err
}
