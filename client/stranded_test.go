package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

// tally counts the requests for actors that reach each node.
type tally struct {
	mu       sync.Mutex
	requests [standin.Nodes]int
}

func (t *tally) count(node int, _ http.ResponseWriter, r *http.Request) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.Method == http.MethodPost || r.URL.Path != "/v1/cluster" && r.URL.Path != "/v1/cluster/routes" {
		t.requests[node]++
	}
	return false
}

// take returns the counts, and begins again.
func (t *tally) take() (byNode [standin.Nodes]int, all int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	byNode, t.requests = t.requests, byNode
	for _, n := range byNode {
		all += n
	}
	return byNode, all
}

// strand has shard 0 refuse every send, and the routes say so.
func (w *world) strand(t *tally) {
	w.Play(standin.Script{Request: t.count, Stranded: func(shard int) bool { return shard == 0 }, Before: func(_ int, s *api.Send) *api.Error {
		if standin.ShardOf(s.Actor()) == 0 {
			return scripted(api.CodeUnavailable)
		}
		return nil
	}})
}

func (w *world) sendToMany(shard, actors int) (all []*sent) {
	for i := range actors {
		all = append(all, w.send(w.Context(), keyOn(shard, i), "a", client.InOrder))
	}
	return all
}

func TestStrandedShardIsLeftAloneAndThenGetsItsBacklogInBatches(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		var seen tally
		w.strand(&seen)
		waiting := w.sendToMany(0, 3000)
		time.Sleep(5 * time.Second)
		seen.take()
		time.Sleep(time.Minute)
		if _, n := seen.take(); n == 0 || n > 15 {
			w.Errorf("a minute took %d requests; want one every 4 to 8 s", n)
		}

		w.Play(standin.Script{Request: seen.count})
		healed := time.Now()
		for _, s := range waiting {
			s.want(nil)
		}
		if byNode, n := seen.take(); time.Since(healed) > 1500*time.Millisecond || n > 20 || byNode[0] < n-1 {
			w.Errorf("the backlog took %v, and these requests to its host and the others: %v", time.Since(healed), byNode)
		}
	})
}

func TestShardThatTheRoutesWronglyCallStrandedIsStillTried(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.strand(new(tally))
		waiting := w.sendToMany(0, 100)
		time.Sleep(20 * time.Second)
		w.Play(standin.Script{Stranded: func(int) bool { return true }})
		for _, s := range waiting {
			s.want(nil).within(29 * time.Second)
		}
	})
}

func TestReadsOfAStrandedShardShareTheirTrials(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		var seen tally
		w.Play(standin.Script{Stranded: func(int) bool { return true }, Request: func(node int, rw http.ResponseWriter, r *http.Request) bool {
			if seen.count(node, rw, r); r.URL.Path == "/v1/cluster" || r.URL.Path == "/v1/cluster/routes" {
				return false
			}
			http.Error(rw, `{"status": 503, "code": "unavailable"}`, http.StatusServiceUnavailable)
			return true
		}})
		var readers sync.WaitGroup
		for i := range 400 {
			readers.Go(func() {
				if _, err := w.c.Read(w.Context(), "shipment", strconv.Itoa(i)); err != nil {
					w.Error(err)
				}
			})
		}
		time.Sleep(time.Minute)
		seen.take()
		time.Sleep(time.Minute)
		if _, n := seen.take(); n > 10*60 {
			w.Errorf("400 reads made %d requests in a minute", n)
		}
		w.Play(standin.Script{})
		healed := time.Now()
		if readers.Wait(); time.Since(healed) > 1500*time.Millisecond {
			w.Errorf("they ended %v after the heal", time.Since(healed))
		}
	})
}

// slowNodes stands before the nodes, and has them all share one slow processor.
type slowNodes struct {
	http.RoundTripper
	perSend time.Duration
	away    map[string]time.Duration // by IP: what the way there and back adds
	idle    bool                     // it is the handler that is slow, so they report no queue

	mu             sync.Mutex
	busyUntil      time.Time
	open, mostOpen int
}

