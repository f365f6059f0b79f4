//go:build openbugs

package bulk

import (
	"strings"
	"testing"
)

// The same bytes are also one file with a bad line, past which an import is to go on.
func TestBugRowsBelowABadHeaderAreSent(t *testing.T) {
	for _, text := range []string{
		"box,cents\nk,5\n" + "crate,20ft rate\nl,7\n",
		"box,note,cents\nk,a,5\n" + "crate,ref,\nl,b,7\n",
	} {
		if got := transcript(text, Layout{Key: "box", ID: "load"}, Dialect{}); strings.Contains(got, `"cents":7`) {
			t.Errorf("in %q, another column is imported as cents:\n%s", text, got)
		}
	}
}
