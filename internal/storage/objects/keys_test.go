package objects

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/keelhaul/keelhaul/test/must"
)

func fakeS3(t *testing.T) http.Handler {
	objects := s3mem.New()
	must.Do(t, objects.CreateBucket("backups"))
	return gofakes3.New(objects).Server()
}

func TestAKeyThatIsReplacedInTheProfileIsTakenUp(t *testing.T) {
	for _, c := range []struct {
		from, code string // the first request that the old key is refused for
		status     int
	}{
		{http.MethodPut, "ExpiredToken", http.StatusBadRequest},
		{http.MethodPut, "InvalidAccessKeyId", http.StatusForbidden},
		{http.MethodHead, "", http.StatusBadRequest},
	} {
		s3, ended := fakeS3(t), new(atomic.Bool)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ended.CompareAndSwap(false, r.Method == c.from)
			if ended.Load() && strings.Contains(r.Header.Get("Authorization"), "=old/") {
				http.Error(w, "<Error><Code>"+c.code+"</Code></Error>", c.status)
				return
			}
			s3.ServeHTTP(w, r)
		}))
		defer server.Close()
		const profile = "[default]\nregion = home\naws_access_key_id = %s\naws_secret_access_key = secret\n"
		setAWS(t, fmt.Sprintf(profile, "old"), "AWS_ENDPOINT_URL="+server.URL)
		store := must.Get(Open("s3://backups"))
		must.Do(t, os.WriteFile(os.Getenv("AWS_CONFIG_FILE"), fmt.Appendf(nil, profile, "new"), 0o600))
		if err := store.Put(t.Context(), "file", []byte("data")); err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAPrivateAuthorityIsTrustedIfItIsInTheBundle(t *testing.T) {
	server := httptest.NewTLSServer(fakeS3(t))
	defer server.Close()
	bundle := filepath.Join(t.TempDir(), "bundle")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	must.Do(t, os.WriteFile(bundle, certificate, 0o600))
	for variable, trusted := range map[string]bool{"": false, "AWS_CA_BUNDLE=" + bundle: true} {
		setAWS(t, "", "AWS_ACCESS_KEY_ID=id AWS_SECRET_ACCESS_KEY=secret AWS_ENDPOINT_URL="+server.URL+" "+variable)
		if err := must.Get(Open("s3://backups")).Put(t.Context(), "file", []byte("data")); (err == nil) != trusted {
			t.Errorf("with %q it ended with %v", variable, err)
		}
	}
}
