// Package config reads the connector's YAML file. It refuses whatever it does not understand, since a
// setting that is passed over in silence can send a password in the clear, or a record to the wrong actor.
package config

import (
	"errors"
	"fmt"
	"net"
	"os"
	"reflect"
	"regexp"

	"go.yaml.in/yaml/v4"
)

// File is the whole configuration.
type File struct {
	Keelhaul Keelhaul `yaml:"keelhaul" need:"the cluster's urls"`
	Kafka    *Kafka   `yaml:"kafka"`
	Sources  []Source `yaml:"sources"`
	Sinks    []Sink   `yaml:"sinks"`
	// HTTP is where /readyz and /metrics are served, if anywhere.
	HTTP string `yaml:"http"`
}

// Load reads and checks a file. It opens no connection.
func Load(path string) (*File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var root yaml.Node
	if err := yaml.Load(text, &root); err != nil {
		return nil, fmt.Errorf("%s is not one YAML document, spaced with plain spaces: %w", path, err)
	}
	var f File
	if err := (decoder{path}).decode(&root, "the file", reflect.ValueOf(&f).Elem()); err != nil {
		return nil, err
	}
	return &f, nil
}

func (f *File) check() error {
	if len(f.Sources)+len(f.Sinks) == 0 {
		return errors.New("has no sources and no sinks")
	} else if _, _, err := net.SplitHostPort(f.HTTP); f.HTTP != "" && err != nil {
		return fmt.Errorf("has http: %q, which is not like 127.0.0.1:7790", f.HTTP)
	}
	var claims []string
	usesKafka := len(f.Sources) > 0
	for _, s := range f.Sources {
		claims = append(claims, "the name "+string(s.Name))
	}
	for _, s := range f.Sinks {
		claims = append(claims, "the name "+string(s.Name))
		if s.Topic != "" {
			claims, usesKafka = append(claims, "the topic "+string(s.Topic)+" for a sink"), true
		}
	}
	if twice := repeated(claims); twice != "" {
		return fmt.Errorf("uses %s twice", twice)
	} else if usesKafka && f.Kafka == nil {
		return errors.New("names a topic, and so needs kafka, with its brokers")
	}
	return nil
}

func repeated(list []string) string {
	seen := map[string]bool{}
	for _, item := range list {
		if seen[item] {
			return item
		}
		seen[item] = true
	}
	return ""
}

// Name is that of a topic, a source or a sink. It is safe in a topic's name, and in a file's.
type Name string

var validName = regexp.MustCompile(`^[a-zA-Z0-9_-][a-zA-Z0-9._-]*$`)

func (n *Name) check() error {
	if !validName.MatchString(string(*n)) {
		return fmt.Errorf("is %q, and may have only letters, digits, '.', '_' and '-'", *n)
	}
	return nil
}

// Group is the name in Kafka of a source's consumer group, and the start of the names that a sink uses there.
func (n Name) Group() string { return "keelhaul-connect." + string(n) }
