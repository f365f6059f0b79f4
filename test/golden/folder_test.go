package golden

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The folders hold this actor, so it must not change either.
type (
	diary struct{ Lines []string }
	note  struct {
		Line string
		Tell actor.Key[diary] `json:",omitempty"`
		Wait time.Duration    `json:",omitempty"`
	}
)

const days actor.Collection[diary, string, uint64] = "days"

var diaries = []actor.Definition{actor.Define("diary", actor.On[note]("note"), actor.Holds(days))}

// Each bubble's clock starts anew, so the folder's readers can live later than its writer.
var mended = time.Date(2000, 1, 1, 1, 0, 0, 0, time.UTC)

func (n note) Apply(t *actor.Turn[diary]) error {
	if n.Line == "mail" && t.Now().Before(mended) {
		panic("not mended yet")
	}
	t.State.Lines = append(t.State.Lines, n.Line)
	days.Put(t, n.Line, t.Position())
	if n.Tell != "" {
		actor.Send(t, n.Tell, note{Line: "mail"})
		t.SetTimer("later", n.Wait, note{Line: "timer"})
	}
	return nil
}

var first = note{Line: "first", Tell: "b", Wait: 2 * time.Hour}

// A node starts on each version's data folder, and carries on with all that the
// node which left it had begun.
func TestGoldenFolders(t *testing.T) {
	folders := versions(t, "testdata/folder-v*.zip")
	t.Run("current", func(t *testing.T) { // a parent, so that Run waits for what is parallel
		t.Run("write", func(t *testing.T) {
			memcluster.Run(t, diaries, func(t *testing.T, c *memcluster.Cluster) {
				path := fmt.Sprintf("testdata/folder-v%d.zip", journal.Version)
				folders[path] = Keep(t, path, func() []byte { return writeFolder(t, c) })
			})
		})
	})
	for path, zipped := range folders {
		t.Run(filepath.Base(path), func(t *testing.T) {
			memcluster.Run(t, diaries, func(t *testing.T, c *memcluster.Cluster) { readFolder(t, c, path, zipped) })
		})
	}
}

// "make golden" leaves a folder of the current version, which binds nobody until it is sealed. But a later build must
// read it whole, or else refuse it: whoever changes what its bytes mean raises the format of package disk.
func TestUnsealedFolderIsReadOrRefused(t *testing.T) {
	memcluster.Run(t, diaries, func(t *testing.T, c *memcluster.Cluster) {
		path := fmt.Sprintf("testdata/folder-v%d.zip", journal.Version)
		zipped, err := os.ReadFile(path)
		must(t, err)
		e := env.System(slog.New(slog.DiscardHandler))
		e.FS = vfs.NewMem()
		unpack(t, zipped, e.FS)
		folder, err := disk.OpenOffline(e, memcluster.Data)
		if err == nil {
			must(t, folder.Close())
			readFolder(t, c, path, zipped)
		} else if !strings.Contains(err.Error(), "run the version that wrote it") {
			t.Error(err)
		}
	})
}

func writeFolder(t *testing.T, c *memcluster.Cluster) []byte {
	c.Found(1, `"shards": 2`)
	n := c.Nodes[0]
	must(t, client.Send(t.Context(), c.Client, "1", "a", first))
	time.Sleep(time.Minute) // the mail is parked
	must(t, n.Stop())
	n.Start() // which moves all that into tables, and leaves the rest in the log
	must(t, client.Send(t.Context(), c.Client, "2", "a", note{Line: "second"}))
	must(t, n.Stop())

	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	pack(t, w, n.FS, memcluster.Data)
	must(t, w.Close())
	return archive.Bytes()
}

func readFolder(t *testing.T, c *memcluster.Cluster, archive string, zipped []byte) {
	n := c.Add()
	unpack(t, zipped, n.FS)
	expect := func(path, words string) {
		t.Helper()
		if _, body := n.Get(path); !strings.Contains(body, words) {
			t.Fatalf("%s: got %s, want %s; a format has changed. %s", path, body, words, advice(t, archive))
		}
	}
	time.Sleep(time.Until(mended) - time.Minute)
	n.Start()
	time.Sleep(10 * time.Second)
	expect("/v1/actors/diary/a", `{"position":2,"state":{"Lines":["first","second"]}}`)
	expect("/v1/actors/diary/a/history?from=2", `"body":{"Line":"second"},"outcome":"applied","id":"2"`)
	expect("/v1/actors/diary/a/collections/days", `"length":2,"items":[{"key":"first","value":1},{"key":"second","value":2}]`)
	expect("/v1/parked", `"actor":"diary/b"`)
	must(t, client.Send(t.Context(), c.Client, "1", "a", first)) // a duplicate

	must(t, n.Stop())
	time.Sleep(2 * time.Hour)
	n.Start()
	time.Sleep(time.Minute)
	expect("/v1/actors/diary/a", `{"position":3,"state":{"Lines":["first","second","timer"]}}`)
	expect("/v1/actors/diary/b", `{"position":1,"state":{"Lines":["mail"]}}`)
	expect("/v1/actors/diary/a/pending", `{"timers":[],"outbox":[]}`)
	expect("/v1/parked", `"messages":[]`)

	// Before version 8 a shard did not note whose ids expire, so a doubt from that time cannot be settled.
	request, _ := http.NewRequest("POST", n.URL+"/v1/actors/diary/a/note", strings.NewReader(`{"Line":"late"}`))
	request.Header = http.Header{api.HeaderID: {"never came"}, api.HeaderDoubt: {"3000000"}}
	response, err := c.HTTP.Do(request)
	must(t, err)
	defer response.Body.Close()
	if want := map[bool]int{true: http.StatusGone, false: http.StatusOK}[versionOf(t, archive) < 8]; response.StatusCode != want {
		t.Errorf("a message that has been in doubt since before the upgrade got %d, want %d", response.StatusCode, want)
	}
}

func pack(t *testing.T, w *zip.Writer, from vfs.FS, name string) {
	info, err := from.Stat(name)
	must(t, err)
	if info.IsDir() {
		children, err := from.List(name)
		must(t, err)
		for _, child := range slices.Sorted(slices.Values(children)) {
			pack(t, w, from, path.Join(name, child))
		}
		return
	}
	file, err := from.Open(name)
	must(t, err)
	defer file.Close()
	packed, err := w.Create(name[1:])
	must(t, err)
	_, err = io.Copy(packed, file)
	must(t, err)
}

func unpack(t *testing.T, zipped []byte, to vfs.FS) {
	r, err := zip.NewReader(bytes.NewReader(zipped), int64(len(zipped)))
	must(t, err)
	for _, packed := range r.File {
		data, err := fs.ReadFile(r, packed.Name)
		must(t, err)
		must(t, to.MkdirAll(path.Dir("/"+packed.Name), 0o755))
		file, err := to.Create("/"+packed.Name, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write(data)
		must(t, err)
		must(t, file.Close())
	}
}
