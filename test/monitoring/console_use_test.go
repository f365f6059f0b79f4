package monitoring_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestConsoleInAStrangersHands(t *testing.T) {
	t.Parallel()
	chromium := need(t, "chromium", "google-chrome")
	c := clustertest.Start(t, cluster.Config{Program: os.Args[0], Secure: true, OwnDisks: true})
	limited := must.Get(c.Keys.AddToken(api.Grant{Name: "team", Roles: []api.Role{api.RoleRead}, Types: []string{"note"}}, time.Time{}))
	b := browse(t, chromium, c.Nodes[0].URL)
	enter := func(field, text string) {
		b.eval("(e => { e.value = %q; e.form.requestSubmit() })(document.querySelector(%q))", text, field)
	}
	n := 0
	write := func(key, to string) {
		n++
		send(t, c, api.Send{Type: "note", Key: key, Message: "write", ID: fmt.Sprint("id-", n)}, map[string]string{"Text": "words", "To": to})
	}
	inReach := func(selector string) {
		t.Helper()
		if b.eval("document.querySelector(%q).getBoundingClientRect().right <= innerWidth", selector) != "true" {
			t.Errorf("%s is off the screen", selector)
		}
	}
	b.do(chromedp.EmulateViewport(390, 800))
	b.sees("dialog[open]", "needs a token")
	enter("dialog input", c.Credentials.Token)

	t.Log("A message that is parked appears in an open list, and on its actor's page.")
	b.click(`nav a[href="#/parked"]`)
	b.sees(".parked", "No message is parked")
	write("other", "fragile")
	b.sees(".parked", "note/fragile")
	inReach(".skip")
	b.show("phone-parked")
	b.click(".parked a")
	b.sees(".notice a", "1 parked message")

	t.Log("A mistyped key leads to those that begin so, and going back keeps the search.")
	write("box-1", "")
	enter("#find input", "note/box ")
	b.sees(".notice", "No such actor yet", "a space")
	b.show("phone-unborn")
	b.click(".notice a")
	b.sees("main", "note/box-1", "1 actor in all")
	b.click(".listing a")
	b.sees(".history", "id-2")
	b.sees("title", "note/box-1")
	inReach(".history summary")
	b.show("phone-actor")

	t.Log("A redraw leaves the keyboard's focus where it is, and the panel says so.")
	must.Get(chromedp.Call(b.ctx, emulation.SetFocusEmulationEnabled, emulation.SetFocusEmulationEnabledParams{Enabled: true}))
	eventually(t, func() error {
		b.do(chromedp.KeyEvent("\t"))
		return says(b.eval("document.activeElement.tagName"), "SUMMARY")
	})
	write("box-1", "")
	b.counts(".history.paused summary:focus", 1)
	b.eval("document.activeElement.blur()")
	b.sees(".history:not(.paused)", "id-3")
	b.eval("history.back()")
	b.sees("main", "1 actor in all")

	t.Log("Events outlast a reload.")
	c.Nodes[2].Kill()
	b.click(".brand")
	b.sees(".event", "n3 down")
	b.do(chromedp.Reload())
	b.sees(".event", "n3 down")

	t.Log("A team's token lists its actors, and opens them with their collections.")
	b.eval("sessionStorage.clear()")
	b.do(chromedp.Reload())
	b.sees("dialog[open]", "needs a token")
	enter("dialog input", limited)
	b.sees("#verdict", "Limited token")
	b.sees("main", "2 actors in all")
	b.show("phone-limited")
	b.click(".listing a")
	b.sees(".held", "1 item")
}
