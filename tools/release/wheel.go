package main

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// wheelTags say where pip may install a platform's programs. Those for Linux are static.
var wheelTags = map[platform][]string{
	{"linux", "amd64"}:  {"manylinux2014_x86_64", "musllinux_1_1_x86_64"},
	{"linux", "arm64"}:  {"manylinux2014_aarch64", "musllinux_1_1_aarch64"},
	{"darwin", "amd64"}: {"macosx_12_0_x86_64"},
	{"darwin", "arm64"}: {"macosx_12_0_arm64"},
}

// nodePackages packs, for pip and for npm, all that actors need beside their library: keelhaul-node, and the operator's
// command, which is in bin.
func (r *release) nodePackages(p platform, env []string, bin string, licences ...file) error {
	node := bin + "-node"
	_, err := run(r.source, env, "go", "build", "-trimpath", "-ldflags=-w", "-o", node, "./cmd/keelhaul-node")
	if err != nil {
		return err
	}
	name := "keelhaul_node-" + r.version
	var files, programs []file
	for _, program := range [][2]string{{"keelhaul", filepath.Join(bin, "keelhaul")}, {"keelhaul-node", node}} {
		data, err := os.ReadFile(program[1])
		if err != nil {
			return err
		}
		f := text("bin/"+program[0], data)
		f.Mode = 0o755
		programs = append(programs, f)
		f.Name = name + ".data/scripts/" + program[0]
		files = append(files, f)
	}
	if err := r.npmNode(p, append(programs, licences...)); err != nil {
		return err
	}
	info, tags := name+".dist-info/", wheelTags[p]
	for _, licence := range licences {
		files = append(files, text(info+"licenses/"+licence.Name, licence.data))
	}
	files = append(
		files,
		text(
			info+"METADATA",
			fmt.Appendf(
				nil,
				"Metadata-Version: 2.1\nName: keelhaul-node\nVersion: %s\nSummary: Runs Keelhaul's actors in Python\n",
				r.version,
			),
		),
		text(
			info+"WHEEL",
			fmt.Appendf(
				nil,
				"Wheel-Version: 1.0\nRoot-Is-Purelib: false\nTag: py3-none-%s\n",
				strings.Join(tags, "\nTag: py3-none-"),
			),
		),
	)
	var record []byte
	for _, f := range files {
		sum := sha256.Sum256(f.data)
		record = fmt.Appendf(
			record,
			"%s,sha256=%s,%d\n",
			f.Name,
			base64.RawURLEncoding.EncodeToString(sum[:]),
			len(f.data),
		)
	}
	files = append(files, text(info+"RECORD", append(record, info+"RECORD,,\n"...)))
	return r.writeZip(filepath.Join(r.out, name+"-py3-none-"+strings.Join(tags, ".")+".whl"), files)
}

func (r *release) writeZip(path string, files []file) error {
	out, err := os.Create(path)
	if err != nil {
		return err
	}
	archive := zip.NewWriter(out)
	for _, f := range files {
		header := &zip.FileHeader{Name: f.Name, Method: zip.Deflate, Modified: r.time}
		header.SetMode(fs.FileMode(f.Mode))
		w, err := archive.CreateHeader(header)
		if err == nil {
			_, err = w.Write(f.data)
		}
		if err != nil {
			return errors.Join(err, out.Close())
		}
	}
	return errors.Join(archive.Close(), out.Close())
}
