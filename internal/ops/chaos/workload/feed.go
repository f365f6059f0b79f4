package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// fedTypes are those for which the nodes must declare a feed.
var fedTypes = []string{"account", "shipment"}

// Readers follow the feed beside a workload. They take each page from another node, and drop some as if they had been lost on the way.
type Readers struct {
	w         *Workload
	running   sync.WaitGroup
	finishing atomic.Bool
	ctx       context.Context
	abandon   context.CancelFunc
}

// StartReaders begins two that share all turns, one that falls behind, and a series of new ones that begin with a copy or at the present.
// One more queries the indexes.
func (w *Workload) StartReaders() *Readers {
	rs := &Readers{w: w}
	rs.ctx, rs.abandon = context.WithCancel(context.Background())
	random := func(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(w.Seed, 1<<40+stream)) }
	all := ident.Range{End: ident.Slices}
	for i, part := range []ident.Range{{End: ident.Slices / 2}, {Start: ident.Slices / 2, End: ident.Slices}} {
		rs.running.Go(func() {
			rs.read(random(uint64(i)), fmt.Sprintf("%d/2", i+1), checker.Reading{Types: fedTypes, Part: part, Start: api.FeedOldest}, time.Second, -1)
		})
	}
	rs.running.Go(func() {
		rs.read(random(2), "1/1", checker.Reading{Types: fedTypes[1:], Part: all, Start: api.FeedOldest, States: true}, 8*time.Second, -1)
	})
	rs.running.Go(func() {
		for r := random(3); !rs.finishing.Load(); {
			start := []api.FeedStart{api.FeedCopy, api.FeedCopy, api.FeedNow}[r.IntN(3)]
			rs.read(r, "1/1", checker.Reading{Types: fedTypes, Part: all, Start: start, States: r.IntN(2) == 0}, time.Second, 10)
		}
	})
	rs.running.Go(func() { rs.keepSearching(random(4)) })
	return rs
}

// Finish has every reader catch up, and records them. Call it after [Workload.Settle].
func (rs *Readers) Finish() error {
	rs.finishing.Store(true)
	late := time.AfterFunc(settleWithin, rs.abandon)
	defer rs.abandon()
	if rs.running.Wait(); !late.Stop() {
		return fmt.Errorf("some readers of the feed or the indexes had not caught up %v after the heal", settleWithin)
	}
	return nil
}

// read pauses for up to so long after a page, and ends at the first that has caught up after so many, unless that is negative.
func (rs *Readers) read(r *rand.Rand, part string, reading checker.Reading, pause time.Duration, pages int) {
	w := rs.w
	reading.Name = fmt.Sprintf("%s from %s at %v", part, reading.Start, w.Recorder.Now())
	defer func() { w.Recorder.Reading(reading) }()
	request := api.FeedRequest{Types: reading.Types, Part: part, Start: reading.Start, States: reading.States}
	for rs.ctx.Err() == nil {
		last := rs.finishing.Load() || pages >= 0 && len(reading.Pages) >= pages
		request.Limit, request.WaitMs = new([]int{3, 100, api.MaxFeedLimit}[r.IntN(3)]), []int64{0, 500}[r.IntN(2)]
		if last {
			request.Limit, request.WaitMs = new(api.MaxFeedLimit), 0
		}
		page, cursor := rs.fetch(w.Nodes[r.IntN(len(w.Nodes))], request)
		again := page.Status == 0 || page.Code.Uncertain() && page.Code != "" || page.Code == api.CodeOverloaded
		if !again && (page.Status != http.StatusOK || r.IntN(10) > 0) {
			if reading.Pages, request.Cursor = append(reading.Pages, page), cursor; page.Status != http.StatusOK || last && page.CaughtUp {
				return
			}
		}
		if last || again {
			sleep(rs.ctx, firstBackoff*5)
		} else {
			sleep(rs.ctx, time.Duration(r.Int64N(int64(pause))))
		}
	}
}

func (rs *Readers) fetch(node Node, request api.FeedRequest) (_ checker.Page, cursor string) {
	w := rs.w
	var a struct {
		Code          api.Code
		Actors, Turns []checker.Change
		Cursor        string
		CaughtUp      bool `json:"caught_up"`
	}
	call := w.Recorder.Now()
	status, body := w.exchange(rs.ctx, node.URL+"/v1/feed", http.Header{}, encode(request), 2*patience)
	if json.Unmarshal(body, &a) != nil {
		status = 0
	}
	return checker.Page{
		Exchange: checker.Exchange{Node: node.Name, Call: call, Return: w.Recorder.Now(), Status: status, Code: a.Code},
		Copied:   a.Actors, Turns: a.Turns, CaughtUp: a.CaughtUp,
	}, a.Cursor
}
