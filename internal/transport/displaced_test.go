package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// fickle accepts every process until it has moved on.
type fickle struct{ moved atomic.Uint64 }

func (*fickle) Place() ident.Place                     { return 1 }
func (f *fickle) Accepts(ident.Node, ident.Place) bool { return f.moved.Load() == 0 }
func (f *fickle) Choices() uint64                      { return f.moved.Load() + 1 }

// Once a copy counts in a node's place, nothing is taken from the original, whoever had dialled.
func TestDisplacedProcessIsNotHeardOnItsOldConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, places := memnet.New(1), new(fickle)
		checks := func(tr *Transport) { tr.CheckPlaces(places) }
		peer, original := startNode(t, network, 1, checks), startNode(t, network, 2)
		peer.wantCall(t, 2, kindEcho)
		original.wantCall(t, 1, kindEcho)
		original.Post(1, KindRaft, []byte("a vote"))
		<-peer.posts

		places.moved.Add(1)
		original.Post(1, KindRaft, []byte("another"))
		if _, err := original.Call(t.Context(), 1, kindEcho, nil); err == nil {
			t.Error("its call was answered")
		}
		if _, err := peer.Call(t.Context(), 2, kindEcho, nil); err == nil {
			t.Error("its answer was taken")
		}
		if time.Sleep(time.Second); len(peer.posts) > 0 {
			t.Error("its vote was counted")
		}
	})
}
