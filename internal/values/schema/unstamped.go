package schema

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A value that was saved before cluster version 7 has no stamp, and nor has a reply that a client reads. It is held to
// all that its JSON shows, and to its marks, as a stamped one is. In place of the [rules] it has this one guess.

// looksRenamed is for an object that has a member for which its struct has no field, and that has some number of the
// struct's required ones. A release that had only added fields would still write all of those.
func (f *fitting) looksRenamed(n *node, required int) bool {
	return required < n.required && !f.writerWasPlainStruct()
}

// writerWasPlainStruct reports whether [rules] has told a rename from an addition in the object that has just been read.
func (f *fitting) writerWasPlainStruct() bool {
	s := f.writerHere()
	return s != nil && s.pointee().kind == kindStruct && !s.pointee().code
}

// AsOfVersion3 returns what [EncodeState] has written, without what cluster version 4 added to that.
func AsOfVersion3(data []byte) []byte {
	form, digests := cutDigests(data)
	if len(form) == len(data) {
		return withoutMemberMarks(data)
	}
	data = bytes.Clone(form)
	for entry := range slices.Chunk(digests, digestEntry) {
		if !bytes.Equal(entry[1:], vacancyEntry(0)[1:]) {
			data = append(data, entry...)
		}
	}
	return append(binary.BigEndian.AppendUint16(data, uint16((len(data)-len(form))/digestEntry)), digestMagic...)
}

// withoutMemberMarks returns stored JSON without the tabs that follow the names of members. No string can have a bare tab.
func withoutMemberMarks(data []byte) []byte {
	for bytes.Contains(data, []byte("\t:")) {
		data = bytes.ReplaceAll(data, []byte("\t:"), []byte(":"))
	}
	return data
}
