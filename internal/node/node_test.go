package node

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memmap"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// lone is a cluster of one under virtual time, whose disk can be held up.
type lone struct {
	t      *testing.T
	client *http.Client
	stuck  atomic.Bool
	stop   context.CancelFunc
	exit   chan error

	net    *memnet.Net
	config Config
}

func (n *lone) start() {
	ctx, stop := context.WithCancel(n.t.Context())
	n.stop = stop
	go func() { n.exit <- Run(ctx, n.config) }()
}

func runLone(t *testing.T, stuck bool, story func(*lone)) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		outside := network.Host("10.0.0.9")
		n := &lone{t: t, net: network, exit: make(chan error, 1), client: &http.Client{Transport: &http.Transport{
			DialContext:       func(ctx context.Context, _, addr string) (net.Conn, error) { return outside.Dial(ctx, addr) },
			DisableKeepAlives: true,
		}}}
		n.stuck.Store(stuck)
		e := env.System(slog.New(slog.NewTextHandler(t.Output(), nil)))
		e.Net, e.Map = network.Host("10.0.0.1"), new(memmap.Machine).Process()
		e.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			for n.stuck.Load() && (op.Kind == errorfs.OpLock || op.Kind == errorfs.OpFileSyncData) {
				time.Sleep(time.Second)
			}
			return nil
		}))
		types, err := actor.Registry(freight.Shipments, freight.Accounts)
		if err != nil {
			t.Fatal(err)
		}
		n.config = Config{Env: e, Types: types, Name: "n1", Data: "/data", Listen: "10.0.0.1:7400", HTTP: "10.0.0.1:80", Memory: MinMemory}
		n.start()
		defer time.Sleep(time.Minute) // for a node that gave up on its disk to finish closing it
		defer n.stuck.Store(false)
		defer func() { n.stop() }()
		story(n)
	})
}

// expect lets a second pass, makes a request, and checks the status and some words of the answer.
func (n *lone) expect(method, path, body string, status int, words string) {
	n.t.Helper()
	time.Sleep(time.Second)
	request, _ := http.NewRequest(method, "http://10.0.0.1:80"+path, strings.NewReader(body))
	request.Header.Set("Idempotency-Key", fmt.Sprint(time.Now().Unix()))
	response, err := n.client.Do(request)
	if err != nil {
		n.t.Fatal(err)
	}
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); response.StatusCode != status || !strings.Contains(string(answer), words) {
		n.t.Fatalf("%s %s: got %d %s, want %d and %q", method, path, response.StatusCode, answer, status, words)
	}
}

func (n *lone) found() { n.expect("POST", "/v1/cluster/init", `{"nodes": 1}`, 200, "") }

func (n *lone) pay(status int, words string) {
	n.t.Helper()
	n.expect("POST", "/v1/actors/shipment/1/payment", `{"cents": 1}`, status, words)
}

func TestEveryStateSaysWhatItIs(t *testing.T) {
	runLone(t, true, func(n *lone) {
		n.expect("GET", "/healthz", "", 200, "ok")
		n.expect("GET", "/readyz", "", 503, "opening its data folder")
		n.stuck.Store(false)
		time.Sleep(time.Second)
		n.expect("GET", "/readyz", "", 503, "keelhaul init")
		n.pay(503, "keelhaul init")
		n.found()
		n.expect("GET", "/readyz", "", 200, "ready")
		n.pay(200, `"position":1`)
		n.stop()
		if err := <-n.exit; err != nil {
			t.Fatal(err)
		}
	})
}

func TestDiskThatStaysStalledEndsTheNode(t *testing.T) {
	runLone(t, false, func(n *lone) {
		n.found()
		n.pay(200, `"position":1`)
		n.stuck.Store(true)
		n.pay(503, "")
		n.expect("GET", "/v1/cluster", "", 200, "its disk has stalled")
		if err := <-n.exit; err == nil || !strings.Contains(err.Error(), "stalled for a minute") {
			t.Fatalf("the node ended with %v", err)
		}
	})
}

func TestStalledDiskDoesNotHoldUpAStop(t *testing.T) {
	runLone(t, false, func(n *lone) {
		n.found()
		n.stuck.Store(true)
		n.pay(503, "")
		n.stop()
		began := time.Now()
		if err := <-n.exit; err != nil || time.Since(began) > 5*time.Second {
			t.Fatalf("the node ended with %v after %v", err, time.Since(began))
		}
	})
}
