package monitoring_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/chromedp/chromedp"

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
			b.do(chromedp.EmulateViewport(390, 800))
			holds(b, "document.querySelector('.retry').getBoundingClientRect().right <= 390")
			b.do(chromedp.EmulateViewport(1440, 900))
			b.click(".brand")
			b.sees("main", "Failing and refusing handlers", "note/file")
		},
		"a search is sorted, forgives a paste, and outlasts Back": func(b browser) {
			for _, key := range []string{"row10", "row9", "row2", "row31"} {
				note(b, key, "first", "")
			}
			b.enter("#find input", "row") // a bare key
			b.sees("main", "4 actors in all")
			holds(b, "[...document.querySelectorAll('.listing a')].map(a => a.text).join() === 'note/row2,note/row9,note/row10,note/row31'")
			b.enter(`[aria-label="Key begins with"]`, "note/row3 ")
			b.sees("main", "1 actor in all")
			b.click(".listing a")
			b.sees(".history", "first")
			holds(b, "document.title.startsWith('note/row31')")
			b.eval("history.back()")
			b.sees("main", "note/row31", "1 actor in all")
			holds(b, `document.querySelector('[aria-label="Key begins with"]').value === 'row3'`)
		},
		"hot actors hold still under the focus": func(b browser) {
			sent := 0
			heat := func(key, selector, want string) {
				eventually(b.T, func() error {
					sent++
					note(b, key, fmt.Sprint(sent), "")
					return says(b.eval("document.querySelector(%q)?.innerText", selector), want)
				})
			}
			heat("warm", ".hot", "note/warm")
			b.eval("(window.held = document.querySelector('.hot a'), held.focus())")
			heat("warmer", "main", "held still")
			holds(b, "document.activeElement === held && document.querySelector('.hot a') === held")
			b.eval("held.blur()")
			heat("warmer", ".hot", "note/warmer")
		},
		"paging keeps the focus, and an erased turn says so": func(b browser) {
			for i := range 30 {
				note(b, "long", fmt.Sprint("turn", i), "")
			}
			b.enter("#find input", "note/long")
			for _, label := range []string{"Older", "Latest"} {
				b.sees(".pager", label)
				b.eval(`(e => { e.focus(); e.click() })(document.querySelector('.pager [data-key=%s]'))`, label)
				holds(b, "document.querySelector('.pager').contains(document.activeElement)")
			}
			b.eval("fetch('/v1/actors/note/long', {method: 'DELETE', headers: {'Idempotency-Key': 'gdpr'}})")
			b.sees(".history tbody tr:last-child", "erased")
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
