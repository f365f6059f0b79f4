package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/transport"
)

// label starts every packet and stream. Stray bytes lack it, and are dropped before any decoder
// sees them. It ends in the wire version, so the same goes for a release that we cannot work with:
// it enters no view, and counts toward no lease. Version 1 had the stem alone.
var label = labelStem + strconv.Itoa(transport.OldestWireVersion)

const labelStem = "keelhaul"

// The kinds of message that we need to know of memberlist's protocol.
const (
	labelMessage = 244 // then the label's length in a byte, and the label
	errorMessage = 13  // then a MessagePack map with the key Error
)

// otherWireVersion reports whether b starts with the label of another wire version.
func otherWireVersion(b []byte) (version int, other bool) {
	if len(b) < 2 || b[0] != labelMessage || len(b) < 2+int(b[1]) {
		return 0, false
	}
	theirs := b[2:][:b[1]]
	if string(theirs) == label {
		return 0, false
	}
	number, ok := strings.CutPrefix(string(theirs), labelStem)
	if !ok || number == "" {
		return 1, ok
	}
	version, err := strconv.Atoi(number)
	return version, err == nil
}

// vetted is an accepted stream. memberlist would hang up on another label without a word,
// so this tells the caller why, in a form that every release logs.
type vetted struct {
	net.Conn
	log  *logger
	head []byte // what has been read, until it must hold the label
}

// maxRefused bounds what is read from a refused caller.
const maxRefused = 1 << 20

func (v *vetted) Read(p []byte) (int, error) {
	n, err := v.Conn.Read(p)
	const longest = 2 + 255
	if len(v.head) == longest {
		return n, err
	}
	v.head = append(v.head, p[:min(n, longest-len(v.head))]...)
	theirs, other := otherWireVersion(v.head)
	if !other {
		return n, err
	}
	v.log.otherBuild(v.RemoteAddr(), theirs)
	why := fmt.Sprintf("refused: the caller speaks wire version %d and the cluster %d; run the same release of Keelhaul on all nodes (docs/upgrading.md)",
		theirs, transport.OldestWireVersion)
	message := binary.BigEndian.AppendUint16(append([]byte{errorMessage}, "\x81\xa5Error\xda"...), uint16(len(why)))
	if _, err := v.Write(append(message, why...)); err == nil {
		// To close with bytes unread would reset the connection, and could lose the message.
		_, _ = io.CopyN(io.Discard, v.Conn, maxRefused)
	}
	return 0, errors.New(why)
}
