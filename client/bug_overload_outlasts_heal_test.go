package client_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/big"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/standin"
)

// fronts speak TLS for the scripted nodes, as slowly as a test wants.
type fronts struct {
	mu       sync.Mutex
	takes    time.Duration // each handshake
	underWay [standin.Nodes]int
	most     int // at one node
	begun    int
	open     []net.Conn
}

func frontURL(node int) string { return "https://" + standin.IP(node) + ":7701" }

func behindTLS(t *testing.T, test func(*world, *fronts)) {
	_, key, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
	inWorld(t, client.Config{URLs: []string{frontURL(0)}, TLS: &tls.Config{InsecureSkipVerify: true}}, func(w *world) {
		f := new(fronts)
		for node := range standin.Nodes {
			listener, err := w.Net.Host(standin.IP(node)).Listen(standin.IP(node) + ":7701")
			if err != nil {
				w.Fatal(err)
			}
			defer listener.Close()
			go func() {
				for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
					go f.serve(w, node, raw, config)
				}
			}()
		}
		defer func() {
			w.c.Close()
			f.hangUp()
			time.Sleep(time.Minute) // for the last handshakes
		}()
		w.Play(standin.Script{Advertise: frontURL})
		w.warm()
		test(w, f)
	})
}

func (f *fronts) serve(w *world, node int, raw net.Conn, config *tls.Config) {
	defer raw.Close()
	f.mu.Lock()
	f.underWay[node]++
	f.most, f.begun, f.open = max(f.most, f.underWay[node]), f.begun+1, append(f.open, raw)
	takes := f.takes
	f.mu.Unlock()
	time.Sleep(takes)
	f.mu.Lock()
	f.underWay[node]--
	f.mu.Unlock()

	behind, err := w.Net.Host(standin.IP(node)).Dial(context.Background(), standin.IP(node)+":7700")
	if err != nil {
		return
	}
	defer behind.Close()
	conn := tls.Server(raw, config)
	go func() { _, _ = io.Copy(conn, behind) }()
	_, _ = io.Copy(behind, conn)
}

// take sets how long handshakes take from now on, and returns the counts since the last call.
func (f *fronts) take(d time.Duration) (most, begun int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	most, begun = f.most, f.begun
	f.takes, f.most, f.begun = d, 0, 0
	return most, begun
}

func (f *fronts) hangUp() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, conn := range f.open {
		conn.Close()
	}
}

// Answers become slow, and handshakes slower still. So a batch that finds every connection busy gets
// one of them before its own is ready, and the next batch is in the same position.
func TestBugHandshakesFeedAnOverload(t *testing.T) {
	behindTLS(t, func(w *world, f *fronts) {
		f.take(time.Second)
		w.slowTo(100 * time.Millisecond)
		w.trickle("a", 2*time.Second)
		// One is for batches, and the routes may be fetched beside it.
		if most, _ := f.take(time.Second); most > 2 {
			w.Errorf("%d handshakes with one node were under way at once", most)
		}
		time.Sleep(20 * time.Second)
		if _, begun := f.take(0); begun > standin.Nodes+1 { // those that were on their way
			w.Errorf("%d handshakes began when every message had its answer", begun)
		}
	})
}

// Batches wait behind a handshake that hangs, but a probe does not, and they can use its connection.
func TestAHandshakeThatHangsKeepsNoNodeOutOfUse(t *testing.T) {
	behindTLS(t, func(w *world, f *fronts) {
		f.take(30 * time.Second)
		f.hangUp()
		time.Sleep(time.Millisecond)
		var all []*sent
		for i := range 300 {
			if i == 50 {
				f.take(0)
			}
			all = append(all, w.send(w.Context(), keyOn(i%standin.Shards, 0), strconv.Itoa(i), client.InOrderNew))
			time.Sleep(10 * time.Millisecond)
		}
		for i, s := range all {
			if got := s.want(nil).ack.Position; int(got) != i/standin.Shards+1 {
				w.Fatalf("message %d was told position %d", i, got)
			}
			s.within(10 * time.Second)
		}
	})
}
