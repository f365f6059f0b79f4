package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/must"
)

func rowsIn(slices ...ident.Slice) (rows api.Rows) {
	for _, s := range slices {
		rows = rows.Append([]byte{0x20, byte(s >> 8), byte(s), 'k'}, []byte("value"))
	}
	return rows
}

// writeSample makes a backup of two shards, with two parts each.
func writeSample(t testing.TB, store Store) *Manifest {
	m := &Manifest{Format: format, ID: "c-1", Shards: []Shard{{Cut: api.Cut{End: 100}}, {Cut: api.Cut{Start: 100, End: ident.Slices}}}}
	for i := range m.Shards {
		s := &m.Shards[i]
		must.Do(t, m.writePart(t.Context(), store, s, rowsIn(s.Start, s.Start+1), 2))
		must.Do(t, m.writePart(t.Context(), store, s, rowsIn(s.Start+2, s.End-1), 2))
	}
	must.Do(t, store.Put(t.Context(), manifestName, m.encode()))
	return m
}

func TestAnyDamageIsRefusedBeforeAClusterIsFounded(t *testing.T) {
	dir := t.TempDir()
	m := writeSample(t, objects.Folder(dir))
	refused := func(what string) {
		t.Helper()
		_, err := Restore(t.Context(), objects.Folder(dir), Target{Found: func(context.Context, api.Init) error {
			return errors.New("it went on to found a cluster")
		}}, Options{})
		if !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s: %v", what, err)
		}
	}
	other, err := os.ReadFile(filepath.Join(dir, m.partName(&m.Shards[0], 0)))
	must.Do(t, err)
	for _, name := range []string{manifestName, m.partName(&m.Shards[0], 1), m.partName(&m.Shards[1], 0)} {
		path := filepath.Join(dir, name)
		good, err := os.ReadFile(path)
		must.Do(t, err)
		must.Do(t, os.Remove(path))
		refused(name + " removed")
		must.Do(t, os.WriteFile(path, other, 0o600))
		refused(name + " replaced by another part")
		for i := range good {
			must.Do(t, os.WriteFile(path, good[:i], 0o600))
			refused(fmt.Sprint(name, " cut at ", i))
			good[i] ^= 1
			must.Do(t, os.WriteFile(path, good, 0o600))
			refused(fmt.Sprint(name, " changed at ", i))
			good[i] ^= 1
		}
		must.Do(t, os.WriteFile(path, good, 0o600))
	}
	_, err = Verify(t.Context(), objects.Folder(dir), Options{})
	must.Do(t, err)

	m.Shards = m.Shards[1:]
	must.Do(t, objects.Folder(dir).Put(t.Context(), manifestName, m.encode()))
	refused("a manifest that lacks a shard")
}

func TestStores(t *testing.T) {
	backend := s3mem.New()
	must.Do(t, backend.CreateBucket("backups"))
	server := httptest.NewServer(gofakes3.New(backend).Server())
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")

	for _, place := range []string{filepath.Join(t.TempDir(), "new", "folder"), "s3://backups/some/prefix"} {
		store, err := OpenStore(place)
		must.Do(t, err)
		if _, err := Verify(t.Context(), store, Options{}); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s, empty: %v", place, err)
		}
		writeSample(t, store)
		m, err := Verify(t.Context(), store, Options{})
		must.Do(t, err)
		if s := m.Summary(); s.Files != 4 || s.Rows != 8 {
			t.Errorf("%s: %+v", place, s)
		}
		if _, err := Take(t.Context(), nil, store, Options{}); err == nil {
			t.Errorf("%s: a second backup was written over the first", place)
		}
	}
	store, err := OpenStore("s3://misspelt/prefix")
	must.Do(t, err)
	if _, err := store.Get(t.Context(), manifestName, 1); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a bucket that does not exist passes for an empty place: %v", err)
	}
}

func FuzzManifest(f *testing.F) {
	f.Add([]byte(`{"format":1,"id":"c-1","shards":[{"start":0,"end":16384,"parts":[{"rows":1}]}]}`))
	f.Add([]byte(`{"format":1,"id":"../x","shards":[{"start":0,"end":16384}]}`))
	f.Fuzz(func(t *testing.T, inner []byte) {
		m, err := decodeManifest(fmt.Appendf(nil, `{"sha256":%q,"backup":%s}`, checksum(inner), inner))
		if err == nil && !filepath.IsLocal(m.partName(&m.Shards[0], 0)) {
			t.Fatalf("the id %q leads out of the store", m.ID)
		}
	})
}

// Dealing rows out in runs must come to an end, and leave none behind.
func FuzzRows(f *testing.F) {
	f.Add([]byte(rowsIn(1, 1, 5, 2)))
	f.Add([]byte{3, 0x20, 0xff, 0xff, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		rows := api.Rows(data)
		want, _, ok := survey(rows, api.Cut{End: ident.Slices})
		for ok && len(rows) > 0 {
			first, _, _ := rows.Next()
			run := leading(rows, ident.Range{Start: first.Slice(), End: first.Slice() + 1})
			count, _, _ := survey(run, api.Cut{Start: first.Slice(), End: first.Slice() + 1})
			if count == 0 {
				t.Fatal("an empty run")
			}
			rows, want = rows[len(run):], want-count
		}
		if want != 0 {
			t.Fatalf("%d rows were not dealt", want)
		}
	})
}

// guarded is a store whose role may not list, and which may ignore conditions.
type guarded struct {
	Store
	probed error
}

func (guarded) Get(context.Context, string, int64) ([]byte, error) { return nil, objects.ErrHidden }
func (g guarded) Probe(context.Context) error                      { return g.probed }

func TestAHiddenManifestIsNeitherDamagedNorInTheWay(t *testing.T) {
	if _, err := readManifest(t.Context(), guarded{}); !errors.Is(err, objects.ErrHidden) {
		t.Errorf("an empty place gives %v", err)
	}
	// Two backups that raced on such a store would both succeed, and one would be lost.
	_, err := Take(t.Context(), nil, guarded{probed: objects.ErrUnconditional}, Options{})
	if !errors.Is(err, objects.ErrUnconditional) {
		t.Errorf("the backup ended with %v", err)
	}
}

// A restore is run again, and its first node has come back with an empty folder.
func TestBugRestoreAgainBelievesAnEmptyNode(t *testing.T) {
	showing := func(view api.Cluster) string {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(view) }))
		t.Cleanup(node.Close)
		return node.URL
	}
	target := Target{Cluster: &Cluster{HTTP: http.DefaultClient}}
	target.Found = func(_ context.Context, request api.Init) error {
		target.URLs = []string{showing(api.Cluster{}), showing(api.Cluster{Initialized: true, Restoring: true, Attempt: request.Restore.Backup})}
		return api.Errorf(api.CodeAlreadyInitialized, "the cluster is already founded")
	}
	if _, err := target.found(t.Context(), &Manifest{ID: "b1"}); err != nil {
		t.Error(err)
	}
}
