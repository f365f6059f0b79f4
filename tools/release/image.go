package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"io"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// image writes what deploy/Dockerfile would build, as a file for "docker load". It needs no daemon and no base image.
func (r *release) image(p platform, programs []file) error {
	var root bytes.Buffer
	if err := writeTar(&root, append(baseFiles(), programs...), r.time); err != nil {
		return err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(root.Bytes())), nil })
	if err != nil {
		return err
	}
	created := v1.Time{Time: r.time}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: p.os, Architecture: p.arch, Created: created, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User:         "65532:65532",
			Env:          []string{"PATH=/usr/local/bin", "KEELHAUL_DATA=/data", "KEELHAUL_HTTP=0.0.0.0:7700", "KEELHAUL_STOP_DELAY=5s"},
			Volumes:      map[string]struct{}{"/data": {}},
			ExposedPorts: map[string]struct{}{"7400/tcp": {}, "7400/udp": {}, "7401/tcp": {}, "7700/tcp": {}},
			Entrypoint:   []string{"/usr/local/bin/parcelwise"},
			Cmd:          []string{"serve"},
			Labels:       map[string]string{"org.opencontainers.image.version": r.version, "org.opencontainers.image.revision": r.commit},
		},
	})
	if err != nil {
		return err
	}
	if image, err = mutate.Append(image, mutate.Addendum{Layer: layer, History: v1.History{Created: created, CreatedBy: "make release"}}); err != nil {
		return err
	}
	tag, err := name.NewTag("parcelwise:" + r.version)
	if err != nil {
		return err
	}
	return tarball.WriteToFile(r.path("image-"+p.arch+".tar"), tag, image)
}

// baseFiles are all that the programs need around them. They have the time zones inside.
func baseFiles() []file {
	files := []file{
		{Header: tar.Header{Name: "data/", Mode: 0o755, Uid: 65532, Gid: 65532}},
		{Header: tar.Header{Name: "tmp/", Mode: 0o1777}},
	}
	for _, dir := range []string{"etc", "etc/ssl", "etc/ssl/certs", "usr", "usr/local", "usr/local/bin", "usr/share", "usr/share/doc", "usr/share/doc/keelhaul"} {
		files = append(files, file{Header: tar.Header{Name: dir + "/", Mode: 0o755}})
	}
	// Mozilla's authorities, and not this machine's, which may include private ones.
	var roots []byte
	for root := range bundle.Roots() {
		if root.Constraint == nil { // a PEM file cannot trust one only in part
			roots = append(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return append(files, text("etc/ssl/certs/ca-certificates.crt", roots))
}
