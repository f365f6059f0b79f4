package transport

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

func TestOnlyGreetingsPassBetweenHistories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		var histories [2]atomic.Uint64
		var nodes [2]*testNode
		for i := range nodes {
			nodes[i] = startNode(t, network, ident.Node(i+1), func(tr *Transport) {
				tr.cfg.History = func() ident.History { return ident.History(histories[i].Load()) }
				tr.HandleCall(KindHistories, func(_ ident.Node, payload []byte, answer func([]byte)) { answer(payload) })
			})
		}
		// The connections are made at the first step, and last through the others.
		for _, step := range []struct {
			first, second uint64
			passes        bool
		}{{7, 7, true}, {7, 9, false}, {9, 9, true}, {0, 9, true}} {
			histories[0].Store(step.first)
			histories[1].Store(step.second)
			for i, from := range nodes {
				to, id := nodes[1-i], ident.Node(2-i)
				from.wantCall(t, id, KindHistories)
				if _, err := from.Call(t.Context(), id, kindEcho, nil); (err == nil) != step.passes || err != nil && !errors.Is(err, ErrNotSent) {
					t.Errorf("%+v: a call gives %v", step, err)
				}

				from.Post(id, KindRaft, []byte("entry"))
				time.Sleep(time.Second)
				if arrived := len(to.posts) > 0; arrived != step.passes {
					t.Errorf("%+v: a post arrives: %v", step, arrived)
				} else if arrived {
					<-to.posts
				}

				stream := must(from.Stream(t.Context(), id, kindEcho))
				must(stream.Write([]byte{1}))
				if _, err := io.ReadFull(stream, make([]byte, 1)); (err == nil) != step.passes {
					t.Errorf("%+v: a stream gives %v", step, err)
				}
				stream.Close()
			}
		}
	})
}
