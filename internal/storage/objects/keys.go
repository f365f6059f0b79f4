package objects

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// rereadEvery bounds how often a store that refuses every key has the settings read again.
const rereadEvery = 3 * time.Second

// keys are a bucket's credentials. Amazon's library renews those that state their end, but reads a profile only once.
type keys struct {
	mu     sync.Mutex
	from   aws.CredentialsProvider
	latest aws.Credentials

	rereading chan struct{} // held for rereadAt, so that all who are refused at once wait for the one new key
	rereadAt  time.Time
}

// fetch makes sure of a key for the next request, within that request's time.
func (k *keys) fetch(ctx context.Context) (aws.Credentials, error) {
	k.mu.Lock()
	from := k.from
	k.mu.Unlock()
	key, err := from.Retrieve(ctx)
	if err != nil {
		return key, fmt.Errorf("cannot renew the credentials: %w", err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if from == k.from {
		k.latest = key
	}
	return key, nil
}

// replace is told of a key that the store has refused, and reports whether there is another by now.
func (k *keys) replace(ctx context.Context, refused aws.Credentials) bool {
	select {
	case k.rereading <- struct{}{}:
		defer func() { <-k.rereading }()
	case <-ctx.Done():
		return false
	}
	if k.current() == refused && time.Since(k.rereadAt) >= rereadEvery {
		k.rereadAt = time.Now()
		if settings, err := loadAWSSettings(ctx); err == nil { // or else the store's refusal says more
			k.mu.Lock()
			k.from, k.latest = settings.credentials, settings.key
			k.mu.Unlock()
		}
	}
	return k.current() != refused
}

func (k *keys) current() aws.Credentials {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.latest
}

// The rest is for minio-go, which asks under one lock for all requests, and without a context. So it must not wait.

func (k *keys) IsExpired() bool { return true }

func (k *keys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}

func (k *keys) Retrieve() (credentials.Value, error) {
	key := k.current()
	return credentials.Value{
		AccessKeyID:     key.AccessKeyID,
		SecretAccessKey: key.SecretAccessKey,
		SessionToken:    key.SessionToken,
		SignerType:      credentials.SignatureV4,
	}, nil
}
