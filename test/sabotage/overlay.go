package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// switchVar names the safeguard that a process runs without.
const switchVar = "KEELHAUL_SABOTAGE"

// rigged returns the sources under root with a switch on every safeguard, by
// their paths. So one build serves for all, and for the control run too.
func rigged(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, s := range safeguards {
		if files[s.file] == "" {
			text, err := os.ReadFile(filepath.Join(root, s.file))
			if err != nil {
				return nil, err
			}
			files[s.file] = string(text)
		}
		if n := strings.Count(files[s.file], s.find); n != 1 {
			return nil, fmt.Errorf("%s: %s has %q %d times, not once; bring its entry in test/sabotage up to date", s.name, s.file, s.find, n)
		}
		put := strings.ReplaceAll(s.put, "BROKEN", fmt.Sprintf("(sabotaged == %q)", s.name))
		files[s.file] = strings.Replace(files[s.file], s.find, put, 1)

		dir := path.Dir(s.file)
		files[dir+"/sabotaged.go"] = fmt.Sprintf("package %s\nimport \"os\"\nvar sabotaged = os.Getenv(%q)\n", path.Base(dir), switchVar)
	}
	return files, nil
}

// writeOverlay puts the rigged sources in dir, and returns the file that shows
// them to the compiler. The repository's own files are never touched.
func writeOverlay(dir string) (string, error) {
	files, err := rigged(".")
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for name, text := range files {
		replace[name] = filepath.Join(dir, strings.ReplaceAll(name, "/", "_")+".txt")
		if err := os.WriteFile(replace[name], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	list, _ := json.Marshal(map[string]any{"Replace": replace}) // strings only
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, list, 0o644)
}
