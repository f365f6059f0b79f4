package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

type platform struct{ os, arch string }

var platforms = []platform{{"linux", "amd64"}, {"linux", "arm64"}, {"darwin", "amd64"}, {"darwin", "arm64"}}

var commands = []string{"cmd/keelhaul", "connect/cmd/keelhaul-connect", "examples/parcelwise"}

var goEnv = []string{"CGO_ENABLED=0", "GOWORK=off", "GOFLAGS=-buildvcs=false"}

// programs writes a platform's archive, and for Linux its image.
func (r *release) programs(p platform) error {
	part := p.os + "-" + p.arch
	bin := filepath.Join(r.source, "bin", part)
	env := append([]string{"GOOS=" + p.os, "GOARCH=" + p.arch}, goEnv...)
	var modules []string
	for _, command := range commands {
		dir := filepath.Join(r.source, command)
		if _, err := run(dir, env, "go", "build", "-trimpath", "-ldflags=-w", "-o", bin+"/"); err != nil {
			return err
		}
		list, err := run(dir, env, "go", "list", "-deps", "-f", "{{with .Module}}{{.Path}} {{.Dir}}{{else}}Go {{.Root}}{{end}}")
		if err != nil {
			return err
		}
		modules = slices.AppendSeq(modules, strings.Lines(list))
	}
	ours, err := os.ReadFile(filepath.Join(r.source, "LICENSE"))
	if err != nil {
		return err
	}
	theirs, err := licences(modules)
	if err != nil {
		return err
	}
	if err := r.nodePackages(p, env, bin, text("LICENSE", ours), text("THIRD-PARTY-LICENSES", theirs)); err != nil {
		return err
	}
	contents := func(programs, docs string) ([]file, error) {
		files, err := readFolder(bin, programs)
		return append(files, text(docs+"/LICENSE", ours), text(docs+"/THIRD-PARTY-LICENSES", theirs)), err
	}

	files, err := contents(r.name(part), r.name(part))
	if err != nil {
		return err
	}
	if err := writeArchive(r.path(part+".tar.gz"), files, r.time); err != nil || p.os != "linux" {
		return err
	}
	if files, err = contents("usr/local/bin", "usr/share/doc/keelhaul"); err != nil {
		return err
	}
	return r.image(p, files)
}

var licenceName = regexp.MustCompile(`(?i)^(licen[cs]e|notice|copying)`)

// licences joins the terms of the libraries in the programs, which ask to be passed on with them.
// Each module is given as its path, a space and its folder.
func licences(modules []string) (all []byte, err error) {
	slices.Sort(modules)
	for _, line := range slices.Compact(modules) {
		module, dir, _ := strings.Cut(strings.TrimSpace(line), " ")
		if strings.HasPrefix(module, "github.com/keelhaul/keelhaul") {
			continue
		}
		entries, err := os.ReadDir(dir)
		if err != nil {
			return nil, err
		}
		all = fmt.Appendf(all, "======== %s\n\n", module)
		for _, entry := range entries {
			if !entry.IsDir() && licenceName.MatchString(entry.Name()) {
				terms, err := os.ReadFile(filepath.Join(dir, entry.Name()))
				if err != nil {
					return nil, err
				}
				all = fmt.Appendf(all, "%s\n", terms)
			}
		}
	}
	return all, nil
}
