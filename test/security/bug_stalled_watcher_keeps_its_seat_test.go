package security_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

// A watcher that reads nothing is cut off after 30 s, and another can then have its seat.
func TestBugStalledWatcherKeepsItsSeat(t *testing.T) {
	run(t, true, func(w *world) {
		for range 100 {
			w.expect(w.admin, "POST "+w.nodes[0].url+"/v1/actors/shipment/fat/carrier_event", `{"code": "`+strings.Repeat("c", 50<<10)+`"}`, 200)
		}
		watch := func(key string) (status int, leave func() error) {
			conn := w.dialTLS(w.nodes[0].ip + apiPort)
			context.AfterFunc(w.ctx, func() { conn.Close() })
			fmt.Fprintf(conn, "GET /v1/actors/shipment/%s/watch?from=1 HTTP/1.1\r\nHost: x\r\nKeelhaul-Timeout-Ms: 30000\r\nAuthorization: Bearer %s\r\n\r\n", key, w.admin.Token)
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			w.must(err)
			return response.StatusCode, conn.Close
		}
		admits := func() bool {
			status, leave := watch("quiet")
			if status != http.StatusOK {
				leave()
			}
			return status == http.StatusOK
		}
		_, leave := watch("quiet")
		for admits() {
		}
		leave()
		time.Sleep(time.Second)

		if status, _ := watch("fat"); status != http.StatusOK {
			w.Fatalf("the last seat was refused with %d", status)
		}
		began := time.Now()
		for time.Since(began) < time.Minute && !admits() {
			time.Sleep(100 * time.Millisecond)
		}
		if took := time.Since(began); took < 30*time.Second || took > 32*time.Second {
			w.Errorf("a watcher that read nothing kept its seat for %v", took)
		}
	})
}
