package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/keelhaul/keelhaul/test/must"
)

func untouched(http.ResponseWriter, *http.Request) bool { return false }

func TestListAndDelete(t *testing.T) {
	for what, store := range map[string]Store{"folder": Folder(t.TempDir()), "bucket": meddledWith(t, untouched)} {
		lists := func(dir string, want ...string) {
			t.Helper()
			if got := must.Get(store.List(t.Context(), dir)); !slices.Equal(got, want) {
				t.Errorf("%s: %q has %q, not %q", what, dir, got, want)
			}
		}
		lists("a/")
		for _, name := range []string{"a/2/x", "a/1/y", "a/3", "ab"} {
			must.Do(t, store.Put(t.Context(), name, []byte(name)))
		}
		lists("", "a/", "ab")
		lists("a/", "1/", "2/", "3")
		for range 2 {
			must.Do(t, store.Delete(t.Context(), "a/1/y"))
		}
		lists("a/", "2/", "3")
		if _, err := store.Get(t.Context(), "a/1/y", 10); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: a deleted file gives %v", what, err)
		}
	}
}

func TestFaultsThatPassAreOutlasted(t *testing.T) {
	data := bytes.Repeat([]byte("rows"), 1000)
	for what, fault := range map[string]func(http.ResponseWriter, *http.Request){
		"throttling": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		},
		"a connection that is cut": func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				w.Header().Set("Content-Length", fmt.Sprint(len(data)))
				_, _ = w.Write(data[:100])
				w.(http.Flusher).Flush()
			}
			panic(http.ErrAbortHandler)
		},
	} {
		var requests atomic.Int32
		store := meddledWith(t, func(w http.ResponseWriter, r *http.Request) bool {
			faulty := !r.URL.Query().Has("location") && requests.Add(1)%3 != 0
			if faulty {
				fault(w, r)
			}
			return faulty
		})
		must.Do(t, store.Create(t.Context(), "file", data))
		if got, err := store.Get(t.Context(), "file", 1<<20); !bytes.Equal(got, data) {
			t.Errorf("after %s: %d bytes, %v", what, len(got), err)
		}
	}
}

func TestHowLongARequestIsRepeated(t *testing.T) {
	throttled := minio.ErrorResponse{Code: "SlowDown", StatusCode: http.StatusServiceUnavailable}
	for _, c := range []struct {
		failure         error
		lasts, deadline time.Duration
		want            string
		within          time.Duration
	}{
		{throttled, 2 * time.Minute, time.Hour, "<nil>", 2*time.Minute + longestPause},
		{errors.New("cannot renew the credentials"), 8 * time.Second, time.Hour, "<nil>", 8*time.Second + longestPause},
		{throttled, time.Hour, time.Hour, "gave up", persistence + longestPause},
		{throttled, time.Hour, time.Second, "deadline exceeded", time.Second},
		{minio.ErrorResponse{Message: "denied", StatusCode: http.StatusForbidden}, time.Hour, time.Hour, "denied", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), c.deadline)
			defer cancel()
			began := time.Now()
			err := persist(ctx, func() error {
				if time.Since(began) < c.lasts {
					return c.failure
				}
				return nil
			})
			if !strings.Contains(fmt.Sprint(err), c.want) || time.Since(began) > c.within {
				t.Errorf("%v for %v: ended after %v with %v", c.failure, c.lasts, time.Since(began), err)
			}
		})
	}
}

func TestABucketInAnotherRegionIsFollowed(t *testing.T) {
	for _, status := range []int{http.StatusMovedPermanently, http.StatusBadRequest} {
		meddledWith(t, func(w http.ResponseWriter, r *http.Request) bool {
			wrong := !strings.Contains(r.Header.Get("Authorization"), "/there/s3/")
			if wrong {
				w.Header().Set("X-Amz-Bucket-Region", "there")
				w.WriteHeader(status)
			}
			return wrong
		})
		t.Setenv("AWS_REGION", "here")
		must.Do(t, must.Get(Open("s3://backups")).Put(t.Context(), "file", []byte("rows")))
		must.Get(must.Get(Open("s3://backups")).Get(t.Context(), "file", 10))
	}
}

// A page that a proxy sends in the store's place does not say that a file is stored.
func TestAProxysPageDoesNotPassForStored(t *testing.T) {
	meddledWith(t, func(w http.ResponseWriter, _ *http.Request) bool {
		_, _ = w.Write([]byte("<html>This upload was blocked.</html>"))
		return true
	})
	t.Setenv("AWS_REGION", "here")
	if must.Get(Open("s3://backups")).Put(t.Context(), "part", []byte("rows")) == nil {
		t.Error("a file that no store has counts as written")
	}
}
