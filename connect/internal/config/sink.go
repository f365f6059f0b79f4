package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
)

const (
	maxParts = 64
	// maxIdentifier is where PostgreSQL cuts a name short.
	maxIdentifier = 63
)

// Sink takes the feed of some types to one of a topic, a webhook and a database.
type Sink struct {
	Name     Name      `yaml:"name" need:"one of your choice, under which its cursors are kept"`
	Types    []string  `yaml:"types" need:"the actor types whose feed it takes"`
	Parts    int       `yaml:"parts"`
	Topic    Name      `yaml:"topic"`
	Webhook  *Webhook  `yaml:"webhook"`
	Postgres *Postgres `yaml:"postgres"`
}

func (s *Sink) check() error {
	targets := 0
	for _, set := range []bool{s.Topic != "", s.Webhook != nil, s.Postgres != nil} {
		if set {
			targets++
		}
	}
	if s.Parts = max(s.Parts, 1); s.Parts > maxParts {
		return fmt.Errorf("may have at most %d parts", maxParts)
	} else if targets != 1 {
		return errors.New("must have exactly one of topic, webhook and postgres")
	} else if twice := repeated(s.Types); twice != "" {
		return fmt.Errorf("has the type %s twice", twice)
	}
	for _, name := range s.Types {
		if !validName.MatchString(name) {
			return fmt.Errorf("has the type %q; write a list like [shipment, account]", name)
		} else if s.Postgres != nil && len(name) > maxIdentifier {
			return fmt.Errorf("has the type %s, which is too long for a table's name", name)
		}
	}
	return nil
}

// Webhook is a URL that takes pages of the feed.
type Webhook struct {
	URL      string `yaml:"url" need:"where to post the feed"`
	Cursors  Path   `yaml:"cursors" need:"a folder that outlasts the connector, to keep its place in"`
	Token    Secret `yaml:"token"`
	User     string `yaml:"user"`
	Password Secret `yaml:"password"`
	TLS      *TLS   `yaml:"tls"`
}

func (w *Webhook) check() error {
	switch u, err := url.Parse(w.URL); {
	case err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https":
		return errors.New("needs a url like https://example.com/changes")
	case w.TLS != nil && w.TLS.off != (u.Scheme == "http"):
		return fmt.Errorf("has a tls that does not go with a url of %s://", u.Scheme)
	case (w.User == "") != (w.Password == Secret{}), w.User != "" && w.Token != Secret{}:
		return errors.New("takes a token, or else a user and a password")
	}
	return nil
}

// Postgres is a database that gets a table for each type.
type Postgres struct {
	URL      Secret `yaml:"url" need:"like postgres://user@host/database?sslmode=verify-full"`
	Password Secret `yaml:"password"`
	Schema   string `yaml:"schema"`
}

func (p *Postgres) check() error {
	if p.Schema = cmp.Or(p.Schema, "keelhaul"); len(p.Schema) > maxIdentifier {
		return fmt.Errorf("has a schema of over %d bytes", maxIdentifier)
	} else if _, err := p.Connection(); err != nil {
		return fmt.Errorf("has a bad url: %w", err)
	}
	return nil
}

var connectionPart = regexp.MustCompile(`\b(ssl[a-z]+|port|connect_timeout|target_session_attrs|service|CA file)\b`)

// Connection reads the URL and the password.
func (p *Postgres) Connection() (*pgx.ConnConfig, error) {
	address, err := p.URL.Read()
	if err != nil {
		return nil, err
	}
	c, err := pgx.ParseConfig(address)
	if err != nil {
		// The library's error quotes the text, and does not always find the password in it.
		cause := err.Error()[strings.LastIndex(err.Error(), "`")+1:]
		return nil, fmt.Errorf("its %s is wrong; the text is not shown, since it may have a password", cmp.Or(connectionPart.FindString(cause), "form"))
	} else if strings.Index(c.Host, "@") > 0 || strings.Contains(c.Database, "@") && strings.Count(address, "@") == 1 && strings.Contains(address, "/"+c.Database) {
		return nil, errors.New("a part of its password would be taken for the host or the database; write @ as %40, and / as %2F")
	}
	if p.Password != (Secret{}) {
		c.Password, err = p.Password.Read()
	}
	return c, err
}
