package golden

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The regions hold this actor, so it must not change.
var followedDiaries = []actor.Definition{actor.Define("diary",
	actor.On[note]("note"),
	actor.Holds(days),
	actor.Feed[diary](),
	actor.Index("lines", 1, func(d diary) (int, bool) { return len(d.Lines), true }),
)}

// cursors are what three readers have saved.
type cursors struct{ Feed, Index, List string }

// A region's file has all that an archived cluster leaves behind: its folder, its standby's, the archive, a backup,
// and its readers' cursors. Each version's are put to each of their uses.
func TestGoldenRegions(t *testing.T) {
	regions := versions(t, "testdata/region-v*.zip")
	t.Run("current", func(t *testing.T) { // a parent, so that Run waits for what is parallel
		t.Run("write", func(t *testing.T) {
			memcluster.Run(t, followedDiaries, func(t *testing.T, c *memcluster.Cluster) {
				path := fmt.Sprintf("testdata/region-v%d.zip", journal.Version)
				regions[path] = Keep(t, path, func() []byte { return writeRegion(t, c, path) })
			})
		})
	})
	uses := map[string]func(*region){
		"the backup is restored":         (*region).restoreBackup,
		"the archive is restored":        (*region).restoreArchive,
		"the primary goes on archiving":  (*region).goOnArchiving,
		"the readers go on from cursors": (*region).goOnReading,
		"the standby is promoted":        (*region).promoteStandby,
	}
	for path, zipped := range regions {
		for name, use := range uses {
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				memcluster.Run(t, followedDiaries, func(t *testing.T, c *memcluster.Cluster) {
					use(openRegion(t, c, path, zipped))
				})
			})
		}
	}
}

// region is a primary and its standby, of one node each.
type region struct {
	*memcluster.Cluster
	t                *testing.T
	path             string
	primary, standby *memcluster.Node
	archived, backup membucket.Bucket
	cursors          cursors
}

func newRegion(t *testing.T, c *memcluster.Cluster, path string) *region {
	r := &region{Cluster: c, t: t, path: path, primary: c.Add(), standby: c.Add()}
	for _, n := range c.Nodes {
		n.Config.Join = []string{n.Config.Listen}
		n.Config.OpenStore = func(string) (objects.Store, error) { return r.archived.Remote(nil), nil }
	}
	return r
}

