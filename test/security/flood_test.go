package security_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memnet"
)

func (w *world) dialTLS(addr string) net.Conn {
	raw, err := w.net.Host(strangerIP).Dial(w.ctx, addr)
	w.must(err)
	w.Cleanup(func() { raw.Close() })
	return tls.Client(raw, stranger.TLS)
}

func TestSlowStrangersCrowdNobodyOut(t *testing.T) {
	const crowd = env.MaxLobby + 300
	run(t, true, func(w *world) {
		outside := w.net.Host(strangerIP)
		held := map[string]*atomic.Int32{gossipPort: {}, transportPort: {}, apiPort: {}}
		arrive := func(strangers int) {
			for port, count := range held {
				for range strangers {
					w.running.Go(func() {
						c, err := outside.Dial(w.ctx, w.nodes[0].ip+port)
						if err != nil {
							return
						}
						defer c.Close()
						count.Add(1)
						defer count.Add(-1)
						_, _ = c.Write([]byte{22, 3, 1}) // the start of a handshake
						_, _ = io.Copy(io.Discard, c)
					})
					time.Sleep(100 * time.Microsecond)
				}
			}
		}
		arrive(crowd)
		time.Sleep(1500 * time.Millisecond)
		arrive(5) // for the places of those that made room for a node's own connection meanwhile
		time.Sleep(2 * time.Millisecond)
		for port, count := range held {
			if count.Load() != env.MaxLobby {
				w.Errorf("strangers hold %d connections to %s, want a full lobby and no more", count.Load(), port)
			}
		}

		w.pay(w.admin, 200)
		newcomer := w.start(w.keys)
		time.Sleep(2 * time.Second) // the strangers have not timed out yet
		if !w.lists(newcomer.name) {
			w.Error("a node could not join")
		}

		time.Sleep(10 * time.Second)
		for port, count := range held {
			if count.Load() != 0 {
				w.Errorf("strangers still hold %d connections to %s", count.Load(), port)
			}
		}
		if lines := strings.Count(w.log.String(), "level=WARN"); lines > 20 {
			w.Errorf("strangers caused %d warnings", lines)
		}
	})
}

func TestSlowAndHugeRequests(t *testing.T) {
	run(t, true, func(w *world) {
		const post = "POST /v1/batch HTTP/1.1\r\nHost: x\r\n"
		admin := "Authorization: Bearer " + w.admin.Token + "\r\n"
		for _, c := range []struct {
			name, request string
			status        int
			closedWithin  time.Duration
		}{
			{"headers that never end", post, 0, 11 * time.Second},
			{"huge headers", post + strings.Repeat("X: y\r\n", 10_000), 431, 2 * time.Second},
			{"a stranger's endless body", post + "Keelhaul-Timeout-Ms: 300000\r\nContent-Length: 1000\r\n\r\n{", 401, 2 * time.Second},
			{"the same, to an open route", "GET /healthz HTTP/1.1\r\nHost: x\r\nKeelhaul-Timeout-Ms: 300000\r\nContent-Length: 9\r\n\r\n{", 200, 2 * time.Second},
			{"a client's endless body", post + admin + "Content-Length: 1000\r\n\r\n{", 503, 6 * time.Second},
			{"a client's huge body", post + admin + "Content-Length: 9000000000\r\n\r\n{", 413, 6 * time.Second},
		} {
			conn, start := w.dialTLS(w.nodes[0].ip+apiPort), time.Now()
			_, _ = io.WriteString(conn, c.request)
			answer, _ := io.ReadAll(conn)
			if c.status != 0 && !strings.HasPrefix(string(answer), fmt.Sprint("HTTP/1.1 ", c.status)) || time.Since(start) > c.closedWithin {
				w.Errorf("%s: closed after %v with %.60q", c.name, time.Since(start), answer)
			}
		}
	})
}

func TestAClientsConnectionsAreBounded(t *testing.T) {
	run(t, true, func(w *world) {
		var open []net.Conn
		for len(open) < 2*env.MaxLobby {
			conn := w.dialTLS(w.nodes[0].ip + apiPort)
			fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", w.admin.Token)
			if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
				break
			}
			open = append(open, conn)
		}
		if len(open) <= env.MaxLobby || len(open) == 2*env.MaxLobby {
			w.Errorf("a node with the least memory kept %d connections", len(open))
		}
		open[0].Close()
		time.Sleep(time.Second)
		w.pay(w.admin, 200)
	})
}

// More callers than the lobby holds connect at once, as after a heal. Each needs two round trips to show its token.
func TestABurstOfHonestCallersDoNotCloseEachOthersConnections(t *testing.T) {
	const crowd = env.MaxLobby + 200
	run(t, true, func(w *world) {
		w.net.Degrade([]string{operatorIP}, []string{w.nodes[0].ip}, memnet.Conditions{Delay: 50 * time.Millisecond})
		var failed atomic.Int32
		var callers sync.WaitGroup
		for range crowd {
			callers.Go(func() {
				if status, _ := w.request(w.admin, "GET "+w.nodes[0].url+"/v1/actors/shipment/a", ""); status != http.StatusOK {
					failed.Add(1)
				}
			})
		}
		if callers.Wait(); failed.Load() > 0 {
			t.Errorf("%d of %d callers were not served", failed.Load(), crowd)
		}
	})
}
