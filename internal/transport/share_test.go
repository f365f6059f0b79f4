package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/test/memnet"
)

// converse has node 1 post to node 2 and get a post back, at the pace of Raft's beats.
func converse(t *testing.T, a, b *testNode) {
	t.Helper()
	for range 5 {
		time.Sleep(500 * time.Millisecond)
		a.Post(2, KindRaft, []byte("beat"))
		<-b.posts
		b.Post(1, KindRaft, []byte("answer"))
		if got := <-a.posts; string(got) != "answer" {
			t.Fatalf("got %q", got)
		}
	}
}

func dialled(n *testNode) bool {
	synctest.Wait()
	posts := n.peer(1).posts
	posts.mu.Lock()
	defer posts.mu.Unlock()
	return posts.running
}

func TestPostsShareAConnectionOnlyWhileItIsHeardFrom(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, b *testNode) {
		if converse(t, a, b); dialled(b) {
			t.Fatal("the second node dialled a connection of its own")
		}
		time.Sleep(shareFor)
		b.Post(1, KindRaft, []byte("later"))
		if <-a.posts; !dialled(b) {
			t.Fatal("it posted on a connection that nobody watches")
		}
	})
}

func TestCrashIsKnownAtOnceToTheEndThatDidNotDial(t *testing.T) {
	withPair(t, func(t *testing.T, network *memnet.Net, a, b *testNode) {
		converse(t, a, b)
		network.Crash(a.ip)
		if time.Sleep(time.Millisecond); !b.Refused(1) {
			t.Fatal("the crash went unnoticed")
		}
	})
}

func TestPeerThatPostsAtEveryBeatIsNotPingedUntilItStops(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, b *testNode) {
		converse(t, a, b)
		synctest.Wait()
		before := a.framesSent()
		const beats = 10
		for range beats {
			a.Post(2, KindRaft, []byte("beat"))
			time.Sleep(490 * time.Millisecond)
			b.Post(1, KindRaft, []byte("beat"))
			time.Sleep(10 * time.Millisecond)
		}
		if pings := a.framesSent() - before - beats; pings != 0 {
			t.Fatalf("it sent %v pings", pings)
		}
		a.Post(2, KindRaft, []byte("beat"))
		time.Sleep(2 * silenceLimit * tick)
		if pings := a.framesSent() - before - beats - 1; pings != 1 || !a.Post(2, KindRaft, nil) {
			t.Fatalf("it sent %v pings to a peer that had fallen quiet, or gave it up", pings)
		}
	})
}

func (n *testNode) framesSent() float64 {
	for _, family := range must(n.cfg.Env.Metrics.Gather()) {
		if family.GetName() == "keelhaul_transport_sent_frames_total" {
			return family.Metric[0].Counter.GetValue()
		}
	}
	return 0
}