func (s *slowNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		return s.RoundTripper.RoundTrip(r)
	}
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	sends := bytes.Count(body, []byte(`"key"`))
	if framed, err := api.DecodeChains(body); err == nil {
		sends = len(framed)
	}
	s.mu.Lock()
	wait := max(time.Until(s.busyUntil), 0) + time.Duration(sends)*s.perSend
	s.busyUntil, s.open, s.mostOpen = time.Now().Add(wait), s.open+1, max(s.mostOpen, s.open+1)
	queued, idle := wait, s.idle
	wait += s.away[r.URL.Hostname()]
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.open--
	}()
	time.Sleep(wait)
	resp, err := s.RoundTripper.RoundTrip(r)
	if err == nil && !idle {
		resp.Header.Set(api.HeaderQueue, strconv.FormatInt(queued.Milliseconds(), 10))
	}
	return resp, err
}

func behindSlowNodes(t *testing.T, test func(*world, *slowNodes)) {
	var cluster *standin.Cluster
	slow := &slowNodes{RoundTripper: &http.Transport{
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return cluster.Dial(ctx, address) },
		DisableKeepAlives: true,
	}}
	inWorld(t, client.Config{Transport: slow}, func(w *world) {
		cluster = w.Cluster
		w.warm()
		test(w, slow)
	})
}

// healAndSendFresh ends the stranding on slow nodes, and wants fresh messages answered meanwhile.
func (w *world) healAndSendFresh(slow *slowNodes) {
	slow.mu.Lock()
	slow.perSend = 2 * time.Millisecond // so a backlog of 4,000 is 8 s of work
	slow.mu.Unlock()

	w.Play(standin.Script{})
	for i := range 20 {
		w.send(w.Context(), keyOn(standin.Nodes, i), "a", client.InOrder).want(nil).within(time.Second)
		time.Sleep(100 * time.Millisecond)
	}
}

func TestBacklogLeavesRoomForFreshMessages(t *testing.T) {
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		w.strand(new(tally))
		waiting := w.sendToMany(0, 4000)
		time.Sleep(10 * time.Second)
		w.healAndSendFresh(slow)
		for _, s := range waiting {
			s.want(nil).within(20 * time.Second)
		}
	})
}

// One actor has most of the backlog, and was the first to wait.
func TestBacklogOfABusyActorKeepsItsPaceAndLetsOthersIn(t *testing.T) {
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		w.strand(new(tally))
		var busy []*sent
		for i := range 4000 {
			busy = append(busy, w.send(w.Context(), keyOn(0, 0), strconv.Itoa(i), client.InOrderNew))
		}
		time.Sleep(5 * time.Second)
		var quiet []*sent
		for i := range 20 {
			quiet = append(quiet, w.send(w.Context(), keyOn(0, 1+i), "a", client.InOrder))
		}
		time.Sleep(5 * time.Second)
		w.healAndSendFresh(slow)
		for _, s := range quiet {
			s.want(nil).within(7 * time.Second)
		}
		for _, s := range busy {
			s.want(nil).within(20 * time.Second)
		}
	})
}

// A second request could only wait at the host for the first.
func TestBacklogOfOneActorGoesInOneGrowingBatchAtATime(t *testing.T) {
	oneAtATime(t, true, 490, 100*time.Microsecond, 6) // too few for a full batch
	oneAtATime(t, true, 3000, 2*time.Millisecond, 15) // too slow for one
}

// Here the node says that the work waited for its processors. It refuses what has waited
// for 500 ms, so the window keeps to 100.
func TestBacklogOfOneActorOnABusyNodeGoesOneWindowAtATime(t *testing.T) {
	oneAtATime(t, false, 490, 100*time.Microsecond, 6)
	oneAtATime(t, false, 3000, 2*time.Millisecond, 62)
}

