package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// bucket is a store in S3, or in anything that speaks its protocol. It is set up
// by the same variables and files as Amazon's own tools.
type bucket struct {
	client       minio.Core
	name, prefix string
}

func openBucket(location string) (Store, error) {
	name, prefix, _ := strings.Cut(location, "/")
	settings, err := loadAWSSettings(context.Background())
	if err != nil {
		return nil, err
	}
	endpoint, err := url.Parse(settings.endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("$AWS_ENDPOINT_URL or endpoint_url must be like https://HOST:PORT, without a path, not %q",
			settings.endpoint)
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.DialContext = watched(transport.DialContext)
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport: transport, Secure: endpoint.Scheme == "https", Region: settings.region, Creds: settings.credentials,
	})
	if err != nil {
		return nil, err
	}
	return bucket{minio.Core{Client: client}, name, prefix}, nil
}

func denied(err error) bool { return minio.ToErrorResponse(err).Code == minio.AccessDenied }

func (b bucket) Put(ctx context.Context, name string, data []byte) error {
	return b.put(ctx, name, data, minio.PutObjectOptions{})
}

// probeName is the file that [bucket.Probe] tries to replace. It stays, since a backup has no right to delete.
const probeName = "conditional-write-probe"

var errUnconditional = errors.New("this store does not enforce conditional writes (If-None-Match), " +
	"so one backup could replace another; back up to a folder, and copy that to the store")

// Probe creates one file twice, with different contents. The second must be refused.
func (b bucket) Probe(ctx context.Context) error {
	for range 2 {
		err := b.Create(ctx, probeName, []byte(rand.Text()))
		if errors.Is(err, fs.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return errUnconditional
}

// Create makes a conditional write.
func (b bucket) Create(ctx context.Context, name string, data []byte) error {
	var ifAbsent minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	err := b.put(ctx, name, data, ifAbsent)
	// S3 refuses a write that races with another, whichever will win, and asks for it again.
	for try := 1; try < 10 && minio.ToErrorResponse(err).Code == "ConditionalRequestConflict" && wake.After(ctx, time.Duration(try)*100*time.Millisecond); try++ {
		err = b.put(ctx, name, data, ifAbsent)
	}
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusNotImplemented:
		return errUnconditional
	case http.StatusPreconditionFailed:
		// The library repeats a request whose answer was lost, so the file may be this very one.
		if there, err := get(ctx, b, name, int64(len(data))+1); err != nil || bytes.Equal(there, data) {
			return err
		}
		return fs.ErrExist
	}
	return err
}

func (b bucket) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	// One request, checked by the store: an upload in pieces that is cut short
	// would leave them behind, unseen and paid for.
	options.DisableMultipart, options.SendContentMd5 = true, true
	stored, err := b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
	if denied(err) {
		return fmt.Errorf("that needs the right s3:PutObject: %w", err)
	} else if err != nil {
		return err
	}
	// The library takes any 200 for the store's, although a proxy may have sent a page of its own.
	found, err := b.client.StatObject(ctx, b.name, path.Join(b.prefix, name), minio.StatObjectOptions{})
	if denied(err) {
		err = errHidden
	}
	if err != nil {
		return fmt.Errorf("%s was sent, but the store does not show it: %w", name, err)
	}
	if found.Size != stored.Size {
		return fmt.Errorf("%s was sent with %d bytes, but the store has %d", name, stored.Size, found.Size)
	}
	return nil
}

func (b bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	object, _, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	} else if denied(err) {
		return nil, fmt.Errorf("%w; the store says: %w", errHidden, err)
	}
	return object, err
}
