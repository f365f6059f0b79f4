package serve_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// Each of a node's ports is offered more connections than it may have files. Meanwhile
// every commit needs that node, and its store has to open new logs and tables.
func TestFloodOfConnectionsLeavesTheStoreItsFiles(t *testing.T) {
	const openFiles = 256
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			c, fees := start(t, cluster.Config{Secure: secure, OpenFiles: openFiles, Args: []string{"--memory", "64MiB"}})
			flooded, via := c.Nodes[0], c.Nodes[1]
			c.Nodes[2].Kill()
			fees.send(via)

			ctx, stop := context.WithCancel(t.Context())
			var flood, begun sync.WaitGroup
			defer flood.Wait()
			defer stop()
			silent := func(conn net.Conn) net.Conn { return conn }
			admitted := func(conn net.Conn) net.Conn {
				if secure {
					config := c.Credentials.TLS.Clone()
					config.ServerName = "localhost"
					conn = tls.Client(conn, config)
				}
				fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", c.Credentials.Token)
				return conn
			}
			for range openFiles + 1 {
				begun.Add(4)
				flood.Go(func() { hold(ctx, flooded.HTTP, admitted, &begun) })
				for _, port := range []string{flooded.HTTP, flooded.Listen, membership.TransportAddr(flooded.Listen)} {
					flood.Go(func() { hold(ctx, port, silent, &begun) })
				}
			}
			begun.Wait()

			for i := range 40 { // ten times what a write buffer holds
				noise := make([]byte, 256<<10)
				rand.Read(noise)
				send := api.Send{Type: "shipment", Key: "bulky", Message: "carrier_event", ID: fmt.Sprint(i),
					Body: fmt.Appendf(nil, `{"code": "x", "note": %q}`, hex.EncodeToString(noise))}
				eventually(t, func() error {
					if !flooded.Running() {
						t.Fatal("the flooded node has exited")
					}
					var answer api.BatchResults
					err := via.Post(t.Context(), "/v1/batch", api.Batch{Sends: []api.Send{send}}, &answer)
					if err == nil && answer.Results[0].Err != nil {
						return answer.Results[0].Err
					}
					return err
				})
			}
			fees.send(via)
			if logged(flooded, "too many open files") == nil {
				t.Error("the node ran out of file descriptors")
			}

			stop()
			fees.audit(flooded)
		})
	}
}

// hold keeps a connection open until ctx ends, and makes another whenever it is closed.
func hold(ctx context.Context, addr string, greet func(net.Conn) net.Conn, begun *sync.WaitGroup) {
	tried := sync.OnceFunc(begun.Done)
	defer tried()
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		conn, err := (&net.Dialer{Timeout: time.Second}).DialContext(ctx, "tcp", addr)
		if tried(); err != nil {
			continue
		}
		unwatch := context.AfterFunc(ctx, func() { conn.Close() })
		_, _ = io.Copy(io.Discard, greet(conn))
		unwatch()
		conn.Close()
	}
}

// A watcher too many gets 429, also where the limit on open files allows fewer connections than the memory does.
func TestBugWatchersTakeAllConnections(t *testing.T) {
	const openFiles = 1024
	c, fees := start(t, cluster.Config{OpenFiles: openFiles, Args: []string{"--memory", "256MiB"}})
	for seated := range openFiles {
		conn, err := net.Dial("tcp", c.Nodes[0].HTTP)
		must.Do(t, err)
		defer conn.Close()
		must.Do(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		fmt.Fprint(conn, "GET /v1/actors/shipment/box/watch HTTP/1.1\r\nHost: x\r\nKeelhaul-Timeout-Ms: 30000\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatalf("with %d watchers the node hangs up, and does not say 429: %v", seated, err)
		}
		if response.StatusCode == http.StatusTooManyRequests {
			break
		}
	}
	fees.send(c.Nodes[0])
}
