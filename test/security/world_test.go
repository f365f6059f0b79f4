// Package security_test attacks whole clusters, on a simulated network and under
// virtual time. Each attack is also tried on a cluster without keys, where it
// must succeed, so that none can pass for being badly aimed.
package security_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/memmap"
	"github.com/keelhaul/keelhaul/test/memnet"
)

const (
	operatorIP, strangerIP = "10.0.0.100", "10.0.0.66"

	gossipPort, transportPort, apiPort, profilerPort = ":7400", ":7401", ":7700", ":6060"
)

// world is a cluster of three, and the network around it.
type world struct {
	*testing.T
	net   *memnet.Net
	keys  keys.Folder // the operator's copy; empty if the cluster is insecure
	admin api.Credentials
	nodes []*member

	log, wire tape // all that the nodes have logged, and sent
	ctx       context.Context
	running   sync.WaitGroup
}

type member struct {
	name, ip, url string
	fs            vfs.FS
}

func run(t *testing.T, secure bool, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		w := &world{T: t, net: memnet.New(1), ctx: ctx}
		defer func() {
			stop()
			w.running.Wait()
			time.Sleep(time.Minute) // for connections to time out
			if t.Failed() {
				text := w.log.String()
				t.Log("the nodes' log ends:\n" + text[max(0, len(text)-6000):])
			}
		}()
		if secure {
			w.keys = w.newKeys()
			w.trust()
		}
		for range 3 {
			w.nodes = append(w.nodes, w.start(w.keys))
		}
		time.Sleep(time.Second)
		w.expect(w.admin, "POST "+w.nodes[0].url+"/v1/cluster/init", `{"nodes": 3, "shards": 4}`, 200)
		time.Sleep(5 * time.Second)
		story(w)
	})
}

// attack tries something on a cluster without keys and on one with them.
func attack(t *testing.T, succeeds func(*world) bool) {
	for name, secure := range map[string]bool{"insecure": false, "secure": true} {
		t.Run(name, func(t *testing.T) {
			run(t, secure, func(w *world) {
				if got := succeeds(w); got == secure {
					w.Errorf("the attack succeeded: %v", got)
				}
				w.pay(w.admin, 200)
			})
		})
	}
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) newKeys() keys.Folder {
	folder := keys.Folder(w.TempDir())
	w.must(folder.Create())
	return folder
}

// trust gives the operator the current ca.crt.
func (w *world) trust() {
	var err error
	w.admin, err = w.keys.Admin()
	w.must(err)
}

func (w *world) env(ip string) env.Env {
	e := env.System(slog.New(slog.NewTextHandler(&w.log, &slog.HandlerOptions{Level: slog.LevelDebug})).With("ip", ip))
	e.Net, e.FS, e.Map = w.net.Host(ip), vfs.NewMem(), new(memmap.Machine).Process()
	return e
}

// start starts the next node, which tries to join the first.
func (w *world) start(folder keys.Folder) *member {
	number := len(w.nodes) + 1
	ip := fmt.Sprint("10.0.0.", number)
	e := w.env(ip)
	e.Net = tapped{e.Net, &w.wire}
	m := &member{name: fmt.Sprint("harbour-", number), ip: ip, url: "http://" + ip + apiPort, fs: e.FS}
	types, err := actor.Registry(freight.Shipments, freight.Accounts, freight.Bookings, gossips, crates)
	w.must(err)
	config := node.Config{
		Env: e, Types: types, Name: m.name, Data: "/data", Memory: node.MinMemory,
		Listen: ip + gossipPort, HTTP: ip + apiPort, Profiler: ip + profilerPort, Join: []string{"10.0.0.1" + gossipPort},
	}
	if folder != "" {
		config.Keys, m.url = "/keys", "https://"+ip+apiPort
		w.copyKeys(folder, m)
	}
	w.running.Go(func() {
		if err := node.Run(w.ctx, config); err != nil {
			w.Error(err)
		}
	})
	return m
}

