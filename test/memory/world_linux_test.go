package memory_test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

const (
	mib = 1 << 20
	// nearly leaves room for the names and quotes around a text.
	nearly = -1 << 10
	// patience is long, because a busy machine must not fail a test.
	patience = 4 * time.Minute
)

// world is three real nodes.
type world struct {
	*cluster.Cluster
	t *testing.T
}

// within runs a test on the smallest nodes that keep to their memory, with TLS and
// without, and fails it if a node ever had more.
func within(t *testing.T, test func(*world)) {
	for _, c := range []struct {
		name   string
		mib    int
		secure bool
	}{{"256MiB", 256, false}, {"256MiB-TLS", 256, true}} {
		t.Run(c.name, func(t *testing.T) { run(t, c.mib, c.secure, test) })
	}
}

func run(t *testing.T, limitMiB int, secure bool, test func(*world)) {
	dir := t.TempDir()
	t.Cleanup(func() { clustertest.ShowLogs(t, dir) })
	c, err := cluster.Start(t.Context(), cluster.Config{
		Program: os.Args[0], Dir: dir, Secure: secure, Args: []string{"--memory", fmt.Sprint(limitMiB, "MiB")},
	})
	must.Do(t, err)
	t.Cleanup(func() { must.Do(t, c.Close()) })
	w := &world{c, t}
	test(w)
	for _, n := range c.Nodes {
		w.checkPeak(n, limitMiB)
	}
}

func (w *world) checkPeak(n *cluster.Node, limitMiB int) {
	peak := w.peakMiB(n)
	w.t.Logf("%s's peak was %d MiB", n.Name, peak)
	if peak > limitMiB {
		w.t.Errorf("a node had %d MiB resident, with --memory %dMiB", peak, limitMiB)
	}
}

func (w *world) peakMiB(n *cluster.Node) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	found := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)
	if found == nil {
		w.t.Fatalf("%s has exited", n.Name)
	}
	kib, _ := strconv.Atoi(string(found[1]))
	return kib >> 10
}

func message(key any, name, id string, body any) api.Send {
	data, _ := json.Marshal(body) // plain structs
	return api.Send{Type: "crate", Key: fmt.Sprint(key), Message: name, ID: id, Body: data}
}

// many makes n messages.
func many(n int, message func(i int) api.Send) (sends []api.Send) {
	for i := range n {
		sends = append(sends, message(i))
	}
	return sends
}

type result struct {
	Status int
	Reply  json.RawMessage
}

// post makes one try at a batch. The results are nil if it failed as a whole.
func (w *world) post(n *cluster.Node, sends []api.Send) []result {
	var answer struct{ Results []result }
	if n.Post(w.t.Context(), "/v1/batch", api.Batch{Sends: sends}, &answer) != nil {
		return nil
	}
	return answer.Results
}

// until repeats try, through one node after another.
func (w *world) until(what string, try func(*cluster.Node) bool) {
	for i, began := 0, time.Now(); !try(w.Nodes[i%len(w.Nodes)]); i++ {
		if time.Since(began) > patience || w.t.Failed() {
			w.t.Errorf("still waiting for %s", what)
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// insist repeats sends until each has been applied and has had its reply.
func (w *world) insist(sends ...api.Send) {
	w.until("answers to "+sends[0].Message, func(n *cluster.Node) bool {
		results := w.post(n, sends)
		if results == nil {
			return false
		}
		var left []api.Send
		for i, r := range results {
			if r.Status != 200 && r.Status != 429 && r.Status != 503 {
				w.t.Errorf("%s got %d", sends[i].Message, r.Status)
			} else if r.Status != 200 {
				left = append(left, sends[i])
			}
		}
		sends = left
		return len(left) == 0
	})
}

// awaitTouches waits until each of the first crates has been touched so often.
func (w *world) awaitTouches(crates, want int) {
	asked := 0
	for key := range crates {
		w.until(fmt.Sprint("crate ", key), func(n *cluster.Node) bool {
			asked++
			r := w.post(n, []api.Send{message(key, "touches", fmt.Sprint("asked ", asked), touches{})})
			return r != nil && string(r[0].Reply) == fmt.Sprint(want)
		})
	}
}

// together runs f n times at once.
func together(n int, f func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { f(i) })
	}
	all.Wait()
}

// stall opens n connections to each node, writes the beginning of a request or all of it on
// each, and reads nothing. A node may refuse any of that.
func (w *world) stall(n int, line, rest string) {
	request := fmt.Appendf(nil, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nKeelhaul-Timeout-Ms: 60000\r\n%s", line, w.Credentials.Token, rest)
	together(n*len(w.Nodes), func(i int) {
		conn, err := w.Dial(w.t.Context(), w.Nodes[i%len(w.Nodes)].HTTP)
		if err != nil {
			return
		}
		w.t.Cleanup(closer(conn))
		_ = conn.(*net.TCPConn).SetReadBuffer(4 << 10) // or the kernel would do the reading
		if w.Credentials.TLS != nil {
			config := w.Credentials.TLS.Clone()
			config.ServerName = "localhost"
			conn = tls.Client(conn, config)
		}
		_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
		_, _ = conn.Write(request)
	})
	time.Sleep(3 * time.Second)
}

func closer(conn net.Conn) func() { return func() { conn.Close() } }
