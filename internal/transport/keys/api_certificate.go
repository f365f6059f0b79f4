package keys

import (
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// expiryNotice is how long before its end a certificate or a token is announced.
const expiryNotice = 14 * 24 * time.Hour

// apiCertificates are the one that the node has issued itself, and the operator's if there is one.
type apiCertificates struct{ issued, given *tls.Certificate }

func newAPICertificates(a authority, hosts []string, now time.Time, givenCert, givenKey string) (apiCertificates, error) {
	var c apiCertificates
	if givenCert != "" || givenKey != "" {
		given, err := tls.X509KeyPair([]byte(givenCert), []byte(givenKey))
		if err != nil {
			return c, err
		}
		c.given = &given
		// The keys need not be for the given certificate's names, and one such name would spoil the issued one.
		hosts = slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return a.covers([]string{host}) != nil })
	}
	issued, err := a.issueAPI(hosts, now)
	c.issued = &issued
	return c, err
}

// choose prefers the operator's certificate, but keeps the names working that no public authority would sign,
// such as localhost and a Service's. A caller that sends no name, as a proxy may, gets the operator's.
func (c apiCertificates) choose(name string) *tls.Certificate {
	if c.given == nil || c.issued.Leaf.VerifyHostname(name) == nil && c.given.Leaf.VerifyHostname(name) != nil {
		return c.issued
	}
	return c.given
}

// admits refuses a certificate that has expired in place of one that has not.
func (c apiCertificates) admits(next tls.Certificate, now time.Time) error {
	if now.After(next.Leaf.NotAfter) && (c.given == nil || now.Before(c.given.Leaf.NotAfter)) {
		return fmt.Errorf("it expired at %s", next.Leaf.NotAfter.UTC().Format(time.RFC3339))
	}
	return nil
}

// Expiries says when the operator's certificate ends, and which tokens end soon. What the node issues, it renews.
func (r *Ring) Expiries() (e api.Expiries) {
	s, now := r.state.Load(), r.env.Now()
	if given := s.api.given; given != nil {
		from, until := given.Leaf.NotBefore, given.Leaf.NotAfter
		// A certificate for a day is renewed with hours to go, and that is no cause for alarm.
		notice := min(expiryNotice, until.Sub(from)/5)
		e.CertificateMs, e.CertificateSoon = until.UnixMilli(), until.Sub(now) < notice
	}
	for _, t := range s.byDigest {
		if t.Expires.After(now) && t.Expires.Sub(now) < expiryNotice {
			e.Tokens = append(e.Tokens, t.Name)
		}
	}
	slices.Sort(e.Tokens)
	e.AnySite = s.vouchesForAnySite()
	return e
}

func (s *state) vouchesForAnySite() bool {
	return slices.ContainsFunc(s.authorities, func(a authority) bool { return !a.isLimited() })
}
