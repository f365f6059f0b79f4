package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/node/program"
)

const (
	defaultAddress = "127.0.0.1:7700"
	// offline annotates a command that calls no node, and so needs no credentials.
	offline = "offline"
)

var errUnreachable = errors.New("no answer")

// connect turns the global settings into credentials and a client, and puts each
// address in the form scheme://host:port.
func (c *cli) connect() (err error) {
	if c.credentials, err = program.Credentials(c.caFile, c.tokenFile); err != nil {
		return err
	}
	if len(c.urls) == 0 {
		c.urls = []string{defaultAddress}
	}
	for i, raw := range c.urls {
		if c.urls[i], err = c.credentials.BaseURL(raw); err != nil {
			return err
		}
	}
	c.use(c.credentials)
	return nil
}

func (c *cli) use(credentials api.Credentials) {
	c.credentials = credentials
	c.http = credentials.Client(&http.Transport{Proxy: c.proxy, DialContext: dialInTurn()})
}

func (c *cli) newClient() (*client.Client, error) { return client.New(c.clientConfig()) }

func (c *cli) clientConfig() client.Config {
	config := client.Config{URLs: c.urls, TLS: c.credentials.TLS, Token: c.credentials.Token}
	if slices.ContainsFunc(c.urls, c.proxied) { // the client's own transport knows no proxy
		config.Transport = &http.Transport{Proxy: c.proxy, TLSClientConfig: c.credentials.TLS}
	}
	return config
}

// proxied reports whether the environment names a proxy for an address.
func (c *cli) proxied(base string) bool {
	to, err := url.Parse(base)
	if err != nil || c.proxy == nil {
		return false
	}
	proxy, _ := c.proxy(&http.Request{URL: to})
	return proxy != nil
}

// noAnswer explains why a request to base failed. It is errUnreachable unless
// waiting cannot help.
func noAnswer(base string, err error) error {
	if wrapper, ok := errors.AsType[*url.Error](err); ok {
		err = wrapper.Err
	}
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return fmt.Errorf("cannot trust %s (%w); give --ca the cluster's current ca.crt, and use a name that the node was given", base, err)
	}
	if errors.Is(err, http.ErrSchemeMismatch) {
		return fmt.Errorf("%s runs with --insecure; write http://, and give no token", base)
	}
	return fmt.Errorf("%w from %s (%w); is a node running there? Name another with --url or $KEELHAUL_URL", errUnreachable, base, err)
}
