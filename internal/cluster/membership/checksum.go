package membership

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// checksumMessage is memberlist's kind of message that has a CRC-32, and then another message.
const checksumMessage = 12

// withChecksum gives a labelled packet memberlist's checksum, unless it has one. memberlist checks that wherever it
// finds it, but leaves it out of what is sent by address, as beats are. A beat has its disk's sync number, which
// counts as evidence, so one damaged bit could condemn a sound disk.
func withChecksum(packet []byte) []byte {
	start := 2 + int(packet[1]) // see labelMessage
	head, message := packet[:start], packet[start:]
	if message[0] == checksumMessage {
		return packet
	}
	sum := binary.BigEndian.AppendUint32([]byte{checksumMessage}, crc32.ChecksumIEEE(message))
	return slices.Concat(head, sum, message)
}
