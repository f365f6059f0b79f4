package security_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestStrangersGetASixteenthOfThePlacesWhenClientsHaveTheRest(t *testing.T) {
	const places = 1280 // with the least memory
	run(t, true, func(w *world) {
		addr, seated := w.nodes[0].ip+apiPort, 0
		for ; seated <= places; seated++ {
			conn := w.dialTLS(addr)
			fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", w.admin.Token)
			if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
				break
			}
		}
		var strangers atomic.Int32
		for range places / 8 {
			conn, err := w.net.Host(strangerIP).Dial(w.ctx, addr)
			w.must(err)
			strangers.Add(1)
			w.running.Go(func() {
				_, _ = io.Copy(io.Discard, conn)
				strangers.Add(-1)
				conn.Close()
			})
		}
		if time.Sleep(3 * time.Second); seated != places-places/16 || strangers.Load() != places/16 {
			w.Errorf("clients have %d places, and strangers %d", seated, strangers.Load())
		}
	})
}
