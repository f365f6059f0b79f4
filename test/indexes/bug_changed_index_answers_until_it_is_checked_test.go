//go:build openbugs

package indexes_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// The panic stands for a check that has yet to reach those actors.
func TestBugChangedIndexAnswersOnlyOnceItIsChecked(t *testing.T) {
	inYard(t, build{byPort}, func(y *yard) {
		y.fill(20, 0)
		y.release(build{actor.Index("port", 1, func(box) (string, bool) { panic("not yet") })})
		if status, body := y.Nodes[0].Get("/v1/indexes/box/port?eq=NLRTM"); status == http.StatusOK && strings.Contains(body, "key") {
			y.t.Errorf("it answers by the old function: %s", body)
		}
	})
}
