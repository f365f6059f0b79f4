package wal

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// A segment is a row of frames, and then whatever its file held before. A frame is
//
//	marker:8 tag:16 shape:8 (size:uvarint record)*
//
// From its top bit down, the shape has: 1 bit, that the segment ends here; 23, how many sectors the
// file had before its first frame; and 40, how many bytes follow.
//
// Zeros, which are empty records, fill the frame's last sector. A disk that loses power may spoil all
// of a sector that it is writing, so no write may touch a sector that holds an fsynced frame.
// Frames of folder format 2 are not filled, and give their file no size.
//
// Nothing marks the end of a log that a crash has cut short, so a reader will meet old frames,
// and halves of the last one. Both are full of bytes that users chose. A user can compute a CRC,
// and can choose a record whose CRC still holds when a sector of it is missing (journal/91).
// So the tag is a MAC, GMAC, under the log's secret and with the frame's position as the nonce.
// It holds only for these very bytes, written as a frame at this very place.
//
// Past a bad frame there are no lengths to follow, so later frames can only be searched for.
// That is what the marker is for. It is the same for all frames of a segment, differs for each
// segment, and comes from the secret too.
const (
	markerSize, tagSize = 8, 16
	shapeAt             = markerSize + tagSize
	headerSize          = shapeAt + 8

	lastFrame               = 1 << 63
	lengthBits, sectorsBits = 40, 23

	// sector is the most that a disk, or the page cache, rewrites for the sake of one byte.
	sector = 4096
)

// shape is what a header says of its frame and its file.
type shape struct {
	length   int64 // of the records
	last     bool
	fileSize int64 // the file is at least this long
}

// padding is how many bytes a frame of that size needs to fill its last sector.
func padding(size int) int { return -size & (sector - 1) }

// signer makes and checks frames' headers.
type signer struct{ gcm cipher.AEAD }

func newSigner(secret [16]byte) signer {
	block, _ := aes.NewCipher(secret[:]) // these fail only for wrong sizes
	gcm, _ := cipher.NewGCM(block)
	return signer{gcm}
}

// mac appends to dst the tag of data at a position. Segment and offset have 48 bits each.
func (s signer) mac(dst []byte, at Position, data []byte) []byte {
	var nonce [12]byte
	binary.BigEndian.PutUint64(nonce[4:], uint64(at.Offset))
	binary.BigEndian.PutUint32(nonce[:], uint32(at.Segment>>16))
	binary.BigEndian.PutUint16(nonce[4:], uint16(at.Segment))
	return s.gcm.Seal(dst, nonce[:], nil, data)
}

// marker is the tag of nothing, at an offset where no frame lies.
func (s signer) marker(segment uint64) []byte {
	return s.mac(nil, Position{segment, -1}, nil)[:markerSize]
}

// sign fills in the header of a frame that will lie at that position, in a file of at least that size.
func (s signer) sign(frame []byte, at Position, last bool, fileSize int64) {
	n := uint64(min(fileSize/sector, 1<<sectorsBits-1))<<lengthBits | uint64(len(frame)-headerSize)
	if last {
		n |= lastFrame
	}
	binary.BigEndian.PutUint64(frame[shapeAt:], n)
	copy(frame, s.marker(at.Segment))
	copy(frame[markerSize:], s.mac(nil, at, frame[shapeAt:]))
}

// genuine reports whether the frame's tag is the one that sign gave it at that position.
func (s signer) genuine(frame []byte, at Position) bool {
	return bytes.Equal(frame[markerSize:shapeAt], s.mac(nil, at, frame[shapeAt:]))
}

// parseHeader reads a header, which is not to be believed until its frame is found genuine.
func parseHeader(header []byte) (marker []byte, _ shape) {
	n := binary.BigEndian.Uint64(header[shapeAt:])
	return header[:markerSize], shape{
		length: int64(n & (1<<lengthBits - 1)), last: n&lastFrame != 0,
		fileSize: int64(n>>lengthBits&(1<<sectorsBits-1)) * sector,
	}
}
