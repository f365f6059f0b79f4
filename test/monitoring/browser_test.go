package monitoring_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/keelhaul/keelhaul/test/must"
)

var screenshots = flag.String("screenshots", "", "a folder to save the console's views in, light and dark")

// browser is a tab in Chromium. Its test fails if a script throws, breaks the
// content policy, or asks for anything but the node.
type browser struct {
	*testing.T
	ctx context.Context
}

func browse(t *testing.T, chromium, origin string) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.NoSandbox, chromedp.IgnoreCertErrors, chromedp.WSURLReadTimeout(patience))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	b := browser{t, ctx}
	b.do(chromedp.EmulateViewport(1440, 900))

	var mu sync.Mutex
	var faults []string
	must.Do(t, chromedp.Listen(ctx, func(event any) {
		mu.Lock()
		defer mu.Unlock()
		switch e := event.(type) {
		case *runtime.EventExceptionThrown:
			faults = append(faults, fmt.Sprintf("a script threw: %+v", e.ExceptionDetails.Exception))
		case *log.EventEntryAdded:
			if e.Entry.Source == "security" && e.Entry.Level == "error" {
				faults = append(faults, e.Entry.Text)
			}
		case *network.EventRequestWillBeSent:
			if !strings.HasPrefix(e.Request.URL, origin+"/") {
				faults = append(faults, "the page asked for "+e.Request.URL)
			}
		}
	}))
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		mu.Lock()
		defer mu.Unlock()
		for _, fault := range faults {
			t.Error(fault)
		}
	})
	b.do(chromedp.Navigate(origin))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	must.Do(b.T, chromedp.Do(b.ctx, steps...))
}

func (b browser) eval(script string, args ...any) string {
	b.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+fmt.Sprintf(script, args...)+")"))
	must.Do(b.T, err)
	return result
}

// sees waits until the elements that a selector finds have some texts in them.
func (b browser) sees(selector string, texts ...string) {
	b.Helper()
	eventually(b.T, func() error {
		return says(b.eval("[...document.querySelectorAll(%q)].map(e => e.innerText).join()", selector), texts...)
	})
}

// counts waits until a selector finds n elements.
func (b browser) counts(selector string, n int) {
	b.Helper()
	eventually(b.T, func() error {
		if got := b.eval("document.querySelectorAll(%q).length", selector); got != fmt.Sprint(n) {
			return fmt.Errorf("there are %s of %s, want %d", got, selector, n)
		}
		return nil
	})
}

func (b browser) click(selector string) {
	b.Helper()
	b.eval("document.querySelector(%q).click()", selector)
}

// enter fills a field in, and submits its form.
func (b browser) enter(field, text string) {
	b.Helper()
	b.eval("(e => { e.value = %q; e.form.requestSubmit() })(document.querySelector(%q))", text, field)
}

// show checks that the view fits the window's width, and saves it if asked to.
func (b browser) show(name string) {
	b.Helper()
	if b.eval("document.documentElement.scrollWidth > innerWidth") == "true" {
		b.Errorf("the view %s is wider than the window", name)
	}
	if *screenshots == "" {
		return
	}
	for _, scheme := range []string{"dark", "light"} {
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}})
		must.Do(b.T, err)
		png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		must.Do(b.T, err)
		must.Do(b.T, os.WriteFile(filepath.Join(*screenshots, name+"-"+scheme+".png"), png, 0o644))
	}
}
