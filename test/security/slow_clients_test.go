package security_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// One token that begins bodies and never ends them must not keep out another token's legal batch.

func TestBugSlowBodiesKeepOutBatches(t *testing.T) {
	send := `{"type": "shipment", "key": "box", "message": "carrier_event", "id": "a", "body": {"note": "` + strings.Repeat("n", 512<<10) + `"}}`
	batch := `{"sends": [` + strings.Repeat(send+",", 7) + send + `]}`
	run(t, true, func(w *world) {
		n := w.nodes[0]
		w.expect(w.admin, "POST "+n.url+"/v1/batch", batch, http.StatusOK)
		slow := w.token(api.Grant{Name: "slow", Roles: []api.Role{api.RoleSend}}, time.Time{})
		begin := func(count, length, sent int) {
			for range count {
				fmt.Fprintf(w.dialTLS(n.ip+apiPort), "POST /v1/actors/shipment/box/payment HTTP/1.1\r\nHost: x\r\nIdempotency-Key: slow\r\nAuthorization: Bearer %s\r\n"+
					"Keelhaul-Timeout-Ms: 300000\r\nContent-Length: %d\r\n\r\n%*s", slow.Token, length, sent, "")
				time.Sleep(10 * time.Millisecond)
			}
		}
		begin(100, 250<<10, 32<<10) // these count as its bulk
		begin(100, 30<<10, 1)       // and these as its small requests
		for range 20 {
			if status, _ := w.request(w.admin, "POST "+n.url+"/v1/batch", batch); status == http.StatusOK {
				return
			}
			time.Sleep(3 * time.Second)
		}
		w.Error("for a minute, one token's slow bodies kept out another's batch of 4 MiB")
	})
}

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

// The weakest token cannot have others refused by leaving hundreds of answers unread.
func TestBugUnreadAnswers(t *testing.T) {
	run(t, true, func(w *world) {
		guest := w.token(api.Grant{Name: "guest", Roles: []api.Role{api.RoleSend}, Types: []string{"account"}}, time.Time{})
		request := fmt.Sprintf("GET /openapi.json HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", guest.Token)
		for range 300 { // under a quarter of the connections that the node keeps
			_, err := io.WriteString(w.dialTLS(w.nodes[0].ip+apiPort), strings.Repeat(request, 8))
			w.must(err)
		}
		time.Sleep(5 * time.Second)

		w.expect(w.admin, "POST "+w.nodes[0].url+"/v1/actors/shipment/box/payment", `{"cents": 1}`, 200)
		w.expect(w.admin, "GET "+w.nodes[0].url+"/v1/actors/shipment/box", "", 200)
	})
}
