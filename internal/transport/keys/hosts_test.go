package keys

import (
	"crypto/x509"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/must"
)

func openAs(f Folder, hosts ...string) (*Ring, error) {
	return Open(env.System(slog.New(slog.DiscardHandler)), f, hosts)
}

// wantHosts checks that a node may be each of some hosts, and neither be nor pose as any of the others.
func wantHosts(t *testing.T, f Folder, within, beyond string) {
	t.Helper()
	a := must.Get(openAs(f)).state.Load().authorities[0]
	for want, hosts := range map[bool]string{true: within + " localhost 127.0.0.1 ::1", false: beyond} {
		for host := range strings.FieldsSeq(hosts) {
			_, distrust := must.Get(a.issueAPI([]string{host}, time.Now())).Leaf.Verify(x509.VerifyOptions{Roots: must.Get(f.Admin()).TLS.RootCAs, DNSName: host})
			if _, refusal := openAs(f, host); (distrust == nil) != want || (refusal == nil) != want {
				t.Errorf("as %s, a client says %v, and a node %v", host, distrust, refusal)
			}
		}
	}
}

func TestAuthorityVouchesOnlyForItsHosts(t *testing.T) {
	for _, c := range []struct{ stated, within, beyond string }{
		{"", "10.0.0.1 fd00::1 n1.internal a.default.svc a.default.svc.cluster.local", "bank.example 203.0.113.1 2001:db8::1"},
		{"Freight.example harbour-1", "freight.example n1.freight.example harbour-1 10.0.0.1", "airfreight.example wiki.internal 203.0.113.1"},
		{"203.0.113.1 10.1.0.0/16", "203.0.113.1 10.1.2.3 n1.internal", "203.0.113.2 10.2.0.1 fd00::1 bank.example"},
	} {
		f := Folder(t.TempDir())
		must.Do(t, f.Create(strings.Fields(c.stated)...))
		for range Done + 1 {
			wantHosts(t, f, c.within, c.beyond)
			must.Get(f.Rotate())
		}
	}
	for _, host := range []string{"", ".", "*.example", "n1:7700", "https://n1", "10.0.0.256", "10.0.0.0/33"} {
		if Folder(t.TempDir()).Create(host) == nil {
			t.Errorf("%q is taken for a host", host)
		}
	}
}

func TestEarlierKeysAreLimitedOnlyByARotationThatCoversEveryNode(t *testing.T) {
	f, _ := create(t)
	must.Do(t, f.writeSecret(secret{Use: 1, Generations: []generation{must.Get(newGeneration(1, hostLimits{}))}}))
	ring := must.Get(openAs(f, "n1.example", "harbour-1"))
	taken := takenBy(ring)
	wantHosts(t, f, "harbour-2 203.0.113.1", "")
	must.Get(f.RotateIf(taken, "n1.example"))
	if _, err := f.RotateIf(taken); err == nil || !strings.Contains(err.Error(), "harbour-1") {
		t.Fatalf("the step that would cut clients off gave %v", err)
	}
	for _, want := range []Step{Accepted, Used, Done} {
		if step := must.Get(f.RotateIf(taken, "n1.example", "harbour-1")); step != want {
			t.Fatalf("took step %d, want %d", step, want)
		} else if step != Used {
			continue
		} else if _, err := f.RotateIf(taken, "n2.example"); err == nil {
			t.Fatal("the hosts of keys in use were changed")
		}
	}
	wantHosts(t, f, "n1.example harbour-1", "bank.example")
}