// want makes a request, which must succeed and have some words in its answer.
func (r *region) want(n *memcluster.Node, method, path, body, words string) []byte {
	r.t.Helper()
	request, err := http.NewRequest(method, n.URL+path, strings.NewReader(body))
	must(r.t, err)
	response, err := r.HTTP.Do(request)
	must(r.t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	must(r.t, err)
	if response.StatusCode != http.StatusOK || !bytes.Contains(answer, []byte(words)) {
		r.t.Fatalf("%s: got %s, want %s. %s", path, answer, words, advice(r.t, r.path))
	}
	return answer
}

func (r *region) write(id, key string, n note) {
	r.t.Helper()
	must(r.t, client.Send(r.t.Context(), r.Client, id, actor.Key[diary](key), n))
}

func writeRegion(t *testing.T, c *memcluster.Cluster, path string) []byte {
	r := newRegion(t, c, path)
	r.primary.Start()
	r.standby.Start()
	time.Sleep(time.Second)
	r.want(r.primary, "POST", "/v1/cluster/init", `{"nodes": 1, "shards": 2}`, "")
	time.Sleep(10 * time.Second)
	r.write("1", "a", first) // which the archive has in a base
	r.write("1", "c", note{Line: "only"})
	time.Sleep(time.Minute) // the mail is parked
	r.want(r.primary, "POST", "/v1/archive/start", `{"place": "/archive"}`, "")
	time.Sleep(5 * time.Second)
	init, err := backup.StandbyInit(t.Context(), archive.In(&r.archived), "/archive", 0, api.Init{Nodes: 1})
	must(t, err)
	r.want(r.standby, "POST", "/v1/cluster/init", string(jsonOf(t, init)), "")
	time.Sleep(5 * time.Second)

	feed := r.want(r.primary, "POST", "/v1/feed", `{"types": ["diary"]}`, `"caught_up":true`)
	r.write("2", "a", note{Line: "second"}) // and this in a segment
	r.cursors = cursors{
		Feed:  memberOf(t, feed, "cursor"),
		Index: memberOf(t, r.want(r.primary, "GET", "/v1/indexes/diary/lines?gte=1&limit=1", "", `"c"`), "cursor"),
		List:  memberOf(t, r.want(r.primary, "GET", "/v1/actors/diary?limit=1", "", `"c"`), "next"),
	}
	from := &backup.Cluster{URLs: []string{r.primary.URL}, HTTP: r.HTTP}
	_, err = backup.Take(t.Context(), from, &r.backup, backup.Options{})
	must(t, err)
	time.Sleep(5 * time.Second)
	must(t, r.primary.Stop())
	must(t, r.standby.Stop())
	return r.zipped()
}

func (r *region) zipped() []byte {
	files := map[string][]byte{"cursors.json": jsonOf(r.t, r.cursors)}
	for dir, n := range r.folders() {
		var folder bytes.Buffer
		w := zip.NewWriter(&folder)
		pack(r.t, w, n.FS, memcluster.Data)
		must(r.t, w.Close())
		files[dir] = folder.Bytes()
	}
	for dir, bucket := range r.buckets() {
		for name, data := range bucket.Files() {
			files[dir+name] = data
		}
	}
	var zipped bytes.Buffer
	w := zip.NewWriter(&zipped)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		file, err := w.Create(name)
		must(r.t, err)
		_, err = file.Write(files[name])
		must(r.t, err)
	}
	must(r.t, w.Close())
	return zipped.Bytes()
}

func (r *region) folders() map[string]*memcluster.Node {
	return map[string]*memcluster.Node{"primary.zip": r.primary, "standby.zip": r.standby}
}

func (r *region) buckets() map[string]*membucket.Bucket {
	return map[string]*membucket.Bucket{"archive/": &r.archived, "backup/": &r.backup}
}

// openRegion starts no node, and returns when the parked mail's handler has been mended.
func openRegion(t *testing.T, c *memcluster.Cluster, path string, zipped []byte) *region {
	r := newRegion(t, c, path)
	files, err := zip.NewReader(bytes.NewReader(zipped), int64(len(zipped)))
	must(t, err)
	for _, file := range files.File {
		data, err := fs.ReadFile(files, file.Name)
		must(t, err)
		dir, name, _ := strings.Cut(file.Name, "/")
		if bucket := r.buckets()[dir+"/"]; bucket != nil {
			must(t, bucket.Put(t.Context(), name, data))
		} else if n := r.folders()[file.Name]; n != nil {
			unpack(t, data, n.FS)
		} else {
			must(t, json.Unmarshal(data, &r.cursors))
		}
	}
	time.Sleep(time.Until(mended))
	return r
}

// wantDiaries checks that a node has every turn and receipt, and finishes the mail and the timer.
func (r *region) wantDiaries(n *memcluster.Node) {
	r.t.Helper()
	r.want(n, "GET", "/v1/actors/diary/a", "", `"state":{"Lines":["first","second"]}}`)
	r.want(n, "GET", "/v1/actors/diary/a/history?from=2", "", `"body":{"Line":"second"},"outcome":"applied","id":"2"`)
	r.want(n, "GET", "/v1/actors/diary/a/collections/days", "", `"length":2`)
	r.want(n, "GET", "/v1/indexes/diary/lines?eq=2", "", `"key":"a"`)
	batch := `{"sends": [{"type": "diary", "key": "a", "message": "note", "id": "2", "body": {"Line": "second"}}]}`
	r.want(n, "POST", "/v1/batch", batch, `"duplicate":true`)

	must(r.t, n.Stop())
	time.Sleep(2 * time.Hour)
	n.Start()
	time.Sleep(time.Minute)
	r.want(n, "GET", "/v1/actors/diary/a", "", `"state":{"Lines":["first","second","timer"]}}`)
	r.want(n, "GET", "/v1/actors/diary/b", "", `"state":{"Lines":["mail"]}}`)
}

