// Package program is what the two command lines have in common: settings from
// the environment and a file, and the version command.
package program

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v4"
)

// configFlag names the file of settings.
const configFlag = "config"

// AddConfigFlag adds the flag that [Settle] looks at.
func AddConfigFlag(flags *pflag.FlagSet) {
	flags.String(configFlag, "", "a YAML `file` of these flags by name; $"+variable("flag-name")+" outranks it, and the flag itself both")
}

// variable is the environment variable of a flag.
func variable(flag string) string {
	return "KEELHAUL_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// Settle gives each flag that the command line left out its value from the
// environment or, failing that, from the file. So a setting has one name, one
// parser and one help text, wherever it is written.
func Settle(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		if value := os.Getenv(variable(f.Name)); value != "" && !f.Changed {
			if bad := flags.Set(f.Name, value); bad != nil {
				err = errors.Join(err, fmt.Errorf("$%s: %w", variable(f.Name), bad))
			}
		}
	})
	path := flags.Lookup(configFlag).Value.String()
	if err != nil || path == "" {
		return err
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = settleFrom(flags, text)
	}
	if err != nil {
		return fmt.Errorf("--%s %s: %w", configFlag, path, err)
	}
	return nil
}

// settleFrom hands the flags their values as they are written. Were YAML to
// interpret them, a node named 007 would become 7.
func settleFrom(flags *pflag.FlagSet, text []byte) error {
	var settings map[string]yaml.Node
	if err := yaml.Unmarshal(text, &settings); err != nil {
		return err
	}
	for name, node := range settings {
		f := flags.Lookup(name)
		if f == nil || name == configFlag {
			return fmt.Errorf("line %d: there is no setting %q; --help lists them", node.Line, name)
		}
		if f.Changed {
			continue
		}
		values := []*yaml.Node{&node}
		if _, many := f.Value.(pflag.SliceValue); many && node.Kind == yaml.SequenceNode {
			values = node.Content
		}
		for _, value := range values {
			if value.Kind != yaml.ScalarNode {
				return fmt.Errorf("line %d: %s takes a plain value", value.Line, name)
			}
			if err := flags.Set(name, value.Value); err != nil {
				return fmt.Errorf("line %d: %w", value.Line, err)
			}
		}
	}
	return nil
}
