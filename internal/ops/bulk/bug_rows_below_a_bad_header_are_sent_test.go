//go:build openbugs

package bulk

import (
	"strings"
	"testing"
)

func TestBugRowsBelowABadHeaderAreSent(t *testing.T) {
	for _, text := range []string{
		"box,cents\nk,5\n" + "crate,euros\nl,7\n",
		"box,cents\nk,5\n" + ",euros\nl,7\n",
		"box,cents\nk,5\n" + "crate,20ft rate\nl,7\n",
		"cents,box,note\n5,k,a\n" + ",crate,ref\n7,l,b\n",
	} {
		if got := transcript(text, Layout{Key: "box", ID: "load"}, Dialect{}); strings.Contains(got, `"cents":7`) {
			t.Errorf("in %q, another column is imported as cents:\n%s", text, got)
		}
	}
}
