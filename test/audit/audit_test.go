package main

import (
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/audit/check"
	"github.com/keelhaul/keelhaul/test/audit/stage"
)

func TestAuditStaysOutside(t *testing.T) {
	top, _ := filepath.Glob("*.go")
	below, _ := filepath.Glob("*/*.go")
	for _, file := range slices.Concat(top, below) {
		source, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range source.Imports {
			path, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "github.com/keelhaul/keelhaul/")
			if ours && (strings.HasPrefix(path, "internal/") || strings.HasPrefix(path, "test/") && !strings.HasPrefix(path, "test/audit/")) {
				t.Errorf("%s imports %s; the audit may use only what a user could", file, path)
			}
		}
	}
}

func TestEveryCheckAndPlanIsDocumented(t *testing.T) {
	page, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, result := range check.All(nil).Results {
		names = append(names, result.Check)
	}
	for _, plan := range stage.Plans {
		names = append(names, plan.Name)
	}
	for _, name := range names {
		if !strings.Contains(string(page), "`"+name+"`") {
			t.Errorf("test/audit/README.md does not mention %s", name)
		}
	}
}
