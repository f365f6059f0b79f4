// Release builds the files of a release into out/release, and publishes nothing. Run it by "make release".
//
// It exports the last commit and builds everything from that, so the source archive is what
// the other files were made of, and no stray file of the working tree gets into any of them.
package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

type release struct {
	version, commit string
	time            time.Time // the commit's, which every file gets so that a build can be repeated
	source, out     string    // folders
}

func main() {
	log.SetFlags(0)
	if err := build(); err != nil {
		log.Fatal("release: ", err)
	}
}

func build() error {
	clone, err := filepath.Abs("..")
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "keelhaul-release")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	r := &release{source: scratch, out: filepath.Join(clone, "out", "release")}
	if err := errors.Join(os.RemoveAll(r.out), os.MkdirAll(r.out, 0o777)); err != nil {
		return err
	}
	if err := r.export(clone); err != nil {
		return err
	}

	var jobs errgroup.Group
	jobs.Go(r.wheel)
	jobs.Go(r.npmPackage)
	jobs.Go(r.chart)
	for _, p := range platforms {
		jobs.Go(func() error { return r.programs(p) })
	}
	if err := jobs.Wait(); err != nil {
		return err
	}
	if err := r.checksums(); err != nil {
		return err
	}
	fmt.Printf("Keelhaul %s is in %s. It is commit %.8s, without any uncommitted change.\n", r.version, r.out, r.commit)
	return nil
}

// export unpacks the last commit, learns its version, and writes the source archive.
func (r *release) export(clone string) error {
	head, err := run(clone, nil, "git", "log", "-1", "--no-show-signature", "--format=%H %ct")
	if err != nil {
		return err
	}
	var seconds int64
	if _, err := fmt.Sscan(head, &r.commit, &seconds); err != nil {
		return err
	}
	r.time = time.Unix(seconds, 0).UTC()
	if _, err := run(clone, nil, "sh", "-c", `git archive "$0" | tar -xf - -C "$1"`, r.commit, r.source); err != nil {
		return err
	}
	text, err := run(r.source, goEnv, "go", "run", "-trimpath", "./cmd/keelhaul", "version", "--json")
	if err != nil {
		return err
	}
	var built struct{ Keelhaul string }
	if err := json.Unmarshal([]byte(text), &built); err != nil {
		return err
	}
	r.version = built.Keelhaul
	_, err = run(clone, nil, "git", "archive", "--prefix", r.name("source/"), "-o", r.path("source.tar.gz"), r.commit)
	return err
}

func (r *release) name(part string) string { return "keelhaul-" + r.version + "-" + part }
func (r *release) path(part string) string { return filepath.Join(r.out, r.name(part)) }

func (r *release) checksums() error {
	files, err := readFolder(r.out, "")
	if err != nil {
		return err
	}
	var sums []byte
	for _, f := range files {
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(f.data), f.Name)
	}
	return os.WriteFile(filepath.Join(r.out, "SHA256SUMS"), sums, 0o666)
}

// run returns a command's standard output.
func run(dir string, env []string, args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir, cmd.Stderr = dir, &complaints
	cmd.Env = append(cmd.Environ(), env...)
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", strings.Join(args, " "), err, output, &complaints)
	}
	return string(output), nil
}
