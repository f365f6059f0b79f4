package client_test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/standin"
)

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
