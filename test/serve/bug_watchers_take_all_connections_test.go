package serve_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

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
