package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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

// connection makes one command's requests of the --url nodes, and remembers what their answers have shown.
type connection struct {
	urls        []string
	timeout     time.Duration
	credentials api.Credentials
	http        *http.Client // with the credentials
	proxy       func(*http.Request) (*url.URL, error)
	heard       heard
	race        race
}

// connect turns the global settings into credentials and a client, and puts each
// address in the form scheme://host:port.
func (c *connection) connect(caFile, tokenFile string) (err error) {
	if c.credentials, err = program.Credentials(caFile, tokenFile); err != nil {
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

func (c *connection) use(credentials api.Credentials) {
	c.credentials = credentials
	c.http = credentials.Client(&http.Transport{Proxy: c.proxy, DialContext: dialInTurn()})
}

func (c *connection) newClient() (*client.Client, error) { return client.New(c.clientConfig()) }

func (c *connection) clientConfig() client.Config {
	config := client.Config{URLs: c.urls, TLS: c.credentials.TLS, Token: c.credentials.Token}
	if slices.ContainsFunc(c.urls, c.proxied) { // the client's own transport knows no proxy
		config.Transport = &http.Transport{Proxy: c.proxy, TLSClientConfig: c.credentials.TLS}
	}
	return config
}

// proxied reports whether the environment names a proxy for an address.
func (c *connection) proxied(base string) bool {
	to, err := url.Parse(base)
	if err != nil || c.proxy == nil {
		return false
	}
	proxy, _ := c.proxy(&http.Request{URL: to})
	return proxy != nil
}

// A name may stand for several nodes. So it gets as many tries, and each new connection begins at its next address.

// tries returns each --url, once for every node that it may stand for.
func (c *connection) tries(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, headStart)
	defer cancel()
	var again []string
	for _, base := range c.urls {
		to, err := url.Parse(base)
		if err != nil || c.proxied(base) {
			continue
		}
		ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", to.Hostname()) // the dial will report a failure
		for i, ip := range ips {
			if i > 0 && ip.Unmap().Is4() == ips[0].Unmap().Is4() { // a node may have an address of each family
				again = append(again, base)
			}
		}
	}
	return append(c.urls[:len(c.urls):len(c.urls)], again...)
}

func dialInTurn() func(ctx context.Context, network, address string) (net.Conn, error) {
	to := api.AnyAddress{Lookup: net.DefaultResolver.LookupHost, Dial: new(net.Dialer).DialContext, Within: headStart}
	var dials sync.Map // of *atomic.Uint32, by address
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		count, _ := dials.LoadOrStore(address, new(atomic.Uint32))
		conn, err := to.Connect(context.WithValue(ctx, api.FirstAddressKey{}, count.(*atomic.Uint32).Add(1)-1), address)
		if _, unresolved := err.(*net.DNSError); unresolved {
			err = &net.OpError{Op: "dial", Net: network, Err: err} // which says that nothing was sent
		}
		return conn, err
	}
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
