package codec

import "google.golang.org/protobuf/encoding/protowire"

// CutField finds the first field of a number in a message. If there is none,
// all of data is before it, and value is nil.
func CutField(data []byte, number protowire.Number) (before, value, after []byte, err error) {
	for rest := data; len(rest) > 0; {
		if head, size := shortField(rest); size > 0 {
			if uint64(rest[0]) == protowire.EncodeTag(number, protowire.BytesType) {
				return data[:len(data)-len(rest)], rest[head:size], rest[size:], nil
			}
			rest = rest[size:]
			continue
		}
		field, typ, n := protowire.ConsumeTag(rest)
		if n < 0 {
			return nil, nil, nil, protowire.ParseError(n)
		}
		size := protowire.ConsumeFieldValue(field, typ, rest[n:])
		if size < 0 {
			return nil, nil, nil, protowire.ParseError(size)
		}
		if field == number && typ == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(rest[n:])
			return data[:len(data)-len(rest)], value, rest[n+size:], nil
		}
		rest = rest[n+size:]
	}
	return data, nil, nil, nil
}

// shortField measures the first field, and what comes before its bytes. It knows only the commonest forms, in
// which protowire would spend most of the time on calls: a tag of one byte, and then a number or a size of up to two.
// For any other, and any that is malformed, the size is zero.
func shortField(data []byte) (head, size int) {
	if len(data) < 3 || data[0] < 1<<3 || data[0] >= 0x80 || data[1]&data[2] >= 0x80 {
		return 0, 0
	}
	n, head := int(data[1]), 2
	if n >= 0x80 {
		n, head = n&0x7f|int(data[2])<<7, 3
	}
	switch typ := protowire.Type(data[0] & 7); {
	case typ == protowire.VarintType:
		return head, head
	case typ == protowire.BytesType && head+n <= len(data):
		return head, head + n
	}
	return 0, 0
}
