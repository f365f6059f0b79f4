package main

import (
	"fmt"
	"os"
	"path/filepath"
)

func (r *release) wheel() error {
	_, err := run(filepath.Join(r.source, "clients/python"), []string{fmt.Sprint("SOURCE_DATE_EPOCH=", r.time.Unix())},
		"sh", "-c", `python3 -m venv .venv && .venv/bin/pip wheel --no-deps --wheel-dir "$0" . && chmod 644 "$0"/*.whl`, r.out)
	return err
}

func (r *release) npmPackage() error {
	dir := filepath.Join(r.source, "clients/typescript")
	if _, err := run(dir, nil, "sh", "-c", `npm install --no-audit --no-fund && npm pack --pack-destination "$0"`, r.out); err != nil {
		return err
	}
	// npm and Helm would give their files the same name.
	return os.Rename(filepath.Join(r.out, "keelhaul-"+r.version+".tgz"), r.path("npm.tgz"))
}

// npmNode names its file as Node.js names the platform, so that a script can pick it.
func (r *release) npmNode(p platform, files []file) error {
	cpu := map[string]string{"amd64": "x64", "arm64": "arm64"}[p.arch]
	files = append(files, text("package.json", fmt.Appendf(nil, `{
  "name": "keelhaul-node", "version": %q, "license": "Apache-2.0", "os": [%q], "cpu": [%q],
  "bin": {"keelhaul": "bin/keelhaul", "keelhaul-node": "bin/keelhaul-node"}
}`, r.version, p.os, cpu)))
	for i := range files {
		files[i].Name = "package/" + files[i].Name
	}
	return writeArchive(r.path("npm-"+p.os+"-"+cpu+".tgz"), files, r.time)
}

func (r *release) chart() error {
	files, err := readFolder(filepath.Join(r.source, "deploy/helm/keelhaul"), "keelhaul")
	if err != nil {
		return fmt.Errorf("the chart: %w", err)
	}
	return writeArchive(r.path("chart.tgz"), files, r.time)
}
