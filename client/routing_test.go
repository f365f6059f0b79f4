package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/standin"
)

// prompt is a few round trips on the test network.
const prompt = 5 * time.Millisecond

// sendToAll sends to each shard in turn, and wants every answer promptly.
func (w *world) sendToAll(id string) {
	w.Helper()
	for shard := range standin.Shards {
		w.send(w.Context(), keyOn(shard, 0), id, client.InOrder).want(nil).within(prompt)
	}
}

func (w *world) wantDirect(id string) {
	w.Helper()
	w.Play(standin.Script{Before: func(node int, s *api.Send) *api.Error {
		if host := standin.HostOf(s.Actor()); node != host {
			w.Errorf("%s went to node %d, and its host is %d", s.Key, node, host)
		}
		return nil
	}})
	w.sendToAll(id)
	w.Play(standin.Script{})
}

func TestFindsEachHostFromOneSeed(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.wantDirect("a")
	})
}

func TestUnusableAdvertisedURLsCostNothing(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.Net.PowerOff("10.9.9.9")
		w.Play(standin.Script{
			Advertise: func(node int) string { return []string{"", "http://10.9.9.9:7700", w.URLs[2]}[node] },
			Request: func(node int, rw http.ResponseWriter, r *http.Request) bool {
				if node == 2 && r.URL.Path != "/v1/cluster" {
					w.Errorf("%s went to a node of another cluster", r.URL)
				} else if node == 2 {
					_, _ = rw.Write([]byte(`{"id": "another", "in_majority": true}`))
				}
				return node == 2
			},
		})
		for i := range 30 {
			w.sendToAll(strconv.Itoa(i))
			time.Sleep(500 * time.Millisecond)
		}
	})
}

func TestLeavesAFailedNodeAndReturnsToIt(t *testing.T) {
	seed := standin.IP(0) // the only node that the client was told of
	for name, fault := range map[string]struct {
		do, undo func(*memnet.Net)
		limit    time.Duration
	}{
		"paused": {func(n *memnet.Net) { n.Freeze(seed) }, func(n *memnet.Net) { n.Thaw(seed) }, 1500 * time.Millisecond},
		"cut":    {func(n *memnet.Net) { n.Cut([]string{seed}, []string{"10.0.1.1"}) }, (*memnet.Net).Heal, 1500 * time.Millisecond},
		"killed": {func(n *memnet.Net) { n.Crash(seed) }, nil, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, client.Config{}, func(w *world) {
				w.warm()
				fault.do(w.Net)
				s, start := w.send(w.Context(), keyOn(0, 0), "first", client.InOrder), time.Now()
				if _, err := w.c.Read(w.Context(), "shipment", keyOn(0, 0)); err != nil || time.Since(start) > fault.limit {
					w.Fatalf("a read took %v: %v", time.Since(start), err)
				}
				s.want(nil).within(fault.limit)

				for i := range 20 { // it is paid for once
					w.sendToAll("down" + strconv.Itoa(i))
					time.Sleep(500 * time.Millisecond)
				}
				if fault.undo != nil {
					fault.undo(w.Net)
					for i := range 12 {
						w.sendToAll("back" + strconv.Itoa(i))
						time.Sleep(500 * time.Millisecond)
					}
					w.wantDirect("last")
				}
			})
		})
	}
}

func TestBatchesGrowWithLoadAndAddNoWaitWithout(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond})
		w.send(w.Context(), "box", "alone", client.InOrder).want(nil).within(2*time.Millisecond + 200*time.Microsecond)

		requests := 0
		w.Play(standin.Script{Request: func(int, http.ResponseWriter, *http.Request) bool { requests++; return false }})
		for i := range 5000 {
			w.send(w.Context(), "box-"+strconv.Itoa(i), "a", client.InOrder)
		}
		if err := w.c.Flush(w.Context()); err != nil || requests > 50 {
			w.Fatalf("5000 messages took %d requests: %v", requests, err)
		}
	})
}