func TestRotationMakesNoAuthorityWithoutLimits(t *testing.T) {
	for name, generations := range map[string]int{"at rest": 1, "after an earlier command's first step": 2} {
		t.Run(name, func(t *testing.T) {
			f, _ := create(t)
			earlier := secret{Use: 1}
			for i := range generations {
				earlier.Generations = append(earlier.Generations, must.Get(newGeneration(i+1, hostLimits{})))
			}
			must.Do(t, f.writeSecret(earlier))
			if generations == 2 { // a rotation that has begun can be finished
				must.Get(f.Rotate())
				must.Get(f.Rotate())
			}
			before := must.Get(f.Fingerprint())
			_, refusal := f.Rotate()
			hosts := advised(t, refusal)
			if must.Get(f.Fingerprint()) != before {
				t.Error("the refusal has changed the keys")
			}
			taken := takenBy(must.Get(openAs(f, "n1.internal")))
			must.Get(f.RotateIf(taken, hosts...))
			must.Get(f.RotateIf(taken))
			must.Get(f.RotateIf(taken))
			wantHosts(t, f, "n1.internal 10.0.0.1", "bank.example 203.0.113.1")
		})
	}
}

// takenBy checks that a node has taken the last step, unless that is being taken again.
func takenBy(ring *Ring) func(bool) error {
	return func(again bool) error {
		if again {
			return nil
		}
		return ring.reread()
	}
}

// advised returns the hosts that a refusal says to give.
func advised(t *testing.T, refusal error) []string {
	t.Helper()
	found := regexp.MustCompile(`DIR --hosts ([^' ]+)'`).FindStringSubmatch(fmt.Sprint(refusal))
	if found == nil {
		t.Fatalf("no command is given in: %v", refusal)
	}
	return strings.Split(found[1], ",")
}

func TestRefusalOfAHostSaysWhatToType(t *testing.T) {
	for _, c := range []struct{ stated, node, want string }{
		{"", "n1 localhost 10.0.0.1", "internal local svc n1"},
		{"", "parcelwise parcelwise.default.svc", "internal local svc parcelwise"},
		{"n2", "N1.example. *.freight.example", "n2 n1.example freight.example"},
		{"10.1.0.0/16", "203.0.113.1", "internal local svc 10.1.0.0/16 203.0.113.1/32"},
	} {
		f, next := Folder(t.TempDir()), Folder(t.TempDir())
		must.Do(t, f.Create(strings.Fields(c.stated)...))
		_, refusal := openAs(f, strings.Fields(c.node)...)
		hosts := advised(t, refusal)
		must.Do(t, next.Create(hosts...))
		if _, err := openAs(next, strings.Fields(c.node)...); err != nil || strings.Join(hosts, " ") != c.want {
			t.Errorf("%s is told to give %s, and then: %v", c.node, hosts, err)
		}
	}
}

func TestAbsoluteNameIsTheSameHost(t *testing.T) {
	for _, stated := range []string{"", "cluster.local", "cluster.local."} {
		f := Folder(t.TempDir())
		must.Do(t, f.Create(strings.Fields(stated)...))
		wantHosts(t, f, "n1.cluster.local. n1.cluster.local", "bank.example.")
	}
}

func TestRotationByAnEarlierReleaseDoesNotDropTheLimits(t *testing.T) {
	f := Folder(t.TempDir())
	must.Do(t, f.Create())
	ring := must.Get(openAs(f))
	s := must.Get(parseSecret([]byte(ring.state.Load().cluster)))
	s.Generations = append(s.Generations, must.Get(newGeneration(2, hostLimits{})))
	must.Do(t, f.writeSecret(s))
	hosts := advised(t, ring.reread())
	must.Get(openAs(f)) // a restart must not keep a node down
	for range Done {
		must.Get(f.RotateIf(takenBy(ring), hosts...))
	}
	wantHosts(t, f, "n1.internal 10.0.0.1", "bank.example")
}

// Whoever has a node's files makes a certificate for a site that has nothing to do with the cluster.
func TestBugNodeVouchesForAnySite(t *testing.T) {
	const site = "bank.example"
	f, ring := create(t)
	forged := must.Get(ring.state.Load().authorities[0].issueAPI([]string{site}, time.Now()))
	if _, err := forged.Leaf.Verify(x509.VerifyOptions{Roots: must.Get(f.Admin()).TLS.RootCAs, DNSName: site}); err == nil {
		t.Errorf("who trusts ca.crt takes a node for %s", site)
	}
}
