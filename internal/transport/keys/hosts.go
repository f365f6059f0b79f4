package keys

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// Every node has the authority's key. So the authority's own certificate, which
// clients have, says for which hosts it may vouch, and no node can widen that.

// hostLimits are an authority's name constraints. A name covers all that end in it. An earlier release's authority has none.
type hostLimits struct {
	names  []string
	ranges []*net.IPNet
}

// No public site has any of these.
var (
	ownHosts      = []string{peerName, "localhost", "127.0.0.0/8", "::1"}
	privateNames  = []string{"internal", "local", "svc"}
	privateRanges = []string{"10.0.0.0/8", "100.64.0.0/10", "172.16.0.0/12", "192.168.0.0/16", "fc00::/7"}
)

var hostName = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[a-z][\w-]*$`)

// limitsFor takes the names, addresses and ranges that an operator has stated. Of a kind that is not among them it allows the private ones.
func limitsFor(hosts []string) (l hostLimits, err error) {
	if err := l.add(hosts); err != nil {
		return l, err
	}
	var more []string
	if l.names == nil {
		more = append(more, privateNames...)
	}
	if l.ranges == nil {
		more = append(more, privateRanges...)
	}
	err = l.add(append(more, ownHosts...))
	return l, err
}

func (l *hostLimits) add(hosts []string) error {
	for _, host := range hosts {
		if address, err := netip.ParseAddr(host); err == nil {
			host = netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()).String()
		}
		if _, addresses, err := net.ParseCIDR(host); err == nil {
			l.ranges = append(l.ranges, addresses)
		} else if name := strings.ToLower(host); hostName.MatchString(name) {
			l.names = append(l.names, name)
		} else {
			return fmt.Errorf("the host %q is not a name like example.com, which covers all below it, nor an address, nor a range like 10.1.0.0/16", host)
		}
	}
	return nil
}

func (l hostLimits) String() string {
	all := slices.Clone(l.names)
	for _, addresses := range l.ranges {
		all = append(all, addresses.String())
	}
	slices.Sort(all)
	return strings.Join(slices.Compact(all), ",")
}

// isFor reports whether a generation has the limits that some stated hosts ask for.
func (g generation) isFor(hosts []string) (bool, error) {
	has, err1 := g.limitsAfter(nil)
	wanted, err2 := g.limitsAfter(hosts)
	return has.String() == wanted.String(), cmp.Or(err1, err2)
}

// limitsAfter gives a rotation's new authority the limits of the old one, unless hosts are stated.
func (g generation) limitsAfter(hosts []string) (hostLimits, error) {
	if len(hosts) > 0 {
		return limitsFor(hosts)
	}
	a, err := g.authority()
	if err != nil {
		return hostLimits{}, err
	}
	return hostLimits{a.certificate.PermittedDNSDomains, a.certificate.PermittedIPRanges}, nil
}

// covers fails if clients would refuse a node's certificate. One host beyond the limits voids all of that.
func (a authority) covers(hosts []string) error {
	if len(a.certificate.PermittedDNSDomains) == 0 {
		return nil
	}
	someTime := always.Add(apiValidity)
	issued, err := a.issueAPI(hosts, someTime)
	if err != nil {
		return err
	}
	roots := x509.NewCertPool()
	roots.AddCert(a.certificate)
	if _, err := issued.Leaf.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: someTime}); err != nil {
		return fmt.Errorf("the keys are not for all of this node's hosts, %s; give every node's in --hosts, "+
			"to 'keelhaul keys new' for a new cluster or else to 'keelhaul keys rotate': %w", strings.Join(hosts, ","), err)
	}
	return nil
}
