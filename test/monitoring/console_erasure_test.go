package monitoring_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// A page must follow its actor, whatever is being done with it.
func TestAnOpenPageDropsWhatIsErased(t *testing.T) {
	chromium, program := need(t, "chromium", "google-chrome"), clustertest.Build(t, "cmd/keelhaul")
	c := clustertest.Start(t, cluster.Config{Program: os.Args[0], Shards: 3})
	const secret = "12 Harbour Lane"
	for name, touch := range map[string]string{
		"untouched": "0",
		"expanded":  "document.querySelector('.history summary').click()",
		"older":     "document.querySelector('.pager button').click()",
		"selected":  "getSelection().selectAllChildren(document.querySelector('.actor .json'))",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			send(t, c, api.Send{Type: "note", Key: name, Message: "write", ID: "write"}, write{Text: secret})
			for i := 0; name == "older" && i < 25; i++ {
				send(t, c, api.Send{Type: "note", Key: name, Message: "mend", ID: fmt.Sprint(i)}, struct{}{})
			}
			b := browse(t, chromium, c.Nodes[0].URL)
			b.counts(`.tile[data-condition="alive"]`, 3)
			b.enter("#find input", "note/"+name)
			b.counts(".history table", 1)
			b.eval("%s", touch)
			b.sees(".history", secret)
			must.Do(t, exec.Command(program, "erase", "note/"+name, "--id", "erase", "--yes", "--url", c.Nodes[0].URL).Run())
			eventually(t, func() error {
				if page := b.eval("document.body.innerText"); strings.Contains(page, secret) {
					return errors.New("the page still shows what was erased")
				}
				return nil
			})
		})
	}
}
