package bulk

import (
	"strings"
	"testing"
)

func TestBugRowsBelowABadHeaderAreSent(t *testing.T) {
	if got := transcript("box,cents\nk,5\n"+"crate,euros\nl,7\n", Layout{Key: "box", ID: "load"}, Dialect{}); strings.Contains(got, `"cents":7`) {
		t.Errorf("euros are imported as cents:\n%s", got)
	}
}
