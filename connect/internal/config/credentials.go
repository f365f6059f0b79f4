package config

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/keelhaul/keelhaul/internal/base/setting"
)

// Secret is a password or a token. No error shows it.
type Secret struct {
	Env  string `yaml:"env"`
	File Path   `yaml:"file"`
	text string
}

func (s *Secret) short(value *yaml.Node) error {
	if s.text = value.Value; strings.HasPrefix(s.text, "$") {
		return errors.New("begins with '$', but this file has no variables; write {env: NAME} or {file: PATH}")
	}
	return nil
}

func (s *Secret) check() error {
	if s.text == "" && (s.Env == "") == (s.File == "") {
		return errors.New("must be {env: NAME}, {file: PATH}, or the text itself")
	}
	if _, err := s.Read(); err != nil {
		return fmt.Errorf("cannot be read: %w", err)
	}
	return nil
}

// Read returns the secret as it now is, or nothing if it was not set.
func (s Secret) Read() (string, error) {
	switch {
	case s.Env != "" && withoutLineEnd(os.Getenv(s.Env)) == "":
		return "", fmt.Errorf("$%s is not set", s.Env)
	case s.Env != "":
		return withoutLineEnd(os.Getenv(s.Env)), nil
	case s.File != "":
		data, err := setting.ReadFile(string(s.File))
		text := withoutLineEnd(string(data))
		if err == nil && text == "" {
			err = fmt.Errorf("%s is empty", s.File)
		}
		return text, err
	}
	return s.text, nil
}

// withoutLineEnd keeps spaces, which a password may have.
func withoutLineEnd(text string) string { return strings.TrimRight(text, "\r\n") }

// TLS is a client's settings. "tls: true" trusts the system's authorities.
type TLS struct {
	CA   Path `yaml:"ca"`
	Cert Path `yaml:"cert"`
	Key  Path `yaml:"key"`
	off  bool
}

func (t *TLS) short(value *yaml.Node) error {
	on, err := setting.Bool(value.Value)
	if err != nil {
		return errors.New("must be true or false, or have the settings ca, cert and key")
	}
	t.off = !on
	return nil
}

func (t *TLS) check() error {
	if (t.Cert == "") != (t.Key == "") {
		return errors.New("needs both cert and key, or neither")
	}
	if _, err := t.Config(); err != nil {
		return fmt.Errorf("cannot be read: %w", err)
	}
	return nil
}

// Config reads the files. It is nil without TLS.
func (t *TLS) Config() (*tls.Config, error) {
	if t == nil || t.off {
		return nil, nil
	}
	c := new(tls.Config)
	if t.CA != "" {
		pem, err := setting.ReadFile(string(t.CA))
		if c.RootCAs = x509.NewCertPool(); err != nil {
			return nil, err
		} else if !c.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s has no PEM certificate", t.CA)
		}
	}
	if t.Cert == "" {
		return c, nil
	}
	c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { // each time, since it gets renewed
		cert, noCert := setting.ReadFile(string(t.Cert))
		key, noKey := setting.ReadFile(string(t.Key))
		pair, err := tls.X509KeyPair(cert, key)
		return &pair, cmp.Or(noCert, noKey, err)
	}
	_, err := c.GetClientCertificate(nil)
	return c, err
}
