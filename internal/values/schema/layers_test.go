package schema

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The probes must work without a stamp, so they may know of one only through a witness.
func TestProbesKnowNoShapes(t *testing.T) {
	forbidden := []string{"shape", "slot", "shapeOf", "described", "cutStamp", "writer", "reshaped"}
	files, _ := filepath.Glob("*.go") // the pattern is valid
	for _, name := range files {
		if !strings.HasPrefix(name, "probe") && !strings.HasPrefix(name, "body") || strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if id, ok := node.(*ast.Ident); ok && slices.Contains(forbidden, id.Name) {
				t.Errorf("%s uses %s: give the witness a method for that", name, id.Name)
			}
		}
	}
}
