package objects

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	// patience is how long a connection may be silent.
	patience = time.Minute
	// persistence is how long a request is repeated. S3 answers 503 for as long as it takes to spread a prefix.
	persistence = 3 * time.Minute

	firstPause, longestPause = 100 * time.Millisecond, 5 * time.Second
)

// persist repeats a request while its failure may pass. The library's own repeats end within
// seconds, and cover neither a body that is cut short nor the renewal of credentials.
func persist(ctx context.Context, request func() error) error {
	began := time.Now()
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := request()
		switch {
		case err == nil || !mayPass(err):
			return err
		case time.Since(began) > persistence:
			return fmt.Errorf("gave up on the store after %v: %w", persistence, err)
		case !wake.After(ctx, pause/2+rand.N(pause/2)):
			return fmt.Errorf("%w; the last try ended with: %w", context.Cause(ctx), err)
		}
	}
}

func mayPass(err error) bool {
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return false
	}
	refusal, answered := errors.AsType[minio.ErrorResponse](err)
	if !answered {
		return true // the network, or the source of credentials
	}
	switch refusal.Code {
	case "ConditionalRequestConflict", // S3 refuses a write that races with another, whichever will win
		"RequestTimeout", "ExpiredToken", "IncompleteBody",
		"400 Bad Request": // all that the answer to a HEAD says of an ExpiredToken
		return true
	}
	switch refusal.StatusCode {
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusInternalServerError,
		http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return false
}
