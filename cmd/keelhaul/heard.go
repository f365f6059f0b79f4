package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

var errOtherHistory = api.Errorf(api.CodeWrongCluster, "the cluster has been recovered or replaced since this command began to list its actors, "+
	"so what it has listed may no longer be so; run it again")

// heard is what one command has learned from the nodes' answers.
type heard struct {
	answered atomic.Bool

	mu               sync.Mutex
	cluster, history string // of the pages that list actors
	earlier          bool   // a node of an earlier release gave one
}

// hear takes in a node's answer. It refuses a page of actors that is of another cluster or history than those before it.
func (c *connection) hear(ctx context.Context, base string, header http.Header, document any) error {
	c.heard.answered.Store(true)
	switch document.(type) {
	case *api.ActorList, *api.StateList:
	default:
		return nil
	}
	view := api.Cluster{History: header.Get(api.HeaderHistory)}
	earlier := view.History == ""
	if earlier { // such a release names it only there
		if err := c.callNode(ctx, http.MethodGet, base, "/v1/cluster", nil, &view); err != nil {
			return err
		}
	}
	return c.heard.notePage(header.Get(api.HeaderCluster), view.History, earlier)
}

func (h *heard) notePage(cluster, history string, earlier bool) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.earlier = h.earlier || earlier
	if !agrees(&h.cluster, cluster) || !agrees(&h.history, history) {
		return errOtherHistory
	}
	return nil
}

func agrees(first *string, said string) bool {
	*first = cmp.Or(*first, said)
	return said == "" || said == *first
}

// any reports whether a node has answered, which shows that --url is right.
func (h *heard) any() bool { return h.answered.Load() }

// origin names the cluster and history of the pages. If one has named no history, it is like no other origin.
func (h *heard) origin() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.earlier {
		return h.cluster + "/" + rand.Text()
	}
	return h.cluster + "/" + h.history
}
