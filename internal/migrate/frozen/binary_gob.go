package frozen

import "bytes"

// maxGobHeader is how many bytes of its own, such as a version, a form may have before a gob.
const maxGobHeader = 8

// gobValueBytes returns how many bytes of a form are the values of a gob, or 0 if it is none.
//
// The rest describes types, and numbers them in the order in which the process first used them. So the
// same program writes the same value in other bytes after a restart. But it takes as many of these, unless it has lost some.
func gobValueBytes(form []byte) int {
	_, size := cutGob(form)
	return size
}

// cutGob returns the gob in a form, and its [gobValueBytes].
func cutGob(form []byte) (stream []byte, size int) {
	for header := range min(maxGobHeader+1, len(form)) {
		if size := valuesOfGob(form[header:]); size > 0 {
			return form[header:], size
		}
	}
	return nil, 0
}

// gobHeader returns what a form has before its gob, but for the length of that, which differs between processes.
func gobHeader(form []byte) []byte {
	stream, _ := cutGob(form)
	header := form[:len(form)-len(stream)]
	if sized := sizedFormAt(form, stream, len(header)); stream != nil && sized != nowhere {
		return form[:sized.start]
	}
	return header
}

// changesHeader reports whether two gobs come after other bytes, such as flags. Four or more may be a checksum of the gob, or a time.
func changesHeader(form, stored []byte) bool {
	is, was := gobHeader(form), gobHeader(stored)
	return len(is) != len(was) || len(was) < 4 && !bytes.Equal(is, was)
}

// valuesOfGob reads a stream of messages. Each has its length, and then a type's number, which is negative for a description.
func valuesOfGob(stream []byte) (size int) {
	for first := true; len(stream) > 0; first = false {
		length, rest := gobNumber(stream)
		if length == 0 || length > uint64(len(rest)) {
			return 0
		}
		number, body := gobNumber(rest[:length])
		if negative := number&1 == 1; (first || negative) && !describesType(number, body) {
			return 0
		} else if !negative {
			size += len(body)
		}
		stream = rest[length:]
	}
	return size
}

// describesType tells a description from the bytes of a handwritten form. A program's types are numbered from 64.
// Each is described by one of seven kinds of struct, whose first field is a struct too, and a struct ends with 0.
func describesType(number uint64, body []byte) bool {
	return number&1 == 1 && number>>1 >= 63 && len(body) > 4 && 1 <= body[0] && body[0] <= 7 && body[1] == 1 && bytes.HasSuffix(body, []byte{0, 0})
}

// gobNumber reads a byte below 128, or the negated count of the bytes that follow. It returns 0 for anything else.
func gobNumber(data []byte) (number uint64, rest []byte) {
	if data[0] < 128 {
		return uint64(data[0]), data[1:]
	}
	count := 256 - int(data[0])
	if count > 8 || count >= len(data) {
		return 0, nil
	}
	for _, b := range data[1 : 1+count] {
		number = number<<8 | uint64(b)
	}
	return number, data[1+count:]
}
