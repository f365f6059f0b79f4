package security_test

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/node"
)

func TestAnyGoodTokenLeavesTheStrangers(t *testing.T) {
	run(t, true, func(w *world) {
		open := map[string]net.Conn{}
		for _, shown := range []string{"Bearer " + w.admin.Token, "Basic " + base64.StdEncoding.EncodeToString([]byte("hook:"+w.admin.Token))} {
			if open[shown] = w.dialTLS(w.nodes[0].ip + apiPort); !answers(open[shown], shown) {
				w.Fatal("a client was turned away")
			}
		}
		time.Sleep(20 * time.Second)
		for range env.MaxLobby + 10 {
			answers(w.dialTLS(w.nodes[0].ip+apiPort), "Bearer none")
		}
		for shown, conn := range open {
			if !answers(conn, shown) {
				w.Errorf("strangers have cut off a client that showed its token as %.6s", shown)
			}
		}
	})
}

// answers reports whether a connection still carries a request.
func answers(conn net.Conn, authorization string) bool {
	fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\nAuthorization: %s\r\n\r\n", authorization)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil {
		_, err = io.Copy(io.Discard, response.Body)
	}
	return err == nil
}

// Strangers who stop halfway through a handshake fill the lobbies of the two ports between nodes.
// No share of --memory has room for that, so what they hold must be negligible: less than the smallest share.

func TestBugPeerLobbiesOutgrowMemory(t *testing.T) {
	inUse := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc + stats.StackInuse)
	}
	// The head of a record of 16 KiB, and as much of it as the ration allows.
	opening := append([]byte{22, 3, 1, 0x40, 0}, make([]byte, 8000)...)
	run(t, true, func(w *world) {
		// The same crowd at a port that keeps only the connections shows what the rig itself takes.
		const idle = "10.0.0.67:1"
		sink, err := w.net.Host("10.0.0.67").Listen(idle)
		w.must(err)
		defer sink.Close()
		w.running.Go(func() {
			for c, err := sink.Accept(); err == nil; c, err = sink.Accept() {
				_, _ = io.CopyN(io.Discard, c, int64(len(opening)))
				defer c.Close()
			}
		})
		// The tap on the nodes' wires has a copy of all that the strangers send, which is not the node's.
		untaped := func() int64 {
			w.wire.mu.Lock()
			w.wire.buffer = bytes.Buffer{}
			w.wire.mu.Unlock()
			return inUse()
		}
		crowd := func(addrs ...string) int64 {
			before := untaped()
			for _, addr := range addrs {
				for range env.MaxLobby {
					c, err := w.net.Host(strangerIP).Dial(w.ctx, addr)
					w.must(err)
					w.Cleanup(func() { c.Close() })
					_, _ = c.Write(opening)
					time.Sleep(100 * time.Microsecond)
				}
			}
			time.Sleep(100 * time.Millisecond)
			return untaped() - before
		}
		rig := crowd(idle, idle)
		held := crowd(w.nodes[0].ip+gossipPort, w.nodes[0].ip+transportPort) - rig
		w.Logf("strangers hold %d KiB", held>>10)
		if held > node.KeptMemory/32 {
			w.Errorf("strangers hold %d MiB that no share of --memory has", held>>20)
		}
	})
}
