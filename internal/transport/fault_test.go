package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// untilFlowing posts and calls from a to b every 20 ms, and returns how long it
// took until a fresh one of each had got through.
func untilFlowing(a, b *testNode, limit time.Duration) time.Duration {
	began := time.Now()
	mark := began.String()
	var answered atomic.Bool
	for posted := false; !(posted && answered.Load()) && time.Since(began) < limit; {
		a.Post(b.cfg.Self, KindRaft, []byte(mark))
		a.Go(b.cfg.Self, kindEcho, nil, time.Time{}, func(_ []byte, err error) {
			if err == nil {
				answered.Store(true)
			}
		})
		time.Sleep(20 * time.Millisecond)
		for len(b.posts) > 0 {
			posted = string(<-b.posts) == mark || posted
		}
	}
	return time.Since(began)
}

func TestTrafficResumesSoonAfterAFault(t *testing.T) {
	faults := map[string]func(n *memnet.Net, a, b string){
		"cut":      func(n *memnet.Net, a, b string) { n.Cut([]string{a}, []string{b}) },
		"cut out":  func(n *memnet.Net, a, b string) { n.CutOneWay([]string{a}, []string{b}) },
		"cut back": func(n *memnet.Net, a, b string) { n.CutOneWay([]string{b}, []string{a}) },
		"pause":    func(n *memnet.Net, _, b string) { n.Freeze(b) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			var worst time.Duration
			for length := 100 * time.Millisecond; length < 8*time.Minute; length = length * 3 / 2 {
				withPair(t, func(t *testing.T, network *memnet.Net, a, b *testNode) {
					untilFlowing(a, b, time.Second)
					fault(network, a.ip, b.ip)
					untilFlowing(a, b, length)
					network.Heal()
					network.Thaw(b.ip)
					took := untilFlowing(a, b, time.Hour)
					if worst = max(worst, took); took > 1500*time.Millisecond {
						t.Errorf("after a fault of %v, traffic took %v to resume", length, took)
					}
				})
			}
			t.Logf("longest wait: %v", worst)
		})
	}
}

func TestSilentPeerFailsCallsAndThenFailsFast(t *testing.T) {
	withPair(t, func(t *testing.T, network *memnet.Net, a, b *testNode) {
		a.wantCall(t, 2, kindEcho)
		network.Freeze(b.ip)
		began := time.Now()
		if err := a.wantCall(t, 2, kindEcho, errSilent); errors.Is(err, ErrNotSent) {
			t.Fatalf("a call that left is reported as %v", err)
		}
		if took := time.Since(began); took < time.Second || took > 1300*time.Millisecond {
			t.Errorf("noticed after %v", took)
		}
		for range 30 {
			began = time.Now()
			a.wantCall(t, 2, kindEcho, ErrNotSent)
			if took := time.Since(began); took > 0 || a.Refused(2) {
				t.Fatalf("failed after %v, refused: %v", took, a.Refused(2))
			}
			time.Sleep(time.Second)
		}
	})
}

func TestCrashIsKnownAtOnceAndForgottenOnReturn(t *testing.T) {
	withPair(t, func(t *testing.T, network *memnet.Net, a, b *testNode) {
		a.Post(2, KindRaft, nil)
		time.Sleep(10 * time.Second)
		network.Crash(b.ip)
		time.Sleep(time.Millisecond)
		if !a.Refused(2) || a.Post(2, KindRaft, nil) {
			t.Fatal("the crash went unnoticed")
		}
		time.Sleep(3 * time.Second)

		b = startNode(t, network, 2)
		b.Post(1, KindRaft, nil)
		<-a.posts
		if a.Refused(2) || !a.Post(2, KindRaft, nil) {
			t.Fatal("a node that has just posted still counts as down")
		}
		<-b.posts
	})
}

func TestIdleConnectionsGoAway(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, b *testNode) {
		goroutines := func() int {
			synctest.Wait()
			stacks := make([]byte, 1<<20)
			return strings.Count(string(stacks[:runtime.Stack(stacks, true)]), "synctest bubble")
		}
		before := goroutines()
		untilFlowing(a, b, time.Second)
		a.Post(3, KindRaft, nil) // nobody is there
		time.Sleep(2*idlePeriod + time.Second)
		if left := goroutines() - before; left != 0 {
			t.Errorf("%d goroutines are left", left)
		}
		a.wantCall(t, 2, kindEcho)
	})
}

// A post that takes far longer than the silence limit must not look like silence.
func TestBulkOnASlowLink(t *testing.T) {
	withPair(t, func(t *testing.T, network *memnet.Net, a, b *testNode) {
		network.SetConditions(memnet.Conditions{Delay: 200 * time.Millisecond})
		a.Post(2, KindRaft, make([]byte, 16<<20))
		select {
		case <-b.posts:
		case <-time.After(time.Minute):
			t.Fatal("the post never arrived")
		}
	})
}

