package client

import (
	"cmp"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// AnyHistory, as [Config.History], lets sends go on after a forced recovery, and pass those that it has lost.
const AnyHistory = "any"

// replacedAfter is how long only other clusters must answer before calls give up.
const replacedAfter = 10 * time.Second

// identity ties a Client to the first cluster that answers it. Every later request names
// that cluster, so a node of another, which may have been given an old address, applies nothing.
//
// The tie is for good. A cluster that was restored from a backup looks like any other
// stranger, and it lacks turns that this Client has reported as saved. So may one that was recovered by force,
// and sends are therefore tied to the history in which the first were answered, too.
type identity struct {
	seeds   int
	history string // see [Config.History]

	mu        sync.Mutex
	cluster   string
	seen      string         // see [api.HeaderSeenHistory]
	strangers map[*node]bool // the seeds that have answered for another since it last answered
	since     time.Time      // when the first of them did
}

// strangerError is a node's refusal of a request for another cluster, so nothing was applied.
type strangerError struct{ error }

func (i *identity) id() string {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.cluster
}

// name says in a request which cluster it is for, once that is known.
func (i *identity) name(r *http.Request) {
	if id := i.id(); id != "" {
		r.Header.Set(api.HeaderCluster, id)
	}
	if i.history != "" && i.history != AnyHistory {
		r.Header.Set(api.HeaderHistory, i.history)
	} else if seen := i.see(""); seen != "" && i.history == "" {
		r.Header.Set(api.HeaderSeenHistory, seen)
		r.Header.Set(api.HeaderHistory, seen) // nodes of earlier releases heed only this
	}
}

// see notes the history of an answer, if it has one, and returns the first.
func (i *identity) see(history string) string {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.seen = cmp.Or(i.seen, history)
	return i.seen
}

// heard notes an answer from a cluster, and reports whether that is the Client's.
func (i *identity) heard(cluster string) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.cluster != "" && i.cluster != cluster {
		return false
	}
	i.cluster, i.strangers = cluster, nil
	return true
}

// check fails for an answer that another cluster gave to a request that named none, having
// left before the first answer came. A node that is failing does not decide which cluster it is.
func (i *identity) check(n *node, resp *http.Response) error {
	cluster := resp.Header.Get(api.HeaderCluster)
	if cluster == "" || resp.StatusCode == http.StatusMisdirectedRequest || resp.StatusCode >= 500 && i.id() == "" || i.heard(cluster) {
		if resp.StatusCode == http.StatusOK {
			i.see(resp.Header.Get(api.HeaderSeenHistory))
		}
		return nil
	}
	return fmt.Errorf("%s answered for cluster %s, and this client is of %s", n.url, cluster, i.id())
}

// turnedAway takes in a node's [api.CodeWrongCluster]. That is a fault of the one address,
// unless most of the seeds say so and the cluster is not heard from: it then ends the call.
func (i *identity) turnedAway(n *node, refusal *api.Error) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	if n.seed {
		if i.strangers == nil {
			i.strangers, i.since = map[*node]bool{}, time.Now()
		}
		i.strangers[n] = true
	}
	if 2*len(i.strangers) > i.seeds && time.Since(i.since) >= replacedAfter {
		return refusal
	}
	return strangerError{fmt.Errorf("%s: %v", n.url, refusal)}
}
