//go:build life

// Package life_test plays one cluster's life on real processes: the last release fills it, it is upgraded by a stop
// of all nodes, and it is broken while the sweep runs and readers follow the feed. All that clients saw is then
// held against the actors' histories. It takes minutes, and needs root:
//
//	go test -tags life ./test/life -v -timeout 20m
package life_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/released"
)

var (
	oldProgram = flag.String("old", "", "the last release's parcelwise; by default it is built")
	bin        = flag.String("bin", "", "a folder with today's parcelwise and keelhaul; by default they are built")
	midMove    = flag.Bool("mid-move", false, "against the manual, stop the old release while its shards split and move")
	logs       = flag.String("logs", "", "a folder in which to keep the nodes' logs")
)

const shards = 6 // too few for four nodes

// A life is a cluster and its clients.
type life struct {
	*testing.T
	c         *cluster.Cluster
	http      *http.Client
	transport *http.Transport
	urls      atomic.Pointer[[]string]
	bank      bank
	sent      sends
	began     time.Time
	upgraded  time.Time // when no old node ran any more
	command   string
	wrongs    sync.Map // how many of each kind
}

func TestLife(t *testing.T) {
	l := &life{T: t, began: time.Now()}
	old, program := l.programs()
	l.c = clustertest.Start(t, cluster.Config{Program: old, Dir: *logs, Shards: shards, Isolate: true, Secure: true, Payments: &l.bank,
		Args: []string{"--memory", "512MiB"}, Env: []string{"GOMAXPROCS=1"}}) // on one core the sweep lasts through the faults
	l.transport = &http.Transport{MaxIdleConnsPerHost: 64,
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return l.c.Dial(ctx, addr) }}
	l.http = l.c.Credentials.Client(l.transport.Clone())
	l.learnNodes()
	n := l.c.Nodes

	l.fill()
	stopLoad := l.startLoad()
	l.step("a rolling deploy by mistake", func() {
		must.Do(t, n[0].Terminate(t.Context()))
		l.start(program, n[0])
		for range 25 {
			if time.Sleep(200 * time.Millisecond); n[0].Get(t.Context(), "/readyz", nil) == nil {
				l.wrong("upgrade", "one new node among old ones is ready")
			}
		}
		must.Do(t, n[0].Get(t.Context(), "/healthz", nil))
		n[0].Kill()
		l.start(old, n[0])
		l.awaitWhole()
	})
	l.step("the stop, with calls in doubt and without n3", func() {
		l.bank.mute.Store(true)
		time.Sleep(2 * time.Second)
		if *midMove {
			l.grow(old)
			time.Sleep(rand.N(time.Second))
			for _, v := range l.c.Nodes {
				v.Kill()
			}
		} else {
			n[1].Kill()
			must.Do(t, n[0].Terminate(t.Context()))
			must.Do(t, n[2].Terminate(t.Context()))
		}
		l.upgraded = time.Now()
		l.start(program, l.others(n[2])...)
	})
	readers := l.startReaders()
	time.Sleep(8 * time.Second)
	l.step("n3 comes late", func() { l.start(program, n[2]); l.awaitWhole() })

	faults := []struct {
		name string
		do   func(victim *cluster.Node) (undo func() error)
	}{
		{"kill", func(v *cluster.Node) func() error { v.Kill(); return v.Start }},
		{"pause", func(v *cluster.Node) func() error { v.Pause(); return func() error { v.Resume(); return nil } }},
		{"wiped disk", func(v *cluster.Node) func() error { v.Kill(); must.Do(t, v.EmptyDisk()); return v.Start }},
		{"cut", func(v *cluster.Node) func() error {
			must.Do(t, l.c.Cut([]*cluster.Node{v}, l.others(v)))
			return l.c.Heal
		}},
		{"kill all", func(*cluster.Node) func() error {
			for _, v := range l.c.Nodes {
				v.Kill()
			}
			return func() error { l.start(program, l.c.Nodes...); return nil }
		}},
	}
	for round := range 2 {
		for i, f := range faults {
			if round == 0 && i == 1 {
				l.step("another node, and so splits", func() { l.grow(program) })
			}
			victim := l.c.Nodes[rand.IntN(len(l.c.Nodes))]
			l.step(f.name+" "+victim.Name, func() {
				undo := f.do(victim)
				time.Sleep(time.Duration(1500+rand.IntN(5000)) * time.Millisecond)
				must.Do(t, undo())
				l.awaitWhole()
			})
		}
		l.bank.mute.Store(false) // so the old release's calls were pending through a round of the sweep
	}
	l.step("bad input and tokens", l.misuseFeed)
	l.step("the end of the load", stopLoad)
	l.step("the end of the sweep", l.awaitSweep)
	l.step("settling", l.settle)
	l.step("the readers catch up", readers.finish)
	l.step("the check", func() { l.check(readers.all) })
}

