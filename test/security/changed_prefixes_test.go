package security_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

func (w *world) reader(name string, prefixes ...string) api.Credentials {
	return w.token(api.Grant{Name: name, Roles: []api.Role{api.RoleRead}, KeyPrefixes: prefixes}, time.Time{})
}

// editPrefix changes the tokens' file as an operator would, so their secrets stay.
func (w *world) editPrefix(from, to string) {
	path := w.keys.Path(keys.TokensFile)
	text, err := os.ReadFile(path)
	w.must(err)
	w.must(os.WriteFile(path, bytes.ReplaceAll(text, []byte(`"`+from+`"`), []byte(`"`+to+`"`)), 0o600))
	w.publish()
}

func TestCursorWorksOnlyUnderItsKeyPrefixes(t *testing.T) {
	for _, path := range []string{"/v1/actors/crate?limit=1&after=", "/v1/states/crate?limit=1&after=", "/v1/indexes/crate/kilos?limit=1&cursor="} {
		run(t, true, func(w *world) {
			portal, alike := w.reader("portal", "a-1", "b-"), w.reader("alike", "b-", "a-1")
			for i := range 20 {
				ask[api.Ack](w, w.admin, fmt.Sprintf("POST /v1/actors/crate/a-%d/weigh", i), `{"kilos": 1}`)
			}
			next := func(as api.Credentials, cursor string) string {
				page := ask[struct{ Next, Cursor string }](w, as, "GET "+path+cursor, "")
				return page.Next + page.Cursor
			}
			refused := func(as api.Credentials, cursor string) {
				if said := w.expect(as, "GET "+w.nodes[0].url+path+cursor, "", 400); !strings.Contains(said, "key prefixes") {
					w.Errorf("%s%s names no cause: %s", path, cursor, said)
				}
			}
			narrow, whole := next(portal, ""), next(w.admin, "")
			next(alike, narrow)
			next(w.reader("all"), whole)
			refused(w.admin, narrow)
			refused(portal, whole)

			w.editPrefix("a-1", "a-")
			refused(portal, narrow)
			wide := next(portal, "")
			w.editPrefix("a-", "a-1")
			refused(portal, wide)
			next(portal, narrow)
		})
	}
}

func TestWaitingReaderIsJudgedByItsNewKeyPrefixes(t *testing.T) {
	const watch, poll = "GET @/v1/actors/crate/a-1/watch", "POST @/v1/feed"
	for _, c := range []struct {
		line, prefix, want string
		status             int
	}{
		{watch, "a-", "4711", 200},
		{watch, "a-12", "cannot reach", 200}, // the stream ends with a problem
		{poll, "a-", "have changed", 403},
		{poll, "a-12", "have changed", 403},
	} {
		run(t, true, func(w *world) {
			portal, url, done := w.reader("portal", "a-1"), w.nodes[0].url, make(chan struct{})
			go func() {
				defer close(done)
				body := map[string]string{poll: `{"types": ["crate"], "start": "now", "wait_ms": 8000}`}[c.line]
				said := w.expect(portal, strings.Replace(c.line, "@", url, 1), body, c.status)
				if !strings.Contains(said, c.want) || strings.Contains(said, "kilos") != (c.want == "4711") {
					w.Errorf("%s, once the prefix is %q, got %s", c.line, c.prefix, said)
				}
			}()
			time.Sleep(time.Second)
			w.editPrefix("a-1", c.prefix)
			w.expect(w.admin, "POST "+url+"/v1/actors/crate/a-1/weigh", `{"kilos": 4711}`, 200)
			<-done
		})
	}
}