func (w *world) copyKeys(folder keys.Folder, to ...*member) {
	for _, m := range to {
		for _, name := range []string{keys.ClusterFile, keys.TokensFile} {
			text, err := os.ReadFile(folder.Path(name))
			w.must(err)
			w.put(m, name, text)
		}
	}
}

func (w *world) put(m *member, name string, text []byte) {
	w.must(m.fs.MkdirAll("/keys", 0o700))
	file, err := m.fs.Create("/keys/new", vfs.WriteCategoryUnspecified)
	w.must(err)
	_, err = file.Write(text)
	w.must(err)
	w.must(file.Close())
	w.must(m.fs.Rename("/keys/new", "/keys/"+name))
}

// publish copies the operator's keys to every node, and lets them be noticed.
func (w *world) publish() {
	w.copyKeys(w.keys, w.nodes...)
	time.Sleep(2 * time.Second)
}

func (w *world) token(grant api.Grant, expires time.Time) api.Credentials {
	token, err := w.keys.AddToken(grant, expires)
	w.must(err)
	w.publish()
	return api.Credentials{TLS: w.admin.TLS, Token: token}
}

// request makes one such as "GET http://...". Status 0 means no answer.
func (w *world) request(as api.Credentials, line, body string) (status int, answer string) {
	outside := w.net.Host(operatorIP)
	client := as.Client(&http.Transport{
		DialContext:       func(ctx context.Context, _, addr string) (net.Conn, error) { return outside.Dial(ctx, addr) },
		DisableKeepAlives: true,
	})
	client.Timeout = 10 * time.Second
	method, url, _ := strings.Cut(line, " ")
	r, err := http.NewRequest(method, url, strings.NewReader(body))
	w.must(err)
	r.Header.Set(api.HeaderID, rand.Text())
	response, err := client.Do(r)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func (w *world) expect(as api.Credentials, line, body string, want int) string {
	w.Helper()
	status, answer := w.request(as, line, body)
	if status != want {
		w.Errorf("%s: got %d %.300s, want %d", line, status, answer, want)
	}
	return answer
}

func (w *world) pay(as api.Credentials, want int) {
	w.Helper()
	for _, n := range w.nodes[:3] {
		w.expect(as, "POST "+n.url+"/v1/actors/shipment/box/payment", `{"cents": 1}`, want)
	}
}

func (w *world) view() (view api.Cluster) {
	w.must(json.Unmarshal([]byte(w.expect(w.admin, "GET "+w.nodes[0].url+"/v1/cluster", "", 200)), &view))
	return view
}

// tape is a buffer for many writers.
type tape struct {
	mu     sync.Mutex
	buffer bytes.Buffer
}

func (t *tape) Write(b []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.buffer.Write(b)
}

func (t *tape) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.buffer.String()
}

// tapped copies to a tape all that crosses a node's sockets.
type tapped struct {
	env.Network
	tape *tape
}

func (t tapped) Listen(addr string) (net.Listener, error) {
	l, err := t.Network.Listen(addr)
	return tappedListener{l, t.tape}, err
}

func (t tapped) ListenPacket(addr string) (net.PacketConn, error) {
	c, err := t.Network.ListenPacket(addr)
	return tappedPackets{c, t.tape}, err
}

type tappedListener struct {
	net.Listener
	tape *tape
}

func (l tappedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return tappedConn{c, l.tape}, err
}

type tappedConn struct {
	net.Conn
	tape *tape
}

func (c tappedConn) Read(b []byte) (int, error) { return io.TeeReader(c.Conn, c.tape).Read(b) }

func (c tappedConn) Write(b []byte) (int, error) { return io.MultiWriter(c.tape, c.Conn).Write(b) }

type tappedPackets struct {
	net.PacketConn
	tape *tape
}

func (p tappedPackets) WriteTo(b []byte, to net.Addr) (int, error) {
	p.tape.Write(b)
	return p.PacketConn.WriteTo(b, to)
}
