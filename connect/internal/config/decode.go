package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/keelhaul/keelhaul/internal/base/setting"
)

// decoder fills settings from YAML. The library's own decoding would take a setting with nothing after
// its colon for one that is absent, and would name Go types in its errors, and no line for a failed check.
type decoder struct{ file string }

// A checker is a setting that knows its valid values. Its error goes on from the setting's name.
type checker interface{ check() error }

// A shorthand is a group of settings that may also be written as one value.
type shorthand interface{ short(value *yaml.Node) error }

// Path names a file or a folder. A relative one starts from the configuration's folder.
type Path string

func (d decoder) errorf(at *yaml.Node, format string, args ...any) error {
	return fmt.Errorf("%s:%d: %w", d.file, at.Line, fmt.Errorf(format, args...))
}

func (d decoder) decode(n *yaml.Node, name string, into reflect.Value) (err error) {
	short, isShort := into.Addr().Interface().(shorthand)
	switch {
	case n.Kind == yaml.DocumentNode:
		return d.decode(n.Content[0], name, into)
	case n.Kind == yaml.AliasNode:
		return d.decode(n.Alias, name, into)
	case n.Kind == yaml.ScalarNode && (n.ShortTag() == "!!null" || n.Value == ""), n.Kind == yaml.SequenceNode && len(n.Content) == 0:
		return d.errorf(n, "%s is empty; give it a value, indent its settings under it, or take the line out", name)
	case !strings.HasPrefix(n.ShortTag(), "!!"):
		return d.errorf(n, "%s begins with a tag, which nothing here fills in; put a text that begins with ! in quotes", name)
	case into.Kind() == reflect.Pointer:
		into.Set(reflect.New(into.Type().Elem()))
		return d.decode(n, name, into.Elem())
	case isShort && n.Kind == yaml.ScalarNode:
		if err := short.short(n); err != nil {
			return d.errorf(n, "%s %w", name, err)
		}
	case into.Kind() == reflect.Struct:
		err = d.settings(n, name, into)
	case into.Kind() == reflect.Map:
		err = d.table(n, name, into)
	case into.Kind() == reflect.Slice:
		err = d.list(n, name, into)
	default:
		err = d.scalar(n, name, into)
	}
	if c, ok := into.Addr().Interface().(checker); ok && err == nil {
		if err := c.check(); err != nil {
			return d.errorf(n, "%s %w", name, err)
		}
	}
	return err
}

func (d decoder) settings(n *yaml.Node, name string, into reflect.Value) error {
	var known []string
	for field := range into.Type().Fields() {
		if field.IsExported() { // these come first
			known = append(known, field.Tag.Get("yaml"))
		}
	}
	if n.Kind != yaml.MappingNode {
		return d.errorf(n, "%s must have settings, each like \"name: value\": %s", name, strings.Join(known, ", "))
	}
	err := d.pairs(n, name, func(key, value *yaml.Node) error {
		i := slices.Index(known, key.Value)
		if i < 0 {
			return d.errorf(key, "%s has no setting %q; it has %s", name, key.Value, strings.Join(known, ", "))
		}
		return d.decode(value, key.Value, into.Field(i))
	})
	for i := 0; err == nil && i < len(known); i++ {
		if need := into.Type().Field(i).Tag.Get("need"); need != "" && into.Field(i).IsZero() {
			err = d.errorf(n, "%s needs %s: %s", name, known[i], need)
		}
	}
	return err
}

func (d decoder) table(n *yaml.Node, name string, into reflect.Value) error {
	if n.Kind != yaml.MappingNode {
		return d.errorf(n, "%s must have lines like \"name: value\"", name)
	}
	into.Set(reflect.MakeMap(into.Type()))
	return d.pairs(n, name, func(key, value *yaml.Node) error {
		item := reflect.New(into.Type().Elem()).Elem()
		err := d.decode(value, key.Value, item)
		into.SetMapIndex(reflect.ValueOf(key.Value), item)
		return err
	})
}

func (d decoder) pairs(n *yaml.Node, name string, each func(key, value *yaml.Node) error) error {
	lines := map[string]int{}
	for pair := range slices.Chunk(n.Content, 2) {
		key := pair[0]
		if line, ok := lines[key.Value]; ok {
			return d.errorf(key, "%s already has %s, on line %d", name, key.Value, line)
		}
		lines[key.Value] = key.Line
		if err := each(key, pair[1]); err != nil {
			return err
		}
	}
	return nil
}

// list takes a single item for a list of one.
func (d decoder) list(n *yaml.Node, name string, into reflect.Value) error {
	items := n.Content
	if n.Kind != yaml.SequenceNode {
		items = []*yaml.Node{n}
	}
	into.Set(reflect.MakeSlice(into.Type(), len(items), len(items)))
	for i, item := range items {
		if err := d.decode(item, "a "+strings.TrimSuffix(name, "s"), into.Index(i)); err != nil {
			return err
		}
	}
	return nil
}

func (d decoder) scalar(n *yaml.Node, name string, into reflect.Value) (err error) {
	if n.Kind != yaml.ScalarNode {
		return d.errorf(n, "%s must be one value", name)
	}
	switch to := into.Addr().Interface().(type) {
	case *time.Duration:
		*to, err = setting.Duration(n.Value)
	case *int:
		number, _ := setting.Int(n.Value)
		if *to = int(number); number < 1 {
			err = errors.New("must be a whole number above 0")
		}
	case *Path:
		if *to, err = Path(n.Value), setting.CheckLiteral(n.Value); !filepath.IsAbs(n.Value) {
			*to = Path(filepath.Join(filepath.Dir(d.file), n.Value))
		}
	default:
		into.SetString(n.Value)
	}
	if err != nil {
		return d.errorf(n, "%s %w", name, err)
	}
	return nil
}
