// Package program is what the two command lines have in common: settings from
// the environment and a file, and the version command.
package program

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v4"

	"github.com/keelhaul/keelhaul/internal/base/setting"
)

// configFlag names the file of settings.
const configFlag = "config"

// AddConfigFlag adds the flag that [Settle] looks at.
func AddConfigFlag(flags *pflag.FlagSet) {
	flags.String(configFlag, "", "a YAML `file` of these flags by name; $"+variable("flag-name")+" outranks it, and the flag itself both")
}

// Settle gives each flag that the command line left out its value from the
// environment or, failing that, from the file. So a setting has one name, one
// parser and one help text, wherever it is written.
func Settle(flags *pflag.FlagSet) error { return settle(flags, setting.ReadFile) }

// textNote is the annotation of the file's flag that has its text.
const textNote = "text"

// SettledText returns what the file had when [Settle] read it.
func SettledText(flags *pflag.FlagSet) []byte {
	return []byte(strings.Join(flags.Lookup(configFlag).Annotations[textNote], ""))
}

// SettleAgain is [Settle] with another process's [SettledText] in place of the file, which may have been edited since.
func SettleAgain(flags *pflag.FlagSet, text []byte) error {
	return settle(flags, func(string) ([]byte, error) { return text, nil })
}

func settle(flags *pflag.FlagSet, read func(path string) ([]byte, error)) error {
	err := FromEnvironment(flags, namesOf(flags)...)
	path := flags.Lookup(configFlag).Value.String()
	if err != nil || path == "" {
		return err
	}
	text, err := read(path)
	if err == nil {
		err = settleFrom(flags, text)
	}
	if err != nil {
		return fmt.Errorf("--%s %s: %w", configFlag, path, err)
	}
	return flags.SetAnnotation(configFlag, textNote, []string{string(text)})
}

// settleFrom hands the flags their values as they are written. Were YAML to
// interpret them, a node named 007 would become 7.
func settleFrom(flags *pflag.FlagSet, text []byte) error {
	var documents []yaml.Node
	if err := yaml.Load(text, &documents, yaml.WithAllDocuments()); err != nil {
		return err
	}
	documents = slices.DeleteFunc(documents, func(d yaml.Node) bool { return len(d.Content) == 0 || isNull(d.Content[0]) })
	if len(documents) == 0 {
		return nil
	} else if len(documents) > 1 {
		return fmt.Errorf("line %d: a second document begins; take out the ---", documents[1].Line)
	}
	return setAll(flags, documents[0].Content[0], map[*yaml.Node]bool{})
}

// setAll takes a mapping's own settings, and then those that it merges with "<<". The first value of each stands.
func setAll(flags *pflag.FlagSet, root *yaml.Node, seen map[*yaml.Node]bool) error {
	if root = cmp.Or(root.Alias, root); seen[root] {
		return nil
	}
	seen[root] = true
	if root.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: write each setting like \"name: value\", with a space after the colon", root.Line)
	}
	lines := map[string]int{}
	var merged []*yaml.Node
	for pair := range slices.Chunk(root.Content, 2) {
		name, line := pair[0].Value, pair[0].Line
		if first, ok := lines[name]; ok {
			return fmt.Errorf("line %d: %s is already set, on line %d", line, name, first)
		} else if name == "<<" && pair[1].Kind == yaml.SequenceNode {
			merged = pair[1].Content
		} else if name == "<<" {
			merged = pair[1:]
		} else if err := set(flags, name, pair[1]); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		lines[name] = line
	}
	for _, more := range merged {
		if err := setAll(flags, more, seen); err != nil {
			return err
		}
	}
	return nil
}

func set(flags *pflag.FlagSet, name string, node *yaml.Node) error {
	f := flags.Lookup(name)
	if f == nil || name == configFlag {
		if like := strings.ReplaceAll(strings.ToLower(strings.TrimLeft(name, "-")), "_", "-"); like != name && flags.Lookup(like) != nil {
			return fmt.Errorf("there is no setting %q; write %s", name, like)
		}
		return fmt.Errorf("there is no setting %q; --help lists them", name)
	} else if f.Changed {
		return nil
	}
	values := []*yaml.Node{cmp.Or(node.Alias, node)}
	if _, many := f.Value.(pflag.SliceValue); (many || f.Value.Type() == "stringSlice") && values[0].Kind == yaml.SequenceNode {
		if values = values[0].Content; len(values) == 0 {
			return reworded(flags.Set(name, ""))
		}
	}
	for _, value := range values {
		if value = cmp.Or(value.Alias, value); value.Kind != yaml.ScalarNode {
			return fmt.Errorf("%s takes a plain value", name)
		} else if !strings.HasPrefix(value.ShortTag(), "!!") {
			return fmt.Errorf("%s has the tag %s, which nothing here fills in; write the value itself", name, value.Tag)
		}
		text := value.Value
		if isNull(value) {
			text = ""
		}
		if err := flags.Set(name, text); err != nil {
			return reworded(err)
		}
	}
	return nil
}

func isNull(n *yaml.Node) bool { return n.ShortTag() == "!!null" }
