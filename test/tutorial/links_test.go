package tutorial_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestEveryLinkResolves(t *testing.T) {
	t.Parallel()
	for _, link := range brokenLinks(t, os.DirFS(clone(t))) {
		t.Error(link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	const page = "docs" + "/a.md" // in parts, or this file would name pages that the manual lacks
	got := brokenLinks(t, fstest.MapFS{
		page: {Data: []byte("# A `node's` life\n```sh\n# a comment\nf[T](x)\n```\n`g[T](y)` [out](https://example.com) " +
			"[good](#a-nodes-life) [code](../main.go) [`gone`](b.md) [no heading](#a-comment)")},
		"main.go": {Data: []byte("// See " + page + ", " + page + "#death and docs" + "/b.md.")},
	})
	want := []string{page + ": b.md", page + ": #a-comment", "main.go: " + page + "#death", "main.go: docs" + "/b.md"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

var (
	fencedCode   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCode   = regexp.MustCompile("``.*?``|`[^`\n]*`")
	relativeLink = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	manualPage   = regexp.MustCompile(`docs/[\w-]+\.md(#[\w-]+)?`)
	heading      = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	punctuation  = regexp.MustCompile(`[^\pL\pN _-]`)

	// The folders that tools fill.
	generated = regexp.MustCompile(`^(bin|out)$|(^|/)(\.git|\.venv|\.\w+_cache|__pycache__|node_modules|dist|build)$`)
)

// brokenLinks lists the relative links in Markdown, and the pages of the manual that other files name, that lead nowhere.
func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	must.Do(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() && generated.MatchString(name) {
			return fs.SkipDir
		} else if !entry.Type().IsRegular() {
			return nil
		}
		text, err := fs.ReadFile(tree, name)
		check := func(folder, link string) {
			file, anchor, _ := strings.Cut(link, "#")
			target := path.Join(folder, file)
			if file == "" {
				target = name
			}
			if !resolves(tree, target, anchor) {
				broken = append(broken, fmt.Sprintf("%s: %s", name, link))
			}
		}
		if path.Ext(name) == ".md" {
			for _, link := range relativeLink.FindAllSubmatch(inlineCode.ReplaceAll(fencedCode.ReplaceAll(text, nil), nil), -1) {
				check(path.Dir(name), string(link[1]))
			}
		} else {
			for _, page := range manualPage.FindAll(text, -1) {
				check(".", string(page))
			}
		}
		return err
	}))
	return broken
}

// resolves reports whether a file exists, and has a heading from which GitHub would make the anchor, if there is one.
func resolves(tree fs.FS, file, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(tree, file)
		return err == nil
	}
	text, _ := fs.ReadFile(tree, file) // what cannot be read has no headings
	return slices.ContainsFunc(heading.FindAllSubmatch(fencedCode.ReplaceAll(text, nil), -1), func(h [][]byte) bool {
		return anchor == strings.ReplaceAll(strings.ToLower(string(punctuation.ReplaceAll(h[1], nil))), " ", "-")
	})
}
