package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/solo"
)

type (
	diary struct{ Text string }
	jot   struct{ Text string }
)

func (m jot) Apply(t *actor.Turn[diary]) error {
	t.State.Text = m.Text
	return nil
}

func TestFeedThatEndsInItsFirstPageMissesNoErasure(t *testing.T) {
	t.Parallel()
	url, stop := solo.Start(actor.Define("diary", actor.Feed[diary](), actor.On[jot]("jot")))
	t.Cleanup(stop)
	at, cursor := " --timeout 1m --url "+url, t.TempDir()+"/cursor"
	feed := "feed diary --start copy --cursor-file " + cursor + at
	expect(t, `send diary/a jot {"Text":"private"}`+at, exitOK, "")

	reader, out := io.Pipe()
	reader.Close()
	if code := (&cli{out: out, log: io.Discard}).run(t.Context(), strings.Fields(feed)); code == exitOK {
		t.Fatal("the page was printed")
	}
	expect(t, "erase diary/a --yes"+at, exitOK, "")
	expect(t, feed, exitOK, `"erases":true`)
	if _, err := os.Stat(cursor + ".first"); err == nil {
		t.Error("the first page is still kept")
	}
	expect(t, feed, exitOK, "^$")
}
