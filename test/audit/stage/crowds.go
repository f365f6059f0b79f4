package stage

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// slowActors buries some of Depot's porters in timers and mail that take half a second
// each, and has others queue for the crane. The usual load is the bystander: its
// timers, mail and calls are held to the usual limits.
func slowActors(s *stage) {
	const lifts, craneLimit = 30, 4
	timed, mailed, callers := numbered("porter/t", 60), numbered("porter/m", 20), numbered("porter/c", 50)
	peaks := serveCrane()
	s.found()
	s.startShipments()
	s.startLockers()
	s.startGauges()
	var receivers []string
	for _, porter := range mailed {
		receivers = append(receivers, keyOf(porter))
	}
	s.burden(timed, object{"timers": 1000})
	s.burden(numbered("porter/s", 300), object{"to": receivers})
	s.burden(callers, object{"lifts": lifts})
	sleep(20)
	s.deal("kill")
	s.finish()

	done := func(porter string) int64 {
		var a struct{ State struct{ Done int64 } }
		s.get(route(porter), &a)
		return a.State.Done
	}
	for backlog, porters := range map[int64][]string{1000: timed, 300: mailed} {
		for _, porter := range porters {
			chores := done(porter)
			s.expect("complete", porter+" was at work, and is still behind", true, chores > 0 && chores < backlog, chores)
		}
	}
	for _, porter := range callers {
		s.expect("settle", "the sequels of "+porter+"'s calls", lifts, done(porter))
	}
	for _, n := range s.nodes() {
		s.expect("settle", "the most calls that "+n.name+" had at the crane", craneLimit, peaks(n))
	}
}

// burden gives porters their work. That is not recorded as sends, since their journals never come to an end.
func (s *stage) burden(porters []string, work object) {
	for _, porter := range porters {
		status, body := s.do(s.anyNode(), "POST", route(porter)+"/burden", record.Text(work), 10000, idHeader, "burden")
		s.expect("complete", porter+" takes its burden", http.StatusOK, status, string(body))
	}
}

const craneAddress = recorderIP + ":9001"

// serveCrane starts a slow service, and returns the most requests that a node has had open at it.
func serveCrane() (peak func(*node) int) {
	var mu sync.Mutex
	open, most := map[string]int{}, map[string]int{}
	count := func(ip string, change int) {
		mu.Lock()
		defer mu.Unlock()
		open[ip] += change
		most[ip] = max(most[ip], open[ip])
	}
	serve(craneAddress, func(_ http.ResponseWriter, r *http.Request) {
		ip, _, _ := net.SplitHostPort(r.RemoteAddr)
		count(ip, 1)
		sleep(0.2)
		count(ip, -1) // before the answer leaves
	})
	return func(n *node) int {
		mu.Lock()
		defer mu.Unlock()
		return most[n.ip]
	}
}

// manyWatchers fills a busy node's every seat for watchers. The last to come reads
// nothing of a long history, so the time when a seat is free again is when it was cut off.
func manyWatchers(s *stage, seats int64) {
	const fat, turns, noteBytes = "shipment/fat", 300, 50 << 10
	n, quiet := s.nodes()[0], numbered("shipment/quiet", 16)
	s.found()
	s.track(fat)
	for range turns {
		s.insist(s.compose(fat, "payment", object{"cents": 1, "note": strings.Repeat("n", noteBytes)}), s.anyNode)
	}
	s.startShipments()

	ctx, leave := context.WithCancel(context.Background())
	defer leave()
	watch := func(n *node, actor string) *http.Response {
		response, err := s.web.Do(s.newRequest(ctx, n, "GET", route(actor)+"/watch?from=1", "", 30000))
		must(err)
		if response.StatusCode != http.StatusOK {
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		return response
	}
	admits := func(n *node) bool { return watch(n, quiet[0]).StatusCode == http.StatusOK }
	var asked, seated atomic.Int64
	each(quiet[:4], func(string) {
		for asked.Add(1) < seats {
			if watch(n, pick(quiet)).StatusCode == http.StatusOK {
				seated.Add(1)
			}
		}
	})
	began := time.Now()
	stalled := watch(n, fat)
	s.expect("watch", "all watchers but one are admitted", seats-1, seated.Load())
	s.expect("watch", "the last watcher", http.StatusOK, stalled.StatusCode)
	s.expect("watch", "one watcher too many", http.StatusTooManyRequests, watch(n, quiet[0]).StatusCode)
	s.expect("watch", "another node admits it", true, admits(s.nodes()[1]))
	s.expect("watch", "the full node takes a send", http.StatusOK, s.send(n, s.compose(shipments[0], "payment", object{"cents": 1}), 5000).Status)

	s.await("watch", "a watcher that reads nothing loses its seat", 35*time.Second, func() bool { return admits(n) })
	s.expect("watch", "it had its 30 s", true, time.Since(began) >= 30*time.Second, time.Since(began))
	s.expect("watch", "only its seat was freed", false, admits(n))
	patience := time.AfterFunc(10*time.Second, leave)
	bytes, err := io.Copy(io.Discard, stalled.Body)
	s.expect("watch", "its stream was ended, short of the history", true, patience.Stop() && bytes < turns*noteBytes, fmt.Sprint(bytes, " ", err))

	leave()
	ctx = context.Background()
	s.await("watch", "those who leave free their seats", 5*time.Second, func() bool { return admits(n) })
	s.finish()
}