func TestStrandedShardSlowsNoOther(t *testing.T) {
	inWorld(t, client.Config{MaxPendingBytes: 500_000}, func(w *world) {
		w.warm()
		const stranded, neighbour = 0, standin.Nodes // on one host
		attempts := 0
		w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
			if standin.ShardOf(s.Actor()) == stranded {
				attempts++
				return standin.Hang
			}
			return nil
		}})
		waiting := []*sent{w.send(w.Context(), keyOn(stranded, 0), "a", client.InOrder)}
		time.Sleep(time.Second) // until its first failure, nothing marks it out

		turnedAway := 0
		for i := 1; i <= 3000; i++ {
			s := w.send(w.Context(), keyOn(stranded, i), "a", client.InOrder)
			select {
			case <-s.done:
				s.want(ended(client.ErrBacklog, false))
				turnedAway++
			default:
				waiting = append(waiting, s)
			}
			w.send(w.Context(), keyOn(neighbour, i), "a", client.InOrder).want(nil).within(prompt)
			time.Sleep(5 * time.Millisecond)
		}
		if turnedAway == 0 || len(waiting) < 1000 {
			w.Errorf("%d messages wait and %d were turned away", len(waiting), turnedAway)
		}

		w.Play(standin.Script{})
		healed := time.Now()
		for _, s := range waiting {
			s.want(nil)
		}
		if took := time.Since(healed); took > 1500*time.Millisecond || attempts > 20_000 {
			w.Errorf("they went through %v after the heal, and %d attempts before it", took, attempts)
		}
	})
}

func TestStuckActorSlowsNoOtherInItsShard(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Play(failing("stuck", 1000, standin.Hang))
		w.chain(keyOn(0, 0), "stuck")
		slow := 0
		for i := range 1000 {
			if w.send(w.Context(), keyOn(0, 1), strconv.Itoa(i), client.InOrder).want(nil).took > prompt {
				slow++
			}
			time.Sleep(10 * time.Millisecond)
		}
		if slow > 0 {
			w.Errorf("%d messages were held up", slow)
		}
	})
}

func TestRetryAfterIsHonoured(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		start := time.Now()
		w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			if since := time.Since(start); since > prompt || r.URL.Path == "/v1/cluster/routes" {
				return false
			}
			rw.Header().Set("Retry-After", "3")
			rw.WriteHeader(http.StatusTooManyRequests)
			_, _ = rw.Write([]byte(`{"status": 429, "code": "overloaded"}`))
			return true
		}})
		a, b := w.send(w.Context(), "one", "a", client.InOrder), w.send(w.Context(), "two", "b", client.InOrder)
		if _, err := w.c.Read(w.Context(), "shipment", "one"); err != nil || time.Since(start) < 3*time.Second {
			w.Errorf("a read came back after %v: %v", time.Since(start), err)
		}
		if min(a.want(nil).took, b.want(nil).took) < 3*time.Second || (a.took-b.took).Abs() < prompt {
			w.Errorf("they came back after %v and %v; want later than 3s, and not together", a.took, b.took)
		}
	})
}

func TestAnswersThatAreNotKeelhaulsAreRetried(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		nonsense := []func(http.ResponseWriter){
			func(rw http.ResponseWriter) { http.Error(rw, "<html>", http.StatusBadGateway) },
			func(rw http.ResponseWriter) { _, _ = rw.Write([]byte(`{"results": []}`)) },
			func(rw http.ResponseWriter) { _, _ = rw.Write([]byte(`{"results": [{"sta`)) },
			func(rw http.ResponseWriter) { _, _ = rw.Write([]byte(`{"results": [{}]}`)) },
		}
		w.Play(standin.Script{Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodPost || len(nonsense) == 0 {
				return false
			}
			nonsense[0](rw)
			nonsense = nonsense[1:]
			return true
		}})
		w.chain("box", "a")[0].want(nil)
		w.wantTurns("box", "a")
	})
}

func TestSendingBlocksAtTheLimit(t *testing.T) {
	inWorld(t, client.Config{MaxPendingBytes: 1}, func(w *world) {
		w.Net.SetConditions(memnet.Conditions{Delay: 100 * time.Millisecond})
		w.chain("one", "a")
		ctx, cancel := context.WithTimeout(w.Context(), time.Millisecond)
		defer cancel()
		w.send(ctx, "two", "b", client.InOrder).want(ended(context.DeadlineExceeded, false))
		w.chain("two", "c")[0].want(nil)
		w.wantTurns("two", "c")
	})
}

func TestNothingListeningIsNotAnUnknownOutcome(t *testing.T) {
	inWorld(t, client.Config{URLs: []string{standin.IP(0) + ":1"}}, func(w *world) {
		ctx, cancel := context.WithTimeout(w.Context(), 3*time.Second)
		defer cancel()
		w.send(ctx, "box", "a", client.InOrder).want(ended(context.DeadlineExceeded, false))
	})
}

