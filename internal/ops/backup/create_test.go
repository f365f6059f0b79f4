package backup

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
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	check := func(what string, store Store) {
		t.Helper()
		must.Do(t, store.Create(t.Context(), "file", []byte("first")))
		if err := store.Create(t.Context(), "file", []byte("second")); !errors.Is(err, fs.ErrExist) {
			t.Errorf("%s: the second ended with %v", what, err)
		}
		if data, err := get(t.Context(), store, "file", 100); string(data) != "first" {
			t.Errorf("%s: the file has %q, %v", what, data, err)
		}
	}
	check("a folder", folder(t.TempDir()))

	gets, puts := 0, 0
	// Each reports whether it has answered the request itself.
	for what, meddle := range map[string]func(http.ResponseWriter, *http.Request) bool{
		"the first is written just after the second has looked": func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodGet || r.URL.Path != "/backups/file" {
				return false
			} else if gets++; gets != 2 {
				return false
			}
			w.WriteHeader(http.StatusNotFound)
			return true
		},
		"the first races with another write, which fails": func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodPut {
				return false
			} else if puts++; puts > 2 {
				return false
			}
			http.Error(w, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
			return true
		},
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
		objects := s3mem.New()
		must.Do(t, objects.CreateBucket("backups"))
		s3 := gofakes3.New(objects).Server()
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !meddle(w, r) {
				s3.ServeHTTP(w, r)
			}
		}))
		t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
		store, err := OpenStore("s3://backups")
		must.Do(t, err)
		check(what, store)
		server.Close()
	}
}
