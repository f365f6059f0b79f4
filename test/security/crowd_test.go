package security_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
)

func TestAClientWithAllConnectionsLocksOutNeitherMonitorsNorOtherTokens(t *testing.T) {
	for name, secure := range map[string]bool{"insecure": false, "secure": true} {
		t.Run(name, func(t *testing.T) {
			run(t, secure, func(w *world) {
				n, greedy := w.nodes[0], w.admin
				if secure {
					greedy = w.token(api.Grant{Name: "greedy", Roles: []api.Role{api.RoleRead}}, time.Time{})
				}
				for held := 0; ; held++ {
					conn, err := w.net.Host(strangerIP).Dial(w.ctx, n.ip+apiPort)
					if w.must(err); secure {
						conn = tls.Client(conn, &tls.Config{RootCAs: w.admin.TLS.RootCAs, ServerName: n.ip})
					}
					fmt.Fprintf(conn, "GET /v1/actors/shipment/box HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", greedy.Token)
					if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
						break
					} else if held == 2*env.MaxLobby {
						w.Fatal("there is no limit")
					}
				}
				w.expect(api.Credentials{TLS: w.admin.TLS}, "GET "+n.url+"/healthz", "", 200)
				w.expect(api.Credentials{TLS: w.admin.TLS}, "GET "+n.url+"/readyz", "", 200)
				w.expect(greedy, "GET "+n.url+"/metrics", "", 200)
				if secure {
					w.expect(w.admin, "POST "+n.url+"/v1/actors/shipment/box/payment", `{"cents": 1}`, 200)
				}
			})
		})
	}
}

// TLS would gather 256 KiB of a Certificate message, and wait seconds for its last byte.
func TestAStrangersEndlessHandshakeIsCutShort(t *testing.T) {
	vector := func(width int, parts ...[]byte) []byte {
		data := bytes.Join(parts, nil)
		return append([]byte{byte(len(data) >> 16), byte(len(data) >> 8), byte(len(data))}[3-width:], data...)
	}
	extension := func(kind byte, data []byte) []byte { return append([]byte{0, kind}, vector(2, data)...) }
	record := func(parts ...[]byte) []byte { return append([]byte{22, 3, 3}, vector(2, parts...)...) }
	// A hello of TLS 1.3 without a key share, so that the node asks for another.
	hello := record([]byte{1}, vector(3, []byte{3, 3}, make([]byte, 32), vector(1), vector(2, []byte{0x13, 1}), vector(1, []byte{0}),
		vector(2, extension(43, vector(1, []byte{3, 4})), extension(10, vector(2, []byte{0, 0x1d})), extension(13, vector(2, []byte{4, 3})), extension(51, vector(2)))))
	endless := bytes.Join([][]byte{hello, record([]byte{11, 4, 0, 0}), record(make([]byte, 16<<10))}, nil)

	run(t, true, func(w *world) {
		for _, port := range []string{gossipPort, transportPort, apiPort} {
			conn, err := w.net.Host(strangerIP).Dial(w.ctx, w.nodes[0].ip+port)
			w.must(err)
			w.must(conn.SetDeadline(time.Now().Add(time.Second)))
			_, _ = conn.Write(endless)
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				w.Errorf("%s waits for more, after %d bytes of a handshake", port, len(endless))
			}
			conn.Close()
		}
	})
}

func TestASendWhoseBodyEndsAfterItsTokenWasRevokedIsRefused(t *testing.T) {
	run(t, true, func(w *world) {
		thief := w.token(api.Grant{Name: "stolen", Roles: []api.Role{api.RoleSend}}, time.Time{})
		conn := w.dialTLS(w.nodes[0].ip + apiPort)
		const body = `{"cents": 1}`
		fmt.Fprintf(conn, "POST /v1/actors/shipment/box/payment HTTP/1.1\r\nHost: x\r\nIdempotency-Key: late\r\n"+
			"Keelhaul-Timeout-Ms: 60000\r\nContent-Length: %d\r\nAuthorization: Bearer %s\r\n\r\n", len(body), thief.Token)
		time.Sleep(time.Second)
		w.must(w.keys.RevokeToken("stolen"))
		w.publish()
		fmt.Fprint(conn, body)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if w.must(err); response.StatusCode != http.StatusUnauthorized {
			w.Errorf("it got %s", response.Status)
		}
	})
}

func TestATokenWithAllWatchersLocksOutNoOther(t *testing.T) {
	run(t, true, func(w *world) {
		greedy := w.token(api.Grant{Name: "greedy", Roles: []api.Role{api.RoleRead}}, time.Time{})
		watch := func(token string) int {
			conn := w.dialTLS(w.nodes[0].ip + apiPort)
			context.AfterFunc(w.ctx, func() { conn.Close() })
			fmt.Fprintf(conn, "GET /v1/actors/shipment/box/watch HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", token)
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			w.must(err)
			return response.StatusCode
		}
		for watch(greedy.Token) == http.StatusOK {
		}
		if other, again := watch(w.admin.Token), watch(greedy.Token); other != http.StatusOK || again != http.StatusTooManyRequests {
			w.Errorf("another token got %d, and then the greedy one %d", other, again)
		}
	})
}
