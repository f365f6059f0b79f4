package node

import (
	"fmt"
	"net"
	"regexp"
	"strings"
)

var validHost = regexp.MustCompile(`^(\*\.)?[a-z0-9_-]+(\.[a-z0-9_-]+)*$`)

// canonicalHosts writes --api-hosts as a certificate must. It refuses what no client could ever match.
func canonicalHosts(given []string) (hosts []string, err error) {
	for _, g := range given {
		host := strings.ToLower(strings.TrimSuffix(strings.Trim(g, " []"), "."))
		if host == "" {
			continue
		}
		if net.ParseIP(host) == nil && !validHost.MatchString(host) {
			return nil, fmt.Errorf("--api-hosts %q must be an IP address or a name in ASCII, such as api.example.com or *.example.com, without a scheme or a port", g)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}