func TestCloseAnswersEveryone(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		for node := range standin.Nodes {
			w.Net.Freeze(standin.IP(node))
			defer w.Net.Thaw(standin.IP(node))
		}
		var sent []*sent
		for _, id := range []string{"a", "a", "never sent"} { // a repeat waits for its first copy
			sent = append(sent, w.send(w.Context(), "box", id, client.InOrder))
		}
		time.AfterFunc(time.Second, w.c.Close)
		if _, err := w.c.Read(w.Context(), "shipment", "box"); !errors.Is(err, client.ErrClosed) {
			w.Errorf("a read ended with %v", err)
		}
		sent[0].want(ended(client.ErrClosed, true))
		sent[2].want(ended(client.ErrClosed, false))
		w.chain("box", "late")[0].want(ended(client.ErrClosed, false))
	})
}

// The sends that a replica forwards to a dead host hang until the failover.
func TestFailoverSlowsNoSendToAnotherHost(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Net.Crash(standin.IP(0))
		w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error {
			if standin.HostOf(s.Actor()) == 0 {
				return standin.Hang
			}
			return nil
		}})
		var bystanders []*sent
		for i := range 2000 {
			w.send(w.Context(), keyOn(i%3*standin.Nodes, i), "a", client.InOrder)
			bystanders = append(bystanders, w.send(w.Context(), keyOn(1+i%2, i), "a", client.InOrder))
			time.Sleep(time.Millisecond)
		}
		for _, s := range bystanders {
			s.want(nil).within(prompt)
		}
	})
}

func TestSlowHandshakesDoNotMultiply(t *testing.T) {
	var cluster *standin.Cluster
	var slow atomic.Bool
	var dials atomic.Int32
	transport := &http.Transport{IdleConnTimeout: time.Second, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		if slow.Load() {
			dials.Add(1)
			time.Sleep(time.Second)
		}
		return cluster.Dial(ctx, address)
	}}
	inWorld(t, client.Config{Transport: transport}, func(w *world) {
		cluster = w.Cluster
		w.warm()
		time.Sleep(2 * time.Second) // for the connections to expire
		slow.Store(true)
		w.trickle("a", time.Second)
		if n := dials.Load(); n > 5*standin.Nodes {
			w.Errorf("a hundred messages began %d handshakes", n)
		}
		time.Sleep(5 * time.Second) // for the last of them
	})
}

func TestTrialsAreNotSpentOnMessagesWhoseCallersHaveLeft(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Play(standin.Script{Before: func(int, *api.Send) *api.Error { return scripted(api.CodeUnavailable) }})
		ctx, cancel := context.WithCancel(w.Context())
		for i := range 1000 {
			if w.send(ctx, keyOn(0, i), "a", client.AnyOrder); i == 0 {
				time.Sleep(time.Second) // for the breaker to open
			}
		}
		cancel()
		w.Play(standin.Script{})
		w.send(w.Context(), keyOn(0, 0), "b", client.InOrder).want(nil).within(time.Second)
	})
}

// mirroring is a caller's transport that also sends each request elsewhere, afterwards, and gets no connection there.
type mirroring struct{ *http.Transport }

func (m mirroring) RoundTrip(request *http.Request) (*http.Response, error) {
	if httptrace.ContextClientTrace(request.Context()) != nil {
		time.AfterFunc(time.Second, func() {
			mirror, _ := http.NewRequestWithContext(context.WithoutCancel(request.Context()), http.MethodGet, "http://10.0.0.1:1", nil)
			_, _ = m.Transport.RoundTrip(mirror)
		})
	}
	return m.Transport.RoundTrip(request)
}

// A batch that is over must not count as one that waits for a connection, or no other would ever start.
func TestBugLateTraceStopsASender(t *testing.T) {
	transport := new(http.Transport)
	inWorld(t, client.Config{Transport: mirroring{transport}}, func(w *world) {
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return w.Dial(ctx, address) }
		defer transport.CloseIdleConnections()
		for _, id := range []string{"a", "b", "c", "d"} {
			ctx, cancel := context.WithTimeout(w.Context(), 15*time.Second)
			w.send(ctx, "box", id, client.InOrder).want(nil)
			cancel()
			time.Sleep(2 * time.Second)
		}
	})
}
