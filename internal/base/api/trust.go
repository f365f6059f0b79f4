package api

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"weak"

	"github.com/keelhaul/keelhaul/internal/base/setting"
)

// trustedFiles has the path that each pool of [Trusting] was read from. A [tls.Config] has no room for it, and
// to verify by a function instead would lose the check of a host that is known only by its IP address.
var trustedFiles sync.Map // weak.Pointer[x509.CertPool] to trustedFile

type trustedFile struct {
	path string
	read *x509.CertPool
}

// Trusting returns a client's TLS settings that trust only the PEM certificates in a file.
func Trusting(caFile string) (*tls.Config, error) {
	pool, err := readAuthorities(caFile)
	if err != nil {
		return nil, err
	}
	path, err := filepath.Abs(caFile)
	if err != nil {
		return nil, err
	}
	key := weak.Make(pool)
	trustedFiles.Store(key, trustedFile{path, pool.Clone()})
	runtime.AddCleanup(pool, trustedFiles.Delete, any(key))
	return &tls.Config{RootCAs: pool}, nil
}

// CurrentAuthorities returns what a pool's file holds now, since a rotation of the keys replaces that.
// It returns the pool itself if that is not from [Trusting] or has been added to, or if the file cannot be read.
func CurrentAuthorities(pool *x509.CertPool) *x509.CertPool {
	if file, ok := trustedFiles.Load(weak.Make(pool)); ok && pool.Equal(file.(trustedFile).read) {
		if current, err := readAuthorities(file.(trustedFile).path); err == nil {
			return current
		}
	}
	return pool
}

func readAuthorities(caFile string) (*x509.CertPool, error) {
	authorities, err := setting.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("%s: %w", caFile, errNoCertificate)
	}
	return pool, nil
}

var errNoCertificate = errors.New("it holds no PEM certificate; use the ca.crt that 'keelhaul keys new' wrote")
