package monitoring_test

import (
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

func TestConsoleInUse(t *testing.T) {
	chromium := need(t, "chromium", "google-chrome")
	c := clustertest.Start(t, cluster.Config{Program: os.Args[0], Shards: 3})
	note := func(b browser, key, id string, to actor.Key[note]) {
		send(b.T, c, api.Send{Type: "note", Key: key, Message: "write", ID: id}, write{Text: "words", To: to})
	}
	holds := func(b browser, script string) {
		b.Helper()
		if b.eval("%s", script) != "true" {
			b.Errorf("it is not so that %s", script)
		}
	}
	tab := browse(t, chromium, c.Nodes[0].URL)
	for name, use := range map[string]func(browser){
		"a redraw keeps the focus and the selection": func(b browser) {
			note(b, "busy", "first", "")
			b.enter("#find input", "note/busy")
			b.sees(".history", "first")
			b.eval("(window.held = document.querySelector('.history summary'), held.focus(), getSelection().selectAllChildren(held))")
			note(b, "busy", "second", "")
			b.sees(".history", "second")
			holds(b, "document.activeElement === held && String(getSelection()).includes('words')")
		},
		"a pasted space is dropped, unless a key has it": func(b browser) {
			note(b, "bare", "to-bare", "")
			note(b, "spaced ", "to-spaced", "")
			for _, key := range []string{"bare", "spaced"} {
				b.enter("#find input", "note/"+key+" ")
				b.sees(".history", "to-"+key)
			}
		},
		"a search empties the others, follows, and outlasts an outage": func(b browser) {
			b.eval("location.hash = '#/actors'")
			b.sees("main", "text, version 1")
			b.enter(`[aria-label="words begins with"]`, "nothing")
			b.enter(`[aria-label="Key begins with"]`, "late")
			b.sees("main", "0 actors in all")
			holds(b, `document.querySelector('[aria-label="words begins with"]').value === ''`)
			b.eval("(window.sound = fetch, window.fetch = () => Promise.reject(new Error('no network')))")
			b.sees("main", "no network")
			b.eval("window.fetch = sound")
			note(b, "late", "first", "")
			b.sees("main", "note/late", "1 actor in all")
			b.counts("main .bad", 0)
		},
		"a double click retries once": func(b browser) {
			note(b, "sender", "first", "fragile")
			b.sees("#parked-count", "1")
			b.eval("location.hash = '#/parked'")
			b.counts(".retry", 1)
			b.eval("(real => { window.orders = 0; window.fetch = (path, how) => (orders += how.method === 'POST', real(path, how)) })(fetch)")
			b.eval("(e => { e.click(); e.click() })(document.querySelector('.retry'))")
			holds(b, "orders === 1")
			b.click(".brand")
			b.sees("main", "Failing and refusing handlers", "note/file")
		},
		"the slowest handlers are named": func(b browser) {
			note(b, "timed", "first", "")
			b.sees("main", "Mean ms", "note/write")
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := browser{t, tab.ctx}
			b.click(".brand")
			b.counts(".tile", 3)
			use(b)
		})
	}
}
