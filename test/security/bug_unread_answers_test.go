package security_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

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
