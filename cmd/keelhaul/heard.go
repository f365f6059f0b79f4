package main

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

var errOtherHistory = api.Errorf(api.CodeWrongCluster, "the cluster has been recovered or replaced since this command began to list its actors, "+
	"so what it has listed may no longer be so; run it again")

// heard is what one command has learned from the nodes' answers.
type heard struct {
	mu               sync.Mutex
	answered         bool
	cluster, history string // of the pages that list actors
}

// note takes in an answer. It refuses a page of actors that is of another cluster or history than those before it.
func (h *heard) note(header http.Header, document any) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.answered = true
	switch document.(type) {
	case *api.ActorList, *api.StateList:
		if !agrees(&h.cluster, header.Get(api.HeaderCluster)) || !agrees(&h.history, header.Get(api.HeaderHistory)) {
			return errOtherHistory
		}
	}
	return nil
}

func agrees(first *string, said string) bool {
	*first = cmp.Or(*first, said)
	return said == "" || said == *first
}

// any reports whether a node has answered, which shows that --url is right.
func (h *heard) any() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.answered
}

// origin names the cluster and history of the pages. If they have named no history, it is like no other origin.
func (h *heard) origin() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.cluster + "/" + cmp.Or(h.history, rand.Text())
}
