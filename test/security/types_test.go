package security_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A cursor is a place among the actors of all types, and anyone can decode it.
func TestListingGivesAwayNoKeyOfAnotherType(t *testing.T) {
	run(t, true, func(w *world) {
		const each = 12
		actors := w.nodes[0].url + "/v1/actors/"
		for i := range each {
			w.expect(w.admin, fmt.Sprintf("POST %sshipment/box-%d/payment", actors, i), `{"cents": 1}`, 200)
			w.expect(w.admin, fmt.Sprintf("POST %saccount/secret-%d/settle", actors, i), `{}`, 200)
		}
		reader := w.token(api.Grant{Name: "reader", Roles: []api.Role{api.RoleRead}, Types: []string{"shipment"}}, time.Time{})

		listed := 0
		for after, more := "", true; more; {
			var page api.ActorList
			w.must(json.Unmarshal([]byte(w.expect(reader, "GET "+actors+"shipment?limit=1&after="+after, "", 200)), &page))
			cursor, err := base64.RawURLEncoding.DecodeString(page.Next)
			w.must(err)
			if strings.Contains(string(cursor), "secret") {
				w.Errorf("a token for shipments was given the cursor %q", cursor)
			}
			listed += len(page.Actors)
			after, more = page.Next, page.Next != ""
		}
		if listed != each {
			w.Errorf("%d shipments were listed, of %d", listed, each)
		}
	})
}
