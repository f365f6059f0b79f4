package monitoring_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

const (
	markup = `<img src=//evil.test/x onerror="window.pwned=1"></td><script>window.pwned=1</script>`
	// hostile also tries to leave its path, and to turn the text around.
	hostile, hostileShown = "../%2F?#é\u202e" + markup, `../%2F?#é\u{202e}` + markup
)

func TestConsole(t *testing.T) {
	t.Parallel()
	chromium := need(t, "chromium", "google-chrome")
	c := clustertest.Start(t, cluster.Config{Program: os.Args[0], Shards: 32, Secure: true, OwnDisks: true})
	send(t, c, api.Send{Type: "note", Key: hostile, Message: "write", ID: markup}, map[string]string{"Text": markup, "To": "fragile", "Pad": strings.Repeat("W", 500_000)})
	b := browse(t, chromium, c.Nodes[0].URL)

	t.Log("It asks for a token, and again if that is wrong.")
	b.sees("dialog[open]", "needs a token")
	b.show("sign-in")
	b.enter("dialog input", "guess")
	b.sees("dialog[open]", "unknown or has expired")
	b.do(chromedp.SendKeys("dialog input", c.Credentials.Token+"\r"))
	b.counts(`.tile[data-condition="alive"]`, 3)

	t.Log("It finds the hot actor.")
	n := 0
	mend := func() {
		n++
		send(t, c, api.Send{Type: "note", Key: hostile, Message: "mend", ID: fmt.Sprint(n)}, struct{}{})
	}
	for range 30 { // for two pages of history
		mend()
	}
	eventually(t, func() error {
		mend()
		return says(b.eval("document.querySelector('.hot a')?.innerText"), "note/"+hostileShown)
	})
	b.show("cluster")

	t.Log("It shows an actor's words as text, and its numbers unrounded.")
	b.eval("location.hash = '#/actors'")
	b.sees(".listing", hostileShown)
	b.enter(`[aria-label="Key begins with"]`, "nobody")
	b.sees("main", "0 actors in all")
	b.enter(`[aria-label="Key begins with"]`, "../%2F?#")
	b.sees("main", hostileShown, "1 actor in all", "text, version 1")
	b.enter(`[aria-label="words begins with"]`, "nothing")
	b.sees("main", "0 actors in all")
	b.enter(`[aria-label="words begins with"]`, markup[:5])
	b.sees("main", hostileShown, "1 actor in all")
	b.counts(".listing .json", 1)
	b.show("actors")
	b.click(".listing a")
	b.sees("h1", "note/"+hostileShown)
	b.sees(".actor > .stack > :nth-child(1)", "9007199254740993", "__proto__", "<script>")
	b.sees(".actor > .stack > :nth-child(2)", markup, "mend")
	b.sees(".actor > .stack > :nth-child(3)", "note/fragile", "file")
	b.sees(".held", "1 item", markup)
	b.sees(".history", "mend")
	for strings.Contains(b.eval("document.querySelector('.pager').innerText"), "Older") {
		b.click(".pager button:last-child")
		b.sees(".history", "mend")
	}
	b.sees(".history", markup)
	b.click(".history tr:last-child summary")
	b.sees(".history details[open] pre", "WWW", "more")
	b.show("actor")
	b.enter("#find input", "note/..")
	b.sees("main", "keelhaul get")

	t.Log("It retries a parked message.")
	b.sees("#parked-count", "1")
	b.click(`nav a[href="#/parked"]`)
	b.sees(".parked", "note/fragile", hostileShown, "panic: "+markup)
	b.click(".parked summary")
	b.sees(".parked pre", "<script>")
	b.click(".retry")
	b.sees(".outcome", "failed")
	b.show("parked")
	send(t, c, api.Send{Type: "note", Key: "fragile", Message: "mend", ID: "mend"}, struct{}{})
	b.click(".retry")
	b.sees(".outcome", "Taken as turn 2")

	t.Log("It shows a failover, and the return.")
	b.click(".brand")
	b.counts(".pips .whole", 32)
	c.Nodes[2].Kill()
	b.sees(`.tile[data-condition="dead"]`, "n3")
	b.sees(".event", "passed from n3 to n")
	b.sees(".finding", "Down or cut off: n3")
	b.sees("#verdict", "Degraded")
	b.show("failover")
	must.Do(t, c.Nodes[2].Start())
	b.sees(".event", "to n3", "Every shard has all its replicas")
	b.sees("#verdict", "Healthy")

	t.Log("It says so when its own node has gone.")
	c.Nodes[0].Kill()
	b.sees("#verdict", "No contact")
	if got := b.eval("[window.pwned, document.querySelectorAll('main img, main script').length]"); got != ",0" {
		t.Errorf("an actor's words became markup: %s", got)
	}
}
