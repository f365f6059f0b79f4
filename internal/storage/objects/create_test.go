package objects

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestCreateNeverReplacesAFile(t *testing.T) {
	check := func(what string, store Store) {
		t.Helper()
		must.Do(t, store.Create(t.Context(), "file", []byte("first")))
		if err := store.Create(t.Context(), "file", []byte("second")); !errors.Is(err, fs.ErrExist) {
			t.Errorf("%s: the second ended with %v", what, err)
		}
		if data, err := store.Get(t.Context(), "file", 100); string(data) != "first" {
			t.Errorf("%s: the file has %q, %v", what, data, err)
		}
	}
	check("a folder", Folder(t.TempDir()))

	puts := 0
	// Each reports whether it has answered the request itself.
	for what, meddle := range map[string]func(http.ResponseWriter, *http.Request) bool{
		"a bucket": func(http.ResponseWriter, *http.Request) bool { return false },
		"the first races with another write, which fails": func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodPut {
				return false
			} else if puts++; puts > 2 {
				return false
			}
			http.Error(w, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
			return true
		},
	} {
		check(what, meddledWith(t, meddle))
	}
}

// Two backups that raced on such a store would both succeed, and one would be lost.
func TestAStoreWithoutConditionalWritesIsRefused(t *testing.T) {
	for what, meddle := range map[string]func(http.ResponseWriter, *http.Request) bool{
		"conditions are ignored": func(_ http.ResponseWriter, r *http.Request) bool {
			r.Header.Del("If-None-Match")
			return false
		},
		"conditions are refused": func(w http.ResponseWriter, r *http.Request) bool {
			refused := r.Header.Get("If-None-Match") != ""
			if refused {
				w.WriteHeader(http.StatusNotImplemented)
			}
			return refused
		},
	} {
		store := meddledWith(t, meddle)
		for range 2 { // the second finds the first's probe
			if err := store.Probe(t.Context()); !errors.Is(err, ErrUnconditional) {
				t.Errorf("%s: the probe ended with %v", what, err)
			}
		}
	}
	sound := meddledWith(t, func(http.ResponseWriter, *http.Request) bool { return false })
	for range 2 {
		must.Do(t, sound.Probe(t.Context()))
	}
}

func meddledWith(t *testing.T, meddle func(http.ResponseWriter, *http.Request) bool) Store {
	objects := s3mem.New()
	must.Do(t, objects.CreateBucket("backups"))
	s3 := gofakes3.New(objects).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !meddle(w, r) {
			s3.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	setAWS(t, "", "AWS_ACCESS_KEY_ID=id AWS_SECRET_ACCESS_KEY=secret AWS_ENDPOINT_URL_S3="+server.URL)
	return must.Get(Open("s3://backups"))
}
