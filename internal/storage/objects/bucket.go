package objects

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
	"slices"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// bucket is a store in S3, or in anything that speaks its protocol. It is set up
// by the same variables and files as Amazon's own tools.
type bucket struct {
	name, prefix string
	host         string
	options      minio.Options
	keys         *keys
	transport    *http.Transport
	client       atomic.Pointer[regional]
}

// regional is a client that signs for one region.
type regional struct {
	minio.Core
	region string // empty if the library asks the store
}

func openBucket(location string) (Store, error) {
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
	if endpoint.Scheme == "https" && settings.authorities != nil {
		transport.TLSClientConfig.RootCAs = settings.authorities
	}
	b := &bucket{host: endpoint.Host, transport: transport}
	b.keys = &keys{from: settings.credentials, rereading: make(chan struct{}, 1)}
	b.options = minio.Options{
		Transport: transport, Secure: endpoint.Scheme == "https", Creds: credentials.New(b.keys),
		MaxRetries: 1, // see [persist]
	}
	b.name, b.prefix, _ = strings.Cut(location, "/")
	return b, b.moveTo(settings.region)
}

func (b *bucket) moveTo(region string) error {
	options := b.options
	options.Region = region
	client, err := minio.New(b.host, &options)
	if err == nil {
		b.client.Store(&regional{minio.Core{Client: client}, region})
	}
	return err
}

// do makes a request until it succeeds, or fails for good.
func (b *bucket) do(ctx context.Context, request func(minio.Core) error) error {
	err := persist(ctx, func() error {
		key, err := b.keys.fetch(ctx)
		if err != nil {
			return err
		}
		err = b.inRegion(request)
		// The answer to a HEAD has no code that would say whether the key is at fault.
		switch minio.ToErrorResponse(err).StatusCode {
		case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden:
			if b.keys.replace(ctx, key) {
				return b.inRegion(request)
			}
		}
		return err
	})
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		b.transport.CloseIdleConnections() // which may all be as dead, and would each cost a request its time
	}
	return err
}

// inRegion makes a request. If the bucket is in another region, it goes there.
func (b *bucket) inRegion(request func(minio.Core) error) error {
	client := b.client.Load()
	err := request(client.Core)
	refusal := minio.ToErrorResponse(err)
	misdirected := refusal.StatusCode == http.StatusMovedPermanently || refusal.StatusCode == http.StatusBadRequest
	if !misdirected || refusal.Region == "" || refusal.Region == client.region {
		return err
	}
	if err := b.moveTo(refusal.Region); err != nil {
		return err
	}
	return request(b.client.Load().Core)
}

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

func denied(err error) bool { return minio.ToErrorResponse(err).Code == minio.AccessDenied }

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	return b.put(ctx, name, data, minio.PutObjectOptions{})
}

// probeName is the file that [bucket.Probe] tries to replace. It stays, since a writer has no right to delete.
const probeName = "conditional-write-probe"

// ErrUnconditional means that a store would let [Store.Create] replace a file.
var ErrUnconditional = errors.New("this store does not enforce conditional writes (If-None-Match), " +
	"so one writer could replace another's files; write to a folder, and copy that to the store")

// Probe creates one file twice, with different contents. The second must be refused.
func (b *bucket) Probe(ctx context.Context) error {
	for range 2 {
		err := b.Create(ctx, probeName, []byte(rand.Text()))
		if errors.Is(err, fs.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return ErrUnconditional
}

// Create makes a conditional write.
func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	var ifAbsent minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	err := b.put(ctx, name, data, ifAbsent)
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusNotImplemented:
		return ErrUnconditional
	case http.StatusPreconditionFailed:
		// A request whose answer was lost is repeated, so the file may be this very one.
		if there, err := b.Get(ctx, name, int64(len(data))+1); err != nil || bytes.Equal(there, data) {
			return err
		}
		return fs.ErrExist
	}
	return err
}

func (b *bucket) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	// One request, checked by the store: an upload in pieces that is cut short
	// would leave them behind, unseen and paid for.
	options.DisableMultipart, options.SendContentMd5 = true, true
	err := b.do(ctx, func(c minio.Core) error {
		_, err := c.Client.PutObject(ctx, b.name, b.key(name), bytes.NewReader(data), int64(len(data)), options)
		return err
	})
	if denied(err) {
		return fmt.Errorf("that needs the right s3:PutObject, and kms:GenerateDataKey if the bucket uses KMS: %w", err)
	} else if err != nil {
		return err
	}
	// The library takes any 200 for the store's, although a proxy may have sent a page of its own.
	var found minio.ObjectInfo
	err = b.do(ctx, func(c minio.Core) (err error) {
		found, err = c.StatObject(ctx, b.name, b.key(name), minio.StatObjectOptions{})
		return err
	})
	if denied(err) {
		err = ErrHidden
	}
	if err != nil {
		return fmt.Errorf("%s was sent, but the store does not show it: %w", name, err)
	}
	if found.Size != int64(len(data)) {
		return fmt.Errorf("%s was sent with %d bytes, but the store has %d", name, len(data), found.Size)
	}
	return nil
}

func (b *bucket) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	return b.get(ctx, name, limit, minio.GetObjectOptions{})
}

func (b *bucket) GetRange(ctx context.Context, name string, offset, bytes int64) ([]byte, error) {
	var part minio.GetObjectOptions
	if err := part.SetRange(offset, offset+bytes-1); err != nil {
		return nil, err
	}
	data, err := b.get(ctx, name, bytes, part)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, nil
	}
	return data, err
}

func (b *bucket) get(ctx context.Context, name string, limit int64,
	options minio.GetObjectOptions) (data []byte, err error) {
	err = b.do(ctx, func(c minio.Core) error {
		object, _, _, err := c.GetObject(ctx, b.name, b.key(name), options)
		if err != nil {
			return err
		}
		defer object.Close()
		data, err = io.ReadAll(io.LimitReader(object, limit))
		return err
	})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	} else if denied(err) {
		return nil, fmt.Errorf("%w; the store says: %w", ErrHidden, err)
	}
	return data, err
}

// List looks in both places if the prefix begins with a slash. Amazon keeps that in a key, and other stores drop it.
func (b *bucket) List(ctx context.Context, dir string) ([]string, error) {
	prefix := strings.TrimPrefix(strings.TrimSuffix(b.key(dir), "/")+"/", "/")
	names, err := b.list(ctx, prefix)
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "/") })
	if err == nil && len(names) == 0 && strings.HasPrefix(b.prefix, "/") {
		return b.list(ctx, "/"+prefix)
	}
	return names, err
}

func (b *bucket) list(ctx context.Context, prefix string) (names []string, err error) {
	err = b.do(ctx, func(c minio.Core) error {
		names = nil
		for found := range c.Client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
			if found.Err != nil {
				return found.Err
			}
			if name := strings.TrimPrefix(found.Key, prefix); name != "" {
				names = append(names, name)
			}
		}
		return ctx.Err() // or else the list may be short
	})
	if denied(err) {
		return nil, fmt.Errorf("that needs the right s3:ListBucket: %w", err)
	}
	slices.Sort(names)
	return names, err
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	err := b.do(ctx, func(c minio.Core) error {
		return c.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
	})
	if denied(err) {
		return fmt.Errorf("that needs the right s3:DeleteObject: %w", err)
	}
	return err
}
