// Package keys makes, stores and loads a cluster's secrets. They live in one folder:
//
//	cluster.key  for nodes    whoever has it is a node
//	tokens.json  for nodes    what each token may do, by its hash
//	ca.crt       for clients  public
//	admin.token  for you      the first token
//	gone.json    for you      the given-up disks that no longer hold up a rotation
//
// All nodes are equally trusted, since any of them may be handed any actor. So
// they share one secret, and each issues its own certificates from it, in memory,
// for the addresses that it has. So a new node needs only a copy of the files, and
// no certificate has to be renewed by hand.
//
// A [Folder] is the operator's side, which changes the files. A [Ring] is the
// node's, which follows them while it runs.
package keys

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/files"
)

// The files of a folder. The last two are optional: a certificate for the API
// from an authority that browsers and clients trust already.
const (
	ClusterFile    = "cluster.key"
	TokensFile     = "tokens.json"
	CAFile         = "ca.crt"
	AdminTokenFile = "admin.token"
	goneFile       = "gone.json"
	APICertFile    = "api.crt"
	APIKeyFile     = "api.key"
)

// Folder is the path of a folder of keys.
type Folder string

// Path is that of one of the folder's files.
func (f Folder) Path(file string) string { return filepath.Join(string(f), file) }

// Create makes the keys of a new cluster, and a token named "admin". The hosts are as for [limitsFor].
func (f Folder) Create(hosts ...string) error {
	limits, err := limitsFor(hosts)
	if err != nil {
		return err
	}
	for _, file := range []string{ClusterFile, TokensFile} {
		if _, err := os.Stat(f.Path(file)); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s may hold a cluster's keys already, and new ones would lock its nodes out; rotate them, or choose another folder", f)
		}
	}
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	first, err := newGeneration(1, limits)
	if err != nil {
		return err
	}
	if err := errors.Join(f.writeSecret(secret{Use: 1, Generations: []generation{first}}), f.writeJSON(TokensFile, []Token{})); err != nil {
		return err
	}
	token, err := f.AddToken(api.Grant{Name: "admin", Roles: []api.Role{api.RoleAdmin}}, time.Time{})
	if err != nil {
		return err
	}
	return f.write(AdminTokenFile, []byte(token+"\n"), 0o600)
}

// Admin returns the credentials that [Folder.Create] left for the operator.
func (f Folder) Admin() (c api.Credentials, err error) {
	if c.TLS, err = api.Trusting(f.Path(CAFile)); err != nil {
		return c, err
	}
	c.Token, err = ReadToken(f.Path(AdminTokenFile))
	return c, err
}

// Fingerprint is what [Ring.Fingerprint] returns on a node that has these files.
func (f Folder) Fingerprint() (string, error) {
	c, err := f.read(os.ReadFile)
	return c.fingerprint(), err
}

// contents are the bytes of the files that a node reads.
type contents struct{ cluster, tokens, apiCert, apiKey string }

// read leaves out the API's own certificate. A file that it cannot read is empty, and the other is read all the same.
func (f Folder) read(readFile func(string) ([]byte, error)) (contents, error) {
	cluster, err1 := readFile(f.Path(ClusterFile))
	tokens, err2 := readFile(f.Path(TokensFile))
	return contents{cluster: string(cluster), tokens: string(tokens)}, cmp.Or(err1, err2)
}

// fingerprint leaves out the API's own certificate, which may differ by node.
func (c contents) fingerprint() string {
	sum := sha256.Sum256([]byte(c.cluster + "\x00" + c.tokens))
	return hex.EncodeToString(sum[:8])
}

func (f Folder) writeJSON(file string, document any) error {
	text, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return err
	}
	return f.write(file, append(text, '\n'), 0o600)
}

// write replaces a file atomically, since a node may be reading it, and for good, or a power cut could undo a revocation.
func (f Folder) write(file string, data []byte, mode fs.FileMode) error {
	return files.Replace(f.Path(file), data, mode)
}

// lock waits until nobody else is changing the folder. Whoever reads a file in order to replace it must hold it.
func (f Folder) lock() (unlock func(), err error) {
	folder, err := os.Open(string(f))
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; err == syscall.EINTR; {
		err = syscall.Flock(int(folder.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		folder.Close()
		return nil, fmt.Errorf("cannot lock %s; keep the folder on a local disk: %w", f, err)
	}
	return func() { folder.Close() }, nil
}

// Gone lists the disks of which the operator has said that they cannot start again.
func (f Folder) Gone() (ids []string, err error) {
	text, err := os.ReadFile(f.Path(goneFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &ids); err != nil {
		return nil, fmt.Errorf("%s is damaged, and may be deleted: %w", f.Path(goneFile), err)
	}
	return ids, nil
}

// SetGone replaces that list. It is for the check of [Folder.RotateIf], which holds the lock.
func (f Folder) SetGone(ids []string) error { return f.writeJSON(goneFile, ids) }