// restore replaces both clusters by a new one.
func (r *region) restore(from backup.Store) {
	r.Nodes = r.Nodes[:1]
	r.Restore(from)
}

func (r *region) restoreBackup() {
	r.restore(&r.backup)
	r.wantDiaries(r.primary)
}

func (r *region) newestRecord() *archive.Record {
	newest, err := archive.In(&r.archived).Newest(r.t.Context())
	must(r.t, err)
	return newest
}

// newestCut returns it as a backup.
func (r *region) newestCut() backup.Store {
	var cut membucket.Bucket
	_, err := membucket.Extract(r.t.Context(), archive.In(&r.archived), r.newestRecord(), &cut)
	must(r.t, err)
	return &cut
}

func (r *region) restoreArchive() {
	r.restore(r.newestCut())
	r.wantDiaries(r.primary)
}

// goOnArchiving has today's code add to the archive, and both the standby and a restore follow that.
func (r *region) goOnArchiving() {
	before := r.newestRecord()
	r.primary.Start()
	r.standby.Start()
	time.Sleep(10 * time.Second)
	r.write("1", "d", note{Line: "later"})
	time.Sleep(10 * time.Second)
	must(r.t, r.primary.Stop())
	cut := r.newestCut()
	sameLog := func(a, b archive.Generation) bool { return a.ID == b.ID }
	if !slices.EqualFunc(before.Generations, r.newestRecord().Generations, sameLog) {
		r.t.Errorf("the shards have begun new generations. %s", advice(r.t, r.path))
	}

	r.promote()
	r.want(r.standby, "GET", "/v1/actors/diary/d", "", `["later"]`)
	must(r.t, r.standby.Stop())

	r.restore(cut)
	r.want(r.primary, "GET", "/v1/actors/diary/d", "", `["later"]`)
	r.wantDiaries(r.primary)
}

func (r *region) goOnReading() {
	r.primary.Start()
	time.Sleep(10 * time.Second)
	request := jsonOf(r.t, api.FeedRequest{Types: []string{"diary"}, Cursor: r.cursors.Feed})
	feed := r.want(r.primary, "POST", "/v1/feed", string(request), `"second"`)
	index := r.want(r.primary, "GET", "/v1/indexes/diary/lines?gte=1&cursor="+r.cursors.Index, "", `"key":"a"`)
	list := r.want(r.primary, "GET", "/v1/actors/diary?after="+r.cursors.List, "", `"key":"a"`)
	for page, read := range map[string]string{string(feed): `"first"`, string(index): `"c"`, string(list): `"c"`} {
		if strings.Contains(page, read) {
			r.t.Errorf("a reader gets %s again in %s. %s", read, page, advice(r.t, r.path))
		}
	}
}

func (r *region) promote() {
	r.want(r.standby, "POST", "/v1/standby/promote", `{"primary_is_down": true}`, "until_ms")
	time.Sleep(10 * time.Second)
}

func (r *region) promoteStandby() {
	r.standby.Start()
	time.Sleep(10 * time.Second)
	r.promote()
	r.wantDiaries(r.standby)
}

func jsonOf(t *testing.T, value any) []byte {
	text, err := json.Marshal(value)
	must(t, err)
	return text
}

// memberOf returns a member of an object, which must be a string that is not empty.
func memberOf(t *testing.T, object []byte, name string) string {
	var members map[string]any
	must(t, json.Unmarshal(object, &members))
	text, _ := members[name].(string)
	if text == "" {
		t.Fatalf("%s has no %s", object, name)
	}
	return text
}
