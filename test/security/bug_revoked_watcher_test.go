package security_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A watcher is shown no turn that happens after its token was revoked, although it was waiting for one by then.
func TestBugRevokedWatcher(t *testing.T) {
	run(t, true, func(w *world) {
		box := w.nodes[0].url + "/v1/actors/shipment/box"
		reader := w.token(api.Grant{Name: "reader", Roles: []api.Role{api.RoleRead}}, time.Time{})
		conn := w.dialTLS(w.nodes[0].ip + apiPort)
		fmt.Fprintf(conn, "GET /v1/actors/shipment/box/watch HTTP/1.1\r\nHost: x\r\nConnection: close\r\n"+
			"Keelhaul-Timeout-Ms: 31000\r\nAuthorization: Bearer %s\r\n\r\n", reader.Token)
		time.Sleep(time.Second)

		w.must(w.keys.RevokeToken("reader"))
		w.publish()
		w.expect(reader, "GET "+box, "", 401)
		time.Sleep(15 * time.Second)
		w.expect(w.admin, "POST "+box+"/carrier_event", `{"code": "contraband"}`, 200)

		w.must(conn.SetReadDeadline(time.Now().Add(time.Minute)))
		if stream, _ := io.ReadAll(conn); strings.Contains(string(stream), "contraband") {
			w.Error("a revoked token was shown a turn that happened 15 s after the node had begun to refuse it")
		}
	})
}
