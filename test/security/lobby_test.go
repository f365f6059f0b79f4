package security_test

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

func TestAnyGoodTokenLeavesTheStrangers(t *testing.T) {
	run(t, true, func(w *world) {
		open := map[string]net.Conn{}
		for _, shown := range []string{"Bearer " + w.admin.Token, "Basic " + base64.StdEncoding.EncodeToString([]byte("hook:"+w.admin.Token))} {
			if open[shown] = w.dialTLS(w.nodes[0].ip + apiPort); !answers(open[shown], shown) {
				w.Fatal("a client was turned away")
			}
		}
		time.Sleep(20 * time.Second)
		for range env.MaxLobby + 10 {
			answers(w.dialTLS(w.nodes[0].ip+apiPort), "Bearer none")
		}
		for shown, conn := range open {
			if !answers(conn, shown) {
				w.Errorf("strangers have cut off a client that showed its token as %.6s", shown)
			}
		}
	})
}

// answers reports whether a connection still carries a request.
func answers(conn net.Conn, authorization string) bool {
	fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\nAuthorization: %s\r\n\r\n", authorization)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil {
		_, err = io.Copy(io.Discard, response.Body)
	}
	return err == nil
}
