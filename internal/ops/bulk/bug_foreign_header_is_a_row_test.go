//go:build openbugs

package bulk

import (
	"strings"
	"testing"
)

// The same bytes are also one sound file, with a box that is called "crate".
func TestBugForeignHeaderIsARow(t *testing.T) {
	if got := transcript("box,note\nk,a\n"+"crate,harbour\nl,Oslo\n", Layout{Key: "box", ID: "load"}, Dialect{}); strings.Contains(got, `"note":"Oslo"`) {
		t.Errorf("a harbour is imported as a note:\n%s", got)
	}
}
