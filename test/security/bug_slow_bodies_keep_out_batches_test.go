package security_test

// One token that begins bodies and never ends them must not keep out another token's legal batch.

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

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
