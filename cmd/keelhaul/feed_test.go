package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/must"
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
	if code := run(t.Context(), new(connection), &terminal{out: out, log: io.Discard}, strings.Fields(feed)); code == exitOK {
		t.Fatal("the page was printed")
	}
	expect(t, "erase diary/a --yes"+at, exitOK, "")
	expect(t, feed, exitOK, `"erases":true`)
	if _, err := os.Stat(cursor + ".first"); err == nil {
		t.Error("the first page is still kept")
	}
	expect(t, feed, exitOK, "^$")
}

func TestFeedRemovesAFirstPageThatAKillLeftHalfSaved(t *testing.T) {
	t.Parallel()
	url, stop := solo.Start(actor.Define("diary", actor.Feed[diary](), actor.On[jot]("jot")))
	t.Cleanup(stop)
	dir := t.TempDir()
	stays := map[string]bool{".cursor.first123": false, ".cursor.first.swp": true, ".cursor2.first123": true, "cursor.first123": true}
	for name := range stays {
		must.Do(t, os.WriteFile(dir+"/"+name, []byte("private"), 0o600))
	}
	expect(t, "feed diary --start copy --cursor-file "+dir+"/cursor --timeout 1m --url "+url, exitOK, "")
	for name, want := range stays {
		if _, err := os.Stat(dir + "/" + name); (err == nil) != want {
			t.Errorf("%s is kept: %t", name, !want)
		}
	}
}
