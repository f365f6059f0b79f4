package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Programs of wire version 1 have other formats. They welcome any later version, so we must not.
func TestTheFirstWireVersionIsRefusedInBothDirections(t *testing.T) {
	tr := &Transport{cfg: Config{Self: 1, Cluster: func() ident.Cluster { return 7 }}}
	old := hello{version: 1, purpose: forPosts, cluster: 7, from: 2, to: 1}.encode()
	type conn struct {
		io.Reader
		io.Writer
	}
	if _, err := tr.greet(conn{bytes.NewReader(old), io.Discard}, 2, forPosts, 0); !errors.Is(err, otherVersion) {
		t.Errorf("calling it: %v", err)
	}
	var said bytes.Buffer
	if _, err := tr.admit(conn{bytes.NewReader(old), &said}); !errors.Is(err, otherVersion) {
		t.Errorf("called by it: %v", err)
	}
	if reply, err := readHello(&said); err != nil || reply.verdict != otherVersion {
		t.Errorf("it was told %v, %v", reply.verdict, err)
	}
}

func TestTheOldestWireVersionIsSpokenOnlyWhileItIsAdmitted(t *testing.T) {
	type conn struct {
		io.Reader
		io.Writer
	}
	old := hello{version: OldestWireVersion, purpose: forPosts, cluster: 7, from: 2, to: 1}.encode()
	for admitted, want := range map[bool]error{true: nil, false: otherVersion} {
		tr := &Transport{cfg: Config{
			Self: 1, Cluster: func() ident.Cluster { return 7 }, AdmitsOldest: func() bool { return admitted },
		}}
		if _, err := tr.greet(conn{bytes.NewReader(old), io.Discard}, 2, forPosts, 0); err != want {
			t.Errorf("calling it gives %v, want %v", err, want)
		}
		var said bytes.Buffer
		if _, err := tr.admit(conn{bytes.NewReader(old), &said}); err != want {
			t.Errorf("being called by it gives %v, want %v", err, want)
		}
		if reply, _ := readHello(&said); admitted && reply.version != OldestWireVersion {
			t.Errorf("it was answered in version %d, at which it would hang up", reply.version)
		}
	}
}
