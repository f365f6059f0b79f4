package objects

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// The store here keeps a key as it is given, as Amazon's does.
func TestAListingLooksWhereTheFilesWerePut(t *testing.T) {
	var key string
	meddledWith(t, func(w http.ResponseWriter, r *http.Request) bool {
		switch query := r.URL.Query(); {
		case r.Method == http.MethodPut:
			key = strings.TrimPrefix(r.URL.Path, "/backups/")
		case r.Method == http.MethodHead:
			w.Header().Set("Content-Length", "0")
			w.Header().Set("Last-Modified", "Mon, 04 Jan 2027 00:00:00 GMT")
		case !query.Has("list-type"):
			return false
		case strings.HasPrefix(key, query.Get("prefix")):
			fmt.Fprintf(w, "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>", key)
		default:
			fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
		}
		return true
	})
	for _, prefix := range []string{"", "/", "//", "/archive", "/archive/", "//archive", "///archive", "/one//two"} {
		store := must.Get(Open("s3://backups" + prefix))
		for _, dir := range []string{"", "records/"} {
			must.Do(t, store.Put(t.Context(), dir+"file", nil))
			if names, err := store.List(t.Context(), dir); fmt.Sprint(names) != "[file]" {
				t.Errorf("%q was put, and %q of %q lists %v, %v", key, dir, prefix, names, err)
			}
		}
	}
}