// The host idles for a round trip between those batches.
func TestBacklogOfOneActorKeepsItsHostBusy(t *testing.T) {
	const messages, perSend = 3000, 2 * time.Millisecond
	for roundTrip, leastPercent := range map[time.Duration]time.Duration{2 * time.Millisecond: 97, 20 * time.Millisecond: 80} {
		behindSlowNodes(t, func(w *world, slow *slowNodes) {
			w.strand(new(tally))
			waiting := w.chain(keyOn(0, 0), numbered(messages)...)
			time.Sleep(10 * time.Second)
			slow.mu.Lock()
			slow.perSend = perSend
			slow.away = map[string]time.Duration{standin.IP(0): roundTrip, standin.IP(1): roundTrip, standin.IP(2): roundTrip}
			slow.mu.Unlock()

			w.Play(standin.Script{})
			waiting[0].want(nil)
			began := time.Now()
			for _, s := range waiting {
				s.want(nil)
			}
			if took := time.Since(began); took > messages*perSend*100/leastPercent {
				w.Errorf("from %v away it took %v", roundTrip, took)
			}
		})
	}
}

func oneAtATime(t *testing.T, idle bool, messages int, perSend time.Duration, requests int) {
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		var seen tally
		w.strand(&seen)
		waiting := w.chain(keyOn(0, 0), numbered(messages)...)
		time.Sleep(10 * time.Second)
		seen.take()
		slow.mu.Lock()
		slow.perSend, slow.idle, slow.mostOpen = perSend, idle, 0
		slow.mu.Unlock()

		w.Play(standin.Script{Request: seen.count})
		for _, s := range waiting {
			s.want(nil)
		}
		if _, n := seen.take(); n > requests || slow.mostOpen > 1 {
			w.Errorf("it took %d requests, up to %d at once", n, slow.mostOpen)
		}
	})
}

// Each is sent more than one request a round trip can carry.
func TestBusyActorsCatchUpAfterAShortFault(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		const roundTrip = 200 * time.Millisecond
		w.slowTo(roundTrip)
		w.trickle("a", 5*time.Second)
		keys, n := []string{keyOn(0, 0), keyOn(0, 1)}, 0
		stream := func(d time.Duration) (last *sent) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				for range 60 {
					n++
					last = w.send(w.Context(), keys[n%2], strconv.Itoa(n), client.InOrderNew)
				}
			}
			return last
		}
		w.strand(new(tally))
		stream(2 * time.Second)
		w.Play(standin.Script{})
		stream(15 * time.Second).want(nil).within(2 * roundTrip)
	})
}

func TestBacklogFromAfarGoesInLargeBatchesToo(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.slowTo(800 * time.Millisecond)
		w.trickle("a", 10*time.Second)
		w.strand(new(tally))
		waiting := w.sendToMany(0, 3000)
		time.Sleep(20 * time.Second)
		w.Play(standin.Script{})
		for _, s := range waiting {
			s.want(nil).within(32 * time.Second)
		}
	})
}

func TestBacklogFromAfarDoesNotSwampASlowNode(t *testing.T) {
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		slow.mu.Lock()
		slow.away = map[string]time.Duration{standin.IP(0): 800 * time.Millisecond}
		slow.mu.Unlock()
		time.Sleep(11 * time.Minute) // for the client to forget how near it was
		w.trickle("a", 5*time.Second)
		w.strand(new(tally))
		var waiting []*sent
		for i := range 100 {
			waiting = append(waiting, w.chain(keyOn(0, i), numbered(300)...)...)
		}
		time.Sleep(30 * time.Second)
		slow.mu.Lock()
		slow.perSend = 500 * time.Microsecond // so the backlog is 15 s of work
		slow.mu.Unlock()
		w.Play(standin.Script{})
		for _, s := range waiting {
			s.want(nil).within(70 * time.Second)
		}
	})
}

