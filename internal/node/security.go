package node

import (
	"context"
	"math"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/internal/transport/sealed"
)

// loadKeys sets c.ring if the node has keys, and follows them until stop.
func (c *Config) loadKeys() (stop func(), err error) {
	if c.Keys == "" {
		return func() {}, nil
	}
	if c.ring, err = keys.Open(c.Env, keys.Folder(c.Keys), c.apiHosts()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	following.Go(func() { c.ring.Follow(ctx) })
	return func() {
		cancel()
		following.Wait()
	}, nil
}

// apiHosts are the names by which a client may call this node: those that it was
// given, and loopback for tunnels and port forwards.
func (c *Config) apiHosts() []string {
	hosts := append([]string{"localhost", "127.0.0.1", "::1"}, c.APIHosts...)
	if u, err := url.Parse(c.URL); err == nil {
		hosts = append(hosts, u.Hostname())
	}
	for _, addr := range []string{c.HTTP, c.Advertise, c.Profiler} {
		if host, _, _ := net.SplitHostPort(addr); !unspecified(host) {
			hosts = append(hosts, host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// apiOrigins are where the operator has said that the API is served, as a browser would write them. The node's
// other names are not among them: any program on its machine, or on the operator's, may serve pages under those.
func (c *Config) apiOrigins() (origins []string) {
	for _, host := range c.APIHosts {
		if strings.Contains(host, ":") {
			host = "[" + host + "]"
		}
		origins = append(origins, "http://"+host, "https://"+host)
	}
	if u, err := url.Parse(c.URL); err == nil && u.Host != "" {
		usualPort := map[string]string{"http": ":80", "https": ":443"}[u.Scheme]
		origins = append(origins, u.Scheme+"://"+strings.TrimSuffix(u.Host, usualPort))
	}
	return origins
}

// peerEnv is the world of the parts that talk to other nodes.
func (c *Config) peerEnv(roster *rosterHosts) env.Env {
	e := c.Env
	if c.ring != nil {
		e.Net = sealed.NodeNetwork(e, c.ring, roster.has)
	}
	return e
}

// gatewayKeys keeps a nil ring from becoming an interface that is not nil.
func (c *Config) gatewayKeys() gateway.Keys {
	if c.ring == nil {
		return nil
	}
	return c.ring
}

// registerExpiry adds the metrics of the certificate that the operator has given the node.
func (c *Config) registerExpiry(metrics promauto.Factory) {
	expiries := func() (e api.Expiries) {
		if c.ring != nil {
			e = c.ring.Expiries()
		}
		return e
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keelhaul_node_certificate_left_seconds", Help: "The time until api.crt expires, or +Inf without one.",
	}, func() float64 {
		if end := expiries().CertificateMs; end != 0 {
			return time.UnixMilli(end).Sub(c.Env.Now()).Seconds()
		}
		return math.Inf(1)
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keelhaul_node_certificate_expiring", Help: "1 once api.crt has less left than 14 days and than a fifth of its life.",
	}, func() float64 {
		if expiries().CertificateSoon {
			return 1
		}
		return 0
	})
}