// programs returns that of the last release whose values need a sweep, and today's with a feed.
func (l *life) programs() (old, today string) {
	if old = *oldProgram; old == "" {
		old = released.Release{Commit: "3d76f26"}.Build(l, "examples/parcelwise")
	}
	plain := filepath.Join(*bin, "parcelwise")
	if l.command = filepath.Join(*bin, "keelhaul"); *bin == "" {
		plain, l.command = clustertest.Build(l, "examples/parcelwise"), clustertest.Build(l, "cmd/keelhaul")
	}
	today = filepath.Join(l.TempDir(), "parcelwise")
	must.Do(l, os.WriteFile(today, fmt.Appendf(nil, "#!/bin/sh\nexec '%s' \"$@\" --feed\n", plain), 0o755))
	return old, today
}

func (l *life) step(name string, do func()) {
	var view api.Cluster
	_ = l.c.Nodes[0].Get(l.Context(), "/v1/cluster", &view) // it may be down
	l.Logf("%4.0f s  %s (%d shards, sweeping %v, %d acknowledged)", time.Since(l.began).Seconds(), name, view.Shards.Total, view.Sweeping, len(l.sent.acknowledged()))
	do()
}

// wrong reports the first few violations of each promise.
func (l *life) wrong(promise, format string, args ...any) {
	count, _ := l.wrongs.LoadOrStore(promise, new(atomic.Int64))
	if count.(*atomic.Int64).Add(1) <= 5 {
		l.Errorf("VIOLATION %s: %.700s", promise, fmt.Sprintf(format, args...))
	}
}

func (l *life) start(program string, nodes ...*cluster.Node) {
	for _, n := range nodes {
		n.Program = program
		must.Do(l, n.Start())
	}
}

// grow adds a node, and returns once a shard has split.
func (l *life) grow(program string) {
	added := must.Get(l.c.Add())
	added.Kill()
	l.start(program, added)
	l.learnNodes()
	l.await("a split", func() bool {
		var view api.Cluster
		return l.insist("/v1/cluster", nil, &view) && view.Shards.Total > shards
	})
}

func (l *life) others(than *cluster.Node) (others []*cluster.Node) {
	for _, n := range l.c.Nodes {
		if n != than {
			others = append(others, n)
		}
	}
	return others
}

func (l *life) learnNodes() {
	var urls []string
	for _, n := range l.c.Nodes {
		urls = append(urls, n.URL)
	}
	l.urls.Store(&urls)
}

func (l *life) awaitWhole() {
	ctx, cancel := context.WithTimeout(l.Context(), 2*time.Minute)
	defer cancel()
	must.Do(l, l.c.AwaitWhole(ctx))
}

func (l *life) await(what string, done func() bool) {
	for end := time.Now().Add(2 * time.Minute); !done(); time.Sleep(300 * time.Millisecond) {
		if time.Now().After(end) {
			l.wrong("progress", "two minutes were not enough for %s", what)
			return
		}
	}
}

func (l *life) awaitSweep() {
	l.await("the sweep", func() bool {
		var view api.Cluster
		l.insist("/v1/cluster", nil, &view)
		return !view.Sweeping
	})
	var left struct{ Values []any }
	if l.insist("/v1/values/old", nil, &left); len(left.Values) > 0 {
		l.wrong("sweep", "it has left %v", left.Values)
	}
	var values api.Values
	l.insist("/v1/values", nil, &values)
	for _, count := range values.Counts {
		if len(count.Ref) == 0 && count.Count > 0 {
			l.wrong("sweep", "it has ended, with old values: %+v", count)
		}
	}
}