// Whatever happens, each call ends exactly once, is handled at most once, and is
// not handled if it was reported as not sent.
func TestCallsUnderRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			const calls = 2000
			var handled, ended, unsent [calls]atomic.Int32
			network, random := memnet.New(seed), env.Seeded(seed, 0)
			a, b := startNode(t, network, 1), startNode(t, network, 2)
			b.HandleCall(KindStats, func(_ ident.Node, payload []byte, answer func([]byte)) {
				handled[len(payload)].Add(1)
				time.AfterFunc(30*time.Millisecond, func() { answer(nil) })
			})
			faults := []func(){
				func() { network.Reset(b.ip) },
				func() { network.Freeze(b.ip) },
				func() { network.CutOneWay([]string{b.ip}, []string{a.ip}) },
				func() { network.Degrade([]string{a.ip}, []string{b.ip}, memnet.Conditions{Loss: 0.3}) },
			}
			for i := range calls {
				switch random.IntN(100) {
				case 0, 1:
					faults[random.IntN(len(faults))]()
				case 2:
					network.Heal()
					network.Thaw(b.ip)
				}
				a.Go(2, KindStats, make([]byte, i), time.Now().Add(time.Duration(i)*time.Millisecond), func(_ []byte, err error) {
					ended[i].Add(1)
					if errors.Is(err, ErrNotSent) {
						unsent[i].Add(1)
					}
				})
				time.Sleep(time.Duration(random.IntN(3)) * 20 * time.Millisecond)
			}
			a.Close()
			network.Heal()
			network.Thaw(b.ip)
			time.Sleep(5 * time.Minute)
			for i := range calls {
				if h, e, u := handled[i].Load(), ended[i].Load(), unsent[i].Load(); e != 1 || h+u > 1 {
					t.Fatalf("seed %d, call %d: handled %d times, ended %d, not sent %d", seed, i, h, e, u)
				}
			}
		})
	}
}

func TestGarbageIsRejectedWithAReason(t *testing.T) {
	greeting := hello{version: version, purpose: forPosts, from: 9, to: 2}
	post := frame{typ: framePost, kind: KindRaft, payload: []byte("payload")}.appendTo(nil)
	after := func(b []byte) string { return string(greeting.encode()) + string(b) }
	damage := func(b []byte, at int) []byte {
		b = append([]byte(nil), b...)
		b[at] ^= 0x80
		return b
	}
	for want, sent := range map[string]string{
		"--http port":         "GET / HTTP/1.1\r\n",
		"too slow":            magic,
		"handshake fails":     string(damage(greeting.encode(), 20)),
		"no protocol version": string(hello{purpose: forPosts, to: 2}.encode()),
		"the limit is":        after(damage(post, 4)),
		"frame fails":         after(damage(post, headerSize)),
		"does not belong":     after(frame{typ: frameAnswer}.appendTo(nil)),
	} {
		t.Run(want, func(t *testing.T) {
			withPair(t, func(t *testing.T, network *memnet.Net, a, b *testNode) {
				c := must(network.Host("10.0.0.9").Dial(t.Context(), b.ip+":7001"))
				c.Write([]byte(sent))
				io.Copy(io.Discard, c) // until it is closed
				if log := b.logged(); !strings.Contains(log, want) || len(b.posts) > 0 {
					t.Errorf("%d posts got through, and the log says: %s", len(b.posts), log)
				}
				a.wantCall(t, 2, kindEcho)
			})
		})
	}
}

func TestSlowStrangersLockNobodyOut(t *testing.T) {
	withPair(t, func(t *testing.T, network *memnet.Net, a, b *testNode) {
		var strangers []net.Conn
		for range 3 * env.MaxLobby {
			strangers = append(strangers, must(network.Host("10.0.0.9").Dial(context.Background(), b.ip+":7001")))
		}
		a.wantCall(t, 2, kindEcho)
		var open int
		for _, c := range strangers {
			if _, err := fmt.Fprint(c, "K"); err == nil {
				c.SetReadDeadline(time.Now().Add(time.Microsecond))
				if _, err := c.Read(make([]byte, 1)); err != io.EOF {
					open++
				}
			}
		}
		if lines := strings.Count(b.logged(), "\n"); open > env.MaxLobby || lines != 1 {
			t.Errorf("%d strangers are connected, and caused %d log lines", open, lines)
		}
	})
}

func failedDials(n *testNode) float64 {
	for _, family := range must(n.cfg.Env.Metrics.Gather()) {
		if family.GetName() == "keelhaul_transport_failed_dials_total" {
			return family.Metric[0].GetCounter().GetValue()
		}
	}
	panic("failed dials are not counted")
}

func TestPeerThatGossipHoldsDeadIsSeldomDialled(t *testing.T) {
	withPair(t, func(t *testing.T, network *memnet.Net, a, b *testNode) {
		network.Cut([]string{a.ip}, []string{b.ip})
		a.mourns.Store(true)
		untilFlowing(a, b, 10*time.Second)
		before := failedDials(a)
		untilFlowing(a, b, time.Minute)
		if dials := failedDials(a) - before; dials == 0 || dials > 2*15 {
			t.Errorf("posts and calls dialled %v times in a minute", dials)
		}

		network.Heal()
		a.mourns.Store(false)
		if took := untilFlowing(a, b, time.Minute); took > 1500*time.Millisecond {
			t.Errorf("traffic flowed %v after gossip thought again", took)
		}
	})
}

func TestHealDialsNoPeerThatWasOnlyAskedOnce(t *testing.T) {
	withPair(t, func(t *testing.T, network *memnet.Net, a, b *testNode) {
		network.Cut([]string{a.ip}, []string{b.ip})
		a.mourns.Store(true)
		a.wantCall(t, 2, kindEcho, ErrNotSent)
		time.Sleep(time.Second)

		network.Heal()
		a.mourns.Store(false)
		time.Sleep(10 * time.Second)
		var open dto.Metric
		if a.metrics.connections.Write(&open); open.Gauge.GetValue() > 0 {
			t.Errorf("%v connections are open, with nothing to send", open.Gauge.GetValue())
		}
		a.wantCall(t, 2, kindEcho)
	})
}
