package main

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// A profile in which SHA-256 is hot has the compiler inline its parts, and then every sum allocates.
func TestTheCompilersProfileLeavesOutSHA256(t *testing.T) {
	packed := must.Get(os.ReadFile("default.pgo"))
	profile := must.Get(io.ReadAll(must.Get(gzip.NewReader(bytes.NewReader(packed)))))
	if bytes.Contains(profile, []byte("crypto/sha256.")) {
		// Merging drops the names that no sample has.
		t.Error("make default.pgo with: go tool pprof -proto -ignore sha256 *.prof > part && go tool pprof -proto part part")
	}
}
