package security_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/internal/transport/sealed"
	"github.com/keelhaul/keelhaul/test/memnet"
)

const (
	handshakeRecord = 22
	challengeBytes  = 17
)

// clientHello is a sound first record of TLS, which anyone can make.
func clientHello() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, stranger.TLS).Handshake()
	b := make([]byte, 8<<10)
	n, _ := far.Read(b)
	return b[:n]
}

// greet sends hello to the first node's transport, and returns how the answer begins.
func (w *world) greet(hello []byte) (net.Conn, []byte) {
	c, err := w.net.Host(strangerIP).Dial(w.ctx, w.nodes[0].ip+transportPort)
	w.must(err)
	w.Cleanup(func() { c.Close() })
	_, _ = c.Write(hello)
	answer := make([]byte, challengeBytes)
	_, err = io.ReadFull(c, answer)
	w.must(err)
	return c, answer
}

func TestInACrowdOnlyANodeGetsAHandshake(t *testing.T) {
	run(t, true, func(w *world) {
		hello, handshakes := clientHello(), 0
		for range env.MaxLobby - 50 { // a full lobby would close the oldest, which were trusted
			if _, answer := w.greet(hello); answer[0] == handshakeRecord {
				handshakes++
			}
		}
		if handshakes > 16 {
			w.Fatalf("strangers hold %d handshakes", handshakes)
		}

		e, ring := w.ring(operatorIP, w.keys)
		_, other := w.ring(strangerIP, w.newKeys())
		var overheard []byte
		for _, c := range []struct {
			name  string
			prove func(challenge []byte) []byte
			good  bool
		}{
			{"a node's proof", func(challenge []byte) []byte { overheard = ring.Prove(challenge); return overheard }, true},
			{"that proof again", func([]byte) []byte { return overheard }, false},
			{"another cluster's", other.Prove, false},
			{"a sealed packet", func([]byte) []byte { return ring.Seal(nil) }, false},
			{"zeros", func([]byte) []byte { return make([]byte, keys.Overhead) }, false},
		} {
			conn, challenge := w.greet(hello)
			_, _ = conn.Write(append(bytes.Clone(c.prove(challenge)), hello...))
			if n, _ := conn.Read(make([]byte, 1)); (n > 0) != c.good {
				w.Errorf("%s got a handshake: %v", c.name, n > 0)
			}
		}
		if _, ok := ring.Unseal(nil, overheard); ok {
			w.Error("a proof passes for a packet")
		}

		// A far node must be heard, although the examiners have to go round.
		w.net.Degrade([]string{operatorIP}, []string{w.nodes[0].ip}, memnet.Conditions{Delay: 300 * time.Millisecond})
		c, err := sealed.Network(e, ring).Dial(w.ctx, w.nodes[0].ip+transportPort)
		w.must(err)
		defer c.Close()
		if _, err := c.Write([]byte("KEEL")); err != nil {
			w.Errorf("a node could not connect: %v", err)
		}
	})
}
