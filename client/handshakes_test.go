package client_test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/standin"
)

// balancer is all that a client can reach of a cluster, and is 200 ms away.
type balancer struct {
	hosts  int
	named  bool // the routes give its address for the first host
	closes bool // each connection, after one answer
	before func(node int, s *api.Send) *api.Error
}

// stream sends 200 messages a second through it, beginning with no connection, and returns the longest wait.
func (b balancer) stream(w *world, d time.Duration) (longest time.Duration) {
	routes := api.Routes{URLs: map[string]string{}}
	for i := range b.hosts {
		name := fmt.Sprint("n", i)
		routes.URLs[name] = fmt.Sprint("https://10.9.0.1:", 1000+i)
		routes.Shards = append(routes.Shards, api.Route{
			Placement: api.Placement{Shard: ident.Shard(i + 1), Host: name},
			Start:     ident.Slice(i * ident.Slices / b.hosts), End: ident.Slice((i + 1) * ident.Slices / b.hosts),
		})
	}
	if b.named {
		routes.URLs["n0"] = frontURL(0)
	}
	table, _ := json.Marshal(routes)
	w.Play(standin.Script{Before: b.before, Request: func(_ int, rw http.ResponseWriter, r *http.Request) bool {
		if b.closes {
			rw.Header().Set("Connection", "close")
		}
		if r.URL.Path != "/v1/cluster/routes" {
			return false
		}
		_, _ = rw.Write(table)
		return true
	}})
	time.Sleep(6 * time.Second) // for the routes to grow old
	w.send(w.Context(), "box", "first", client.InOrder).want(nil)
	time.Sleep(40 * time.Second) // for the connections to expire
	w.slowTo(200 * time.Millisecond)

	var all []*sent
	for i := range int(d / (5 * time.Millisecond)) {
		all = append(all, w.send(w.Context(), "box"+strconv.Itoa(i), "a", client.InOrder))
		time.Sleep(5 * time.Millisecond)
	}
	for _, s := range all {
		longest = max(longest, s.want(nil).took)
	}
	return longest
}

func TestBugAllSendersQueueForABalancersHandshakes(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		if longest := (balancer{hosts: 64}).stream(w, 3*time.Second); longest > 3*time.Second {
			w.Errorf("a message took %v, though nothing was wrong", longest)
		}
	})
}

func TestBugEachHandshakeLetsOnlyAFewThrough(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		var first time.Time
		briefOutage := func(_ int, s *api.Send) *api.Error {
			if s.ID == "a" && first.IsZero() {
				first = time.Now()
			}
			if time.Since(first) < 2*time.Second {
				return standin.Hang
			}
			return nil
		}
		if longest := (balancer{hosts: 1, closes: true, before: briefOutage}).stream(w, 15*time.Second); longest > 15*time.Second {
			w.Errorf("a message took %v, for an outage of 2 s", longest)
		}
	})
}

func TestBugAllSendersQueueAtTheOnlyNodeInReach(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		if longest := (balancer{hosts: 64, named: true}).stream(w, 3*time.Second); longest > 3*time.Second {
			w.Errorf("a message took %v, though nothing was wrong", longest)
		}
	})
}

func TestBugAProxyThatClosesStarvesItsClient(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		if longest := (balancer{hosts: 1, named: true, closes: true}).stream(w, 10*time.Second); longest > 4*time.Second {
			w.Errorf("a message took %v, though nothing was wrong", longest)
		}
	})
}

func TestBugATransportThatKeepsNoConnectionsStarves(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		own, err := client.New(client.Config{URLs: []string{frontURL(0)}, Types: types, Rand: env.Seeded(1, 1), Transport: &http.Transport{
			DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return w.Dial(ctx, address) },
			TLSClientConfig:   &tls.Config{InsecureSkipVerify: true},
			DisableKeepAlives: true,
		}})
		if err != nil {
			w.Fatal(err)
		}
		w.c.Close()
		w.c = own
		if longest := (balancer{hosts: 1, named: true}).stream(w, 15*time.Second); longest > 4*time.Second {
			w.Errorf("a message took %v, though nothing was wrong", longest)
		}
	})
}

// Nothing is wrong, but that a round trip takes longer than the default AttemptTimeout, and the connections have expired.
func TestBugFarClientNeverConnects(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		time.Sleep(40 * time.Second)
		for node := range standin.Nodes {
			here, there, far := []string{"10.0.1.1"}, []string{standin.IP(node)}, memnet.Conditions{Delay: 800 * time.Millisecond}
			w.Net.Degrade(here, there, far)
			w.Net.Degrade(there, here, far)
		}
		s := w.send(w.Context(), "box", "a", client.InOrder)
		select {
		case <-s.done:
			s.want(nil)
		case <-time.After(5 * time.Minute):
			w.Error("a far client has not got through in five minutes")
		}
	})
}

// dialBy replaces the client with one that connects by dial.
func (w *world) dialBy(dial func(ctx context.Context, address string) (net.Conn, error)) {
	c, err := client.New(client.Config{URLs: []string{frontURL(0)}, Types: types, Rand: env.Seeded(1, 1), TLS: &tls.Config{InsecureSkipVerify: true}, Dial: dial})
	if err != nil {
		w.Fatal(err)
	}
	w.c.Close()
	w.c = c
}

// The client has reached 64 hosts, and then only its seed. All their senders must not wait in one queue there.
func TestBugSendersOfLostHostsQueueAtTheSeed(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		var lost atomic.Bool
		w.dialBy(func(ctx context.Context, address string) (net.Conn, error) {
			if strings.HasPrefix(address, "10.9.") && lost.Load() {
				return nil, errors.New("no route")
			}
			return w.Dial(ctx, standin.IP(0)+":7701")
		})
		b := balancer{hosts: 64, named: true}
		b.stream(w, 3*time.Second)
		time.AfterFunc(20*time.Second, func() { lost.Store(true) }) // while the next stream lets the connections expire
		longest := b.stream(w, 3*time.Second)
		if longest > 5*time.Second {
			w.Errorf("a message took %v, though a node was in reach", longest)
		}
	})
}

// closeInSilence puts a proxy before the first node, which closes each connection after one answer that does not say so.
func (w *world) closeInSilence() (stop func() error) {
	_, key, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		w.Fatal(err)
	}
	machine, address := w.Net.Host(standin.IP(0)), standin.IP(0)+":7702"
	listener, err := machine.Listen(address)
	if err != nil {
		w.Fatal(err)
	}
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
	serve := func(conn net.Conn) {
		defer conn.Close()
		behind, err := machine.Dial(context.Background(), standin.IP(0)+":7700")
		if err != nil {
			return
		}
		defer behind.Close()
		if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil && request.Write(behind) == nil {
			if response, err := http.ReadResponse(bufio.NewReader(behind), request); err == nil {
				_ = response.Write(conn)
			}
		}
	}
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			go serve(tls.Server(raw, config))
		}
	}()
	w.dialBy(func(ctx context.Context, _ string) (net.Conn, error) { return w.Dial(ctx, address) })
	return listener.Close
}

// A batch that is handed a closed connection fails, so waits vary. They must not grow with the stream.
func TestBugAProxyThatClosesInSilenceStarvesItsClient(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		defer w.closeInSilence()()
		longest := (balancer{hosts: 1, named: true}).stream(w, 30*time.Second)
		if longest > time.Minute {
			w.Errorf("a message took %v, though the node was well", longest)
		}
	})
}
