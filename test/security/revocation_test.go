package security_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// To revoke a token gets rid of whoever has used it to take all of a node's connections, although they keep those alive.
func TestBugRevokedConnections(t *testing.T) {
	run(t, true, func(w *world) {
		thief := w.token(api.Grant{Name: "stolen", Roles: []api.Role{api.RoleSend}, Types: []string{"account"}}, time.Time{})
		check := func(conn net.Conn) bool {
			fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", thief.Token)
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err == nil {
				_, err = io.Copy(io.Discard, response.Body)
			}
			return err == nil
		}
		var held []net.Conn
		for len(held) < 2000 {
			conn := w.dialTLS(w.nodes[0].ip + apiPort)
			if !check(conn) {
				break
			}
			held = append(held, conn)
		}

		w.must(w.keys.RevokeToken("stolen"))
		w.publish()
		for range 5 {
			for _, conn := range held {
				check(conn)
			}
			time.Sleep(time.Minute)
		}
		if status, answer := w.request(w.admin, "GET "+w.nodes[0].url+"/v1/actors/shipment/box", ""); status != 200 {
			w.Errorf("five minutes after a token with %d connections was revoked, an admin got %d: %s", len(held), status, answer)
		}
	})
}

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
