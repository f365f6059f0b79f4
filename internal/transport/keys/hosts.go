package keys

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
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

// errNoLimits refuses to follow such an authority with another. Only the operator knows the hosts of nodes to come.
var errNoLimits = errors.New("nothing was changed: an earlier release made these keys, and they can vouch for any site. " +
	"Give the new ones the nodes' hosts, as in 'keelhaul keys rotate DIR --hosts " + strings.Join(privateNames, ",") + "'")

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
		} else if name := strings.ToLower(strings.TrimSuffix(host, ".")); hostName.MatchString(name) {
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
	return a.limits(), nil
}

// flag is the --hosts that gives these limits.
func (l hostLimits) flag() string {
	var ranges, stated []string
	for _, addresses := range l.ranges {
		if !addresses.IP.IsLoopback() {
			ranges = append(ranges, addresses.String())
		}
	}
	names := slices.DeleteFunc(slices.Clone(l.names), func(name string) bool { return slices.Contains(ownHosts, name) })
	if len(names) == 0 { // to state none would give the private ones
		names = []string{"localhost"}
	}
	if len(ranges) == 0 {
		ranges = []string{"127.0.0.1"}
	} else if slices.Equal(ranges, privateRanges) {
		ranges = nil
	}
	for _, host := range append(names, ranges...) {
		if !slices.Contains(stated, host) {
			stated = append(stated, host)
		}
	}
	return "--hosts " + strings.Join(stated, ",")
}

// flagWith is the --hosts that also allows some hosts of a certificate.
func (l hostLimits) flagWith(hosts []string) (string, error) {
	l = hostLimits{slices.Clone(l.names), slices.Clone(l.ranges)}
	for _, host := range hosts {
		if l.add([]string{strings.TrimPrefix(host, "*.")}) != nil {
			return "", fmt.Errorf("a node's host must be a name or an address, with no scheme or port, and %q is not", host)
		}
	}
	return l.flag(), nil
}

func (a authority) limits() hostLimits {
	return hostLimits{a.certificate.PermittedDNSDomains, a.certificate.PermittedIPRanges}
}

func (a authority) isLimited() bool { return len(a.certificate.PermittedDNSDomains) > 0 }

// lacks returns the hosts for which clients would refuse a certificate. One of them voids it for the others too.
func (a authority) lacks(hosts []string) []string {
	if !a.isLimited() {
		return nil
	}
	client := x509.VerifyOptions{Roots: x509.NewCertPool(), CurrentTime: always.Add(apiValidity)}
	client.Roots.AddCert(a.certificate)
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool {
		issued, err := a.issueAPI([]string{host}, client.CurrentTime)
		if err == nil {
			_, err = issued.Leaf.Verify(client)
		}
		return err == nil
	})
}

// covers fails if clients would refuse this node's certificate.
func (a authority) covers(hosts []string) error {
	lacked := a.lacks(hosts)
	if len(lacked) == 0 {
		return nil
	}
	flag, err := a.limits().flagWith(lacked)
	return cmp.Or(err, fmt.Errorf("the keys are not for this node's host %s. For a new cluster, run 'keelhaul keys new DIR %s' on an empty folder, "+
		"or else rotate with 'keelhaul keys rotate DIR %[2]s'. Add the other nodes' hosts to that list", strings.Join(lacked, ", "), flag))
}

// NextCovers fails if a rotation with some stated hosts would void the certificates that nodes now issue for themselves.
// A node of an earlier release takes such keys, and loses its clients.
func (f Folder) NextCovers(served []*x509.Certificate, stated []string) error {
	text, err := os.ReadFile(f.Path(ClusterFile))
	if err != nil {
		return err
	}
	s, err := parseSecret(text)
	if err != nil {
		return err
	}
	var hosts []string
	for _, g := range s.Generations {
		a, err := g.authority()
		if err != nil {
			return err
		}
		for _, c := range served {
			if c.CheckSignatureFrom(a.certificate) == nil {
				hosts = append(hosts, c.DNSNames...)
				for _, address := range c.IPAddresses {
					hosts = append(hosts, address.String())
				}
			}
		}
	}
	limits, err1 := s.Generations[len(s.Generations)-1].limitsAfter(stated)
	trial, err2 := newGeneration(0, limits)
	next, err3 := trial.authority()
	if err := cmp.Or(err1, err2, err3); err != nil || !next.isLimited() {
		return err
	}
	slices.Sort(hosts)
	if i := slices.IndexFunc(hosts, func(host string) bool { return strings.HasSuffix(host, ".") }); i >= 0 {
		return fmt.Errorf("the new keys cannot be for a name that ends in a dot; first give the nodes and their clients %s in place of %q", strings.TrimSuffix(hosts[i], "."), hosts[i])
	}
	lacked := next.lacks(slices.Compact(hosts))
	if len(lacked) == 0 {
		return nil
	}
	flag, err := limits.flagWith(lacked)
	return cmp.Or(err, fmt.Errorf("the new keys would not be for the nodes' host %s; run 'keelhaul keys rotate DIR %s'", strings.Join(lacked, ", "), flag))
}

// keepsLimits fails for a rotation that an earlier release's command has begun, whose new keys are for every site.
func keepsLimits(cluster string) error {
	s, err := parseSecret([]byte(cluster))
	if err != nil {
		return err
	}
	older, err1 := s.Generations[0].authority()
	newer, err2 := s.Generations[len(s.Generations)-1].authority()
	if err := cmp.Or(err1, err2); err != nil || s.Use != s.Generations[0].Number || !older.isLimited() || newer.isLimited() {
		return err
	}
	return fmt.Errorf("an earlier release's command made the new keys, and they could vouch for any site; run this release's 'keelhaul keys rotate DIR %s'", older.limits().flag())
}
