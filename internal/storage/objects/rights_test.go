package objects

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/keelhaul/keelhaul/test/must"
)

// guarded serves a bucket to a role that may only get and put objects. As Amazon does, it then denies a look at one that is missing.
func guarded(t *testing.T, denies func(*http.Request) bool) (url string) {
	objects := s3mem.New()
	must.Do(t, objects.CreateBucket("backups"))
	s3 := gofakes3.New(objects).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, missing := objects.HeadObject("backups", strings.TrimPrefix(r.URL.Path, "/backups/"))
		if r.Method != http.MethodPut && missing != nil || denies(r) {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		s3.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"ACCESS_KEY_ID": "id", "SECRET_ACCESS_KEY": "secret", "ENDPOINT_URL_S3": server.URL,
		"CONFIG_FILE": t.TempDir() + "/none", "SHARED_CREDENTIALS_FILE": t.TempDir() + "/none",
	} {
		t.Setenv("AWS_"+name, value)
	}
	return server.URL
}

func TestTheRightToListIsNotNeeded(t *testing.T) {
	guarded(t, func(*http.Request) bool { return false })
	store := must.Get(Open("s3://backups/monday"))
	// Only the store knows whether the backup is missing or forbidden, so it is not called damaged.
	if _, err := store.Get(t.Context(), "manifest", 1); !errors.Is(err, ErrHidden) {
		t.Errorf("an empty place gives %v", err)
	}
	must.Do(t, store.Create(t.Context(), "manifest", []byte("first")))
	if err := store.Create(t.Context(), "manifest", []byte("second")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second ended with %v", err)
	}
}

func TestAMissingRightIsNamedAndReplacesNothing(t *testing.T) {
	denied := ""
	guarded(t, func(r *http.Request) bool { return strings.Contains(denied, r.Method) })
	store := must.Get(Open("s3://backups"))
	must.Do(t, store.Create(t.Context(), "old", []byte("first")))
	for methods, right := range map[string]string{"PUT": "s3:PutObject", "GET HEAD": "s3:GetObject"} {
		denied = methods
		for _, name := range []string{"new" + right, "old"} {
			if err := store.Create(t.Context(), name, []byte("second")); err == nil || !errors.Is(err, fs.ErrExist) && !strings.Contains(err.Error(), right) {
				t.Errorf("without %s, %s ends with %v", right, name, err)
			}
		}
	}
	denied = ""
	if data, err := store.Get(t.Context(), "old", 100); string(data) != "first" {
		t.Errorf("the file has %q, %v", data, err)
	}
}

func TestSettingsOfS3AreNotDroppedInSilence(t *testing.T) {
	url := guarded(t, func(*http.Request) bool { return true })
	t.Setenv("AWS_ENDPOINT_URL_S3", url+"/storage")
	if _, err := Open("s3://backups"); err == nil || !strings.Contains(err.Error(), "without a path") {
		t.Errorf("an endpoint with a path gives %v", err)
	}
}
