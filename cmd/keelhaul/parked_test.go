package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

type relay struct{ Heard []string }

// pass sends each word on to the relay of that name.
type pass struct{ Words []string }

func (m pass) Apply(t *actor.Turn[relay]) error {
	for _, w := range m.Words {
		actor.Send(t, actor.Key[relay](w), hear{w})
	}
	return nil
}

type hear struct{ Word string }

var mended atomic.Bool

func (m hear) Apply(t *actor.Turn[relay]) error {
	if m.Word == "no" {
		return errors.New("as told")
	} else if !mended.Load() {
		panic("a bug")
	}
	t.State.Heard = append(t.State.Heard, m.Word)
	return nil
}

// startRelays runs a cluster in this process, since Parcelwise has no bug to park a message with.
func startRelays(t *testing.T) (url string) {
	ip, port := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256)), 10000+rand.IntN(100)*20
	if l, err := net.Listen("tcp", ip+":0"); err != nil {
		ip = "127.0.0.1" // some systems have no other
	} else {
		l.Close()
	}
	addr := func(offset int) string { return fmt.Sprint(ip, ":", port+offset) }
	ctx, stop := context.WithCancel(context.Background())
	var nodes sync.WaitGroup
	for i := range 3 {
		n := keelhaul.Node{
			Types: []actor.Definition{actor.Define("relay", actor.On[pass]("pass"), actor.On[hear]("hear"))},
			Name:  fmt.Sprint("n", i), Machine: fmt.Sprint("m", i), Data: t.TempDir(), Insecure: true, Memory: 64 << 20,
			Listen: addr(5 * i), HTTP: addr(5*i + 4), Join: []string{addr(0)}, Log: slog.New(slog.DiscardHandler),
		}
		nodes.Go(func() {
			if err := n.Run(ctx); err != nil {
				t.Error(err)
			}
		})
	}
	t.Cleanup(func() { stop(); nodes.Wait() })
	return "http://" + addr(4)
}

func TestParked(t *testing.T) {
	mended.Store(false)
	url := startRelays(t)
	t.Setenv("KEELHAUL_URL", url)
	expect(t, "init --nodes 3 --shards 80", exitOK, "") // more shards than a page covers
	expect(t, "parked", exitOK, "No message is parked")
	expect(t, `send relay/a pass {"Words":["no","one","one","two"]}`, exitOK, "")

	c := &connection{urls: []string{url}, timeout: time.Minute, http: http.DefaultClient}
	var parked api.StuckList
	for start := time.Now(); len(parked.Messages) < 2; time.Sleep(time.Second) {
		if parked, _, _ = listStuck(t.Context(), c, "parked", 10); time.Since(start) > 2*time.Minute {
			t.Fatalf("parked: %+v", parked)
		}
	}
	names := map[string]string{}
	for _, m := range parked.Messages {
		names[strings.TrimPrefix(m.Actor, "relay/")] = m.Actor + " " + m.ID
	}
	expect(t, "parked list", exitOK, `relay/two +[0-9a-f]{32} +hear +relay/a .*a bug`)
	expect(t, "parked list --refused", exitOK, `relay/no +1 +hear +relay/a .*as told`)
	expect(t, "parked show "+names["one"], exitOK, `Body +\{"Word":"one"\}.*a bug`)
	expect(t, "pending relay/one", exitOK, `mail 1 from relay/a +hear +- +parked as [0-9a-f]{32}: .*a bug`)
	expect(t, "pending relay/a", exitOK, `mail 1 to relay/one +hear +- +parked as [^\n]*a bug.*mail 2 to relay/one +hear +- +behind mail 1,`)
	expect(t, "parked show one two", exitFailed, "TYPE/KEY")
	expect(t, "parked retry "+names["one"], exitFailed, "a bug")
	expect(t, "parked skip "+names["two"], exitOK, "skipped, at position 1")
	expect(t, "parked skip "+names["two"], exitFailed, "no parked message")
	expect(t, "history relay/two", exitOK, "skipped")
	mended.Store(true)
	expect(t, "parked retry "+names["one"], exitOK, "position 1")
	expect(t, "parked", exitOK, "No message is parked")
}

// What a client sent comes back in states, bodies and errors, on an operator's terminal.
func TestClientsCannotSteerTheTerminal(t *testing.T) {
	const codes = "\u009b2J\u202e\x7f" // which JSON leaves as they are
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch value := `{"status":"` + codes + `"}`; r.URL.RequestURI() {
		case "/v1/parked/retry":
			w.WriteHeader(http.StatusInternalServerError)
			fmt.Fprint(w, `{"code":"handler_failed","detail":"panic: \u001b]52;c;cm0gLXJmIH4K\u0007"}`)
		case "/v1/actors/relay/a/history?from=1":
			fmt.Fprintf(w, `{"turns":[{"position":1,"body":%s}]}`, value)
		default:
			fmt.Fprintf(w, `{"position":1,"state":%s,"turns":[],"results":[{"status":200,"position":1,"reply":%[1]s}]}`, value)
		}
	}))
	defer node.Close()
	t.Setenv("KEELHAUL_URL", node.URL)
	for _, line := range []string{"get relay/a", "history relay/a", "send relay/a hear"} {
		expect(t, line, exitOK, `"\\u009b2J\\u202e\\u007f"`)
	}
	expect(t, "parked retry relay/a 1", exitFailed, `panic: \\u001b\]52;c;cm0gLXJmIH4K\\u0007`)
}
