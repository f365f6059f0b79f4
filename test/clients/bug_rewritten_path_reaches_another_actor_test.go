package clients_test

import (
	"net/http"
	"path"
	"testing"
)

// The proxy decodes a path and resolves its dots, as nginx can. A send that goes in a batch has its key in the body.
func testTidiedPath(t *testing.T, node string, tell teller) {
	p, victim := newProxy(t, node, false), keyOf(t)
	front := serve(t, func(w http.ResponseWriter, r *http.Request) {
		r.URL.Path, r.URL.RawPath = path.Clean(r.URL.Path), ""
		p.pass(w, r)
	})
	if got := tell(t, front, "eu/../"+victim, "read"); got != "read invalid\n" {
		t.Errorf("it was told\n%s", got)
	}
	tell(t, front, "eu/../"+victim, "pay=900")
	if got := tell(t, front, victim, "pay=1", "read"); got != "pay 1\nread 1 1\n" {
		t.Errorf("the other actor has\n%s", got)
	}
	if got := tell(t, front, victim+" é:@+%", "pay=1", "read"); got != "pay 1\nread 1 1\n" {
		t.Errorf("with a key that is only escaped anew, it was told\n%s", got)
	}
}
