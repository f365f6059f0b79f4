package keys

import (
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// secret is the content of cluster.key. A node accepts all of its generations,
// and uses one. There are two only during a rotation.
type secret struct {
	Use         int          `json:"use"`
	Generations []generation `json:"generations"` // oldest first
}

type generation struct {
	Number      int    `json:"number"`
	Certificate []byte `json:"certificate"` // the authority's, in DER
	Key         []byte `json:"key"`         // the authority's, in PKCS #8
	Gossip      []byte `json:"gossip"`
}

func newGeneration(number int, limits hostLimits) (g generation, err error) {
	g = generation{Number: number, Gossip: make([]byte, chacha20poly1305.KeySize)}
	rand.Read(g.Gossip)
	g.Certificate, g.Key, err = newAuthority(number, limits)
	return g, err
}

// errDamaged says no more, because a decoder's own error may quote the file.
var errDamaged = errors.New(ClusterFile + " is damaged, or was not made by 'keelhaul keys'; copy it again")

func parseSecret(text []byte) (s secret, _ error) {
	if json.Unmarshal(text, &s) != nil || len(s.Generations) > 2 ||
		!slices.ContainsFunc(s.Generations, func(g generation) bool { return g.Number == s.Use }) {
		return secret{}, errDamaged
	}
	return s, nil
}

func (f Folder) writeSecret(s secret) error {
	var authorities []byte
	for _, g := range s.Generations {
		authorities = append(authorities, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: g.Certificate})...)
	}
	if err := f.write(CAFile, authorities, 0o644); err != nil {
		return err
	}
	return f.writeJSON(ClusterFile, s) // last, so that a step that fails can be repeated
}

// Step is how far a rotation has come. Nodes that are one step apart understand
// each other, so the files may reach them in any order and at any pace. Nodes
// that are two apart do not.
type Step int

const (
	Accepted Step = iota + 1 // the new keys are accepted, and the old ones used
	Used                     // the new keys are used, and the old ones accepted
	Done                     // the old keys are gone
)

// Rotate takes the next step towards new keys, and returns it.
func (f Folder) Rotate() (Step, error) { return f.RotateIf(func(bool) error { return nil }) }

// RotateIf is [Folder.Rotate] after a check, from whose start nobody else can change the folder.
// Hosts, if any, are those of the new keys. Other ones than step 1 was given have that step taken again,
// and the check is then told so: nodes may rightly have refused the folder's files.
func (f Folder) RotateIf(check func(again bool) error, hosts ...string) (Step, error) {
	unlock, err := f.lock()
	if err != nil {
		return 0, err
	}
	defer unlock()
	text, err := os.ReadFile(f.Path(ClusterFile))
	if err != nil {
		return 0, err
	}
	s, err := parseSecret(text)
	if err != nil {
		return 0, fmt.Errorf("in %s, %w", f, err)
	}
	same, err := s.Generations[len(s.Generations)-1].isFor(hosts)
	switch {
	case err != nil:
	case same || len(s.Generations) == 1:
		err = check(false)
	case s.Use == s.Generations[0].Number: // no node uses the new keys, and one that lacks its hosts there has refused them
		s.Generations, err = s.Generations[:1], check(true)
	default:
		err = errors.New("the new keys are in use already, and are for other hosts; finish this rotation without --hosts, and begin another")
	}
	if err != nil {
		return 0, err
	}
	var step Step
	switch newest := s.Generations[len(s.Generations)-1]; {
	case len(s.Generations) == 1:
		limits, err := newest.limitsAfter(hosts)
		if err != nil {
			return 0, err
		} else if len(limits.names) == 0 {
			return 0, errNoLimits
		}
		next, err := newGeneration(newest.Number+1, limits)
		if err != nil {
			return 0, err
		}
		step, s.Generations = Accepted, append(s.Generations, next)
	case s.Use != newest.Number:
		step, s.Use = Used, newest.Number
	default:
		step, s.Generations = Done, []generation{newest}
	}
	return step, f.writeSecret(s)
}
