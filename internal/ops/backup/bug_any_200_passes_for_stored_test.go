package backup

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// A page that a proxy sends in the store's place does not say that a file is stored.
func TestBugAny200PassesForStored(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write([]byte("<html>This upload was blocked.</html>"))
	}))
	defer proxy.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_REGION", "here")
	t.Setenv("AWS_ENDPOINT_URL_S3", proxy.URL)
	if must.Get(OpenStore("s3://backups")).Put(t.Context(), "part", []byte("rows")) == nil {
		t.Error("a file that no store has counts as written")
	}
}
