package main

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/keelhaul/keelhaul/test/seeded"
)

// switchVar names the safeguard that a process runs without.
const switchVar = "KEELHAUL_SABOTAGE"

// riggedVar names the folder of the rigged TypeScript, which its tests compile for themselves.
const riggedVar = "KEELHAUL_RIGGED"

// sources are the texts of Go and TypeScript files, by their paths.
type sources map[string]string

// under lists the files that a safeguard's code may be in, and reads those that are new.
func (all sources) under(place string) (files []string, err error) {
	if path.Ext(place) == "" {
		place += "/*.go"
	}
	names, _ := filepath.Glob(place) // the pattern is sound
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		if files = append(files, name); all[name] == "" {
			text, err := os.ReadFile(name)
			if err != nil {
				return nil, err
			}
			all[name] = string(text)
		}
	}
	return files, nil
}

// rig puts a switch on a safeguard, whose code must be in one place of these files. It returns that file.
func (all sources) rig(s safeguard, files []string) (string, error) {
	type place struct{ file, code, put string }
	var places []place
	for _, file := range files {
		for range strings.Count(all[file], s.find) {
			places = append(places, place{file, s.find, s.put})
		}
	}
	if p := patternOf(s.find); places == nil {
		for _, file := range files {
			for _, code := range p.FindAllString(all[file], -1) {
				places = append(places, place{file, code, p.rename(s.put, code)})
			}
		}
	}
	if len(places) != 1 {
		return "", fmt.Errorf("%s: %s has %q %d times, not once; bring its entry in test/sabotage up to date", s.name, s.file, s.find, len(places))
	}
	at := places[0]
	variable := "sabotaged"
	if path.Ext(at.file) == ".ts" {
		variable = "process.env." + switchVar
	}
	put := strings.ReplaceAll(at.put, "BROKEN", fmt.Sprintf("(%s == %q)", variable, s.name))
	all[at.file] = strings.Replace(all[at.file], at.code, put, 1)
	return at.file, nil
}

// rigged returns the sources that have safeguards, with a switch on each. So one build serves
// for all, and for the control run too.
func rigged() (sources, error) {
	all, changed := sources{}, sources{}
	var lost []error
	for _, s := range safeguards {
		files, err := all.under(s.file)
		if err != nil {
			return nil, err
		}
		file, err := all.rig(s, files)
		if err != nil {
			lost = append(lost, err)
			continue
		}
		dir := path.Dir(file)
		changed[file] = all[file]
		if path.Ext(file) == ".ts" {
			continue
		}
		changed[dir+"/sabotaged.go"] = fmt.Sprintf("package %s\nimport \"os\"\nvar sabotaged = os.Getenv(%q)\n", path.Base(dir), switchVar)
	}
	return changed, errors.Join(lost...)
}

// writeOverlay puts the rigged sources in dir, and returns the file that shows
// them to the compiler. The repository's own files are never touched.
func writeOverlay(dir string) (string, error) {
	files, err := rigged()
	if err != nil {
		return "", err
	}
	for file, text := range files {
		if path.Ext(file) != ".ts" {
			continue
		}
		delete(files, file)
		file = filepath.Join(dir, file)
		err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, []byte(text), 0o644))
		if err != nil {
			return "", err
		}
	}
	return seeded.Overlay(dir, files, "")
}