// The routes may hear of a host's return before the host itself is sure of it.
func TestHostOfAShardThatIsBackIsSoonProbedAgain(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		var seen tally
		var unready atomic.Bool
		request := func(node int, rw http.ResponseWriter, r *http.Request) bool {
			if node == 1 && unready.Load() {
				http.Error(rw, `{"status": 503, "code": "minority"}`, http.StatusServiceUnavailable)
				return true
			}
			return seen.count(node, rw, r)
		}
		unready.Store(true)
		w.Play(standin.Script{Request: request, Stranded: func(shard int) bool { return shard == 1 }, Before: func(int, *api.Send) *api.Error {
			return scripted(api.CodeUnavailable)
		}})
		first := w.send(w.Context(), keyOn(1, 0), "a", client.InOrder)
		time.Sleep(time.Minute)
		w.Play(standin.Script{Request: request})
		first.want(nil)

		unready.Store(false)
		for i := range 10 {
			seen.take()
			w.send(w.Context(), keyOn(1, i), "b", client.InOrder).want(nil)
			time.Sleep(50 * time.Millisecond)
		}
		if byNode, n := seen.take(); byNode[1] != n {
			w.Errorf("half a second after the host was ready, the requests still went to %v", byNode)
		}
	})
}

func TestBacklogMovesToItsHostInOrderOnceThatIsKnown(t *testing.T) {
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		const actors = 100
		ids := numbered(40)
		w.strand(new(tally))
		var waiting []*sent
		for i := range actors {
			waiting = append(waiting, w.chain(keyOn(0, i), ids...)...)
		}
		time.Sleep(10 * time.Second)
		slow.mu.Lock()
		slow.perSend = 5 * time.Millisecond // so the backlog is 20 s of work
		slow.mu.Unlock()

		w.Play(standin.Script{Advertise: func(node int) string { return []string{"", w.URLs[1], w.URLs[2]}[node] }})
		time.Sleep(3 * time.Second)
		var seen tally
		w.Play(standin.Script{Request: seen.count})
		time.Sleep(8 * time.Second) // for new routes
		if byNode, n := seen.take(); byNode[0] == n {
			w.Fatal("the backlog never went by another node")
		}
		for _, s := range waiting {
			s.want(nil)
		}
		if byNode, n := seen.take(); n == 0 || byNode[0] < n {
			w.Errorf("the rest took these requests to its host and the others: %v", byNode)
		}
		for i := range actors {
			w.wantTurns(keyOn(0, i), ids...)
		}
	})
}

func TestFloodWaitsInTheClientAndNotAtTheNode(t *testing.T) {
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		slow.mu.Lock()
		slow.perSend = 200 * time.Microsecond // so it is 4 s of work
		slow.mu.Unlock()
		for _, s := range w.sendToMany(0, 20_000) {
			if s.want(nil).within(5 * time.Second); s.ack.Duplicate {
				w.Fatal("a message was sent twice")
			}
		}
		if slow.mostOpen > 16 {
			w.Errorf("%d requests were open at once", slow.mostOpen)
		}
	})
}

func TestFullBatchesOfStuckActorsKeepNoOthersOut(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
			if standin.ShardOf(s.Actor()) == 0 {
				return standin.Hang
			}
			return nil
		}})
		for i := range 8 {
			w.chain(keyOn(0, i), numbered(1024)...)
		}
		time.Sleep(100 * time.Millisecond)
		w.send(w.Context(), keyOn(standin.Nodes, 0), "a", client.InOrder).want(nil).within(prompt)
	})
}

// When nodes are overloaded every shard times out, and more requests would keep it so.
func TestFailingShardsShareTheirRequests(t *testing.T) {
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		w.Play(standin.Script{Before: func(int, *api.Send) *api.Error { return standin.Hang }})
		for shard := range standin.Shards {
			w.sendToMany(shard, 100)
		}
		time.Sleep(3 * time.Second)
		slow.mu.Lock()
		slow.mostOpen = 0
		slow.mu.Unlock()
		time.Sleep(10 * time.Second)
		slow.mu.Lock()
		defer slow.mu.Unlock()
		if slow.mostOpen > 2*standin.Nodes {
			w.Errorf("%d requests were open at once", slow.mostOpen)
		}
	})
}
