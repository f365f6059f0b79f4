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

func TestBugChangedIndexCountsAndFindsByTheNewFunction(t *testing.T) {
	slowlyChecked(t, true, func(y *yard) {
		for query, wrong := range map[string]string{"eq=NLVLI": `"last`, "eq=NLVLI&count=true": `"count":1`, "eq=NLTNZ": `"actors":[]`} {
			if status, body := y.Nodes[0].Get("/v1/indexes/box/port?" + query); status == http.StatusOK && strings.Contains(body, wrong) {
				y.t.Errorf("it answers by the old function: %s gives %s", query, body)
			}
		}
	})
}
