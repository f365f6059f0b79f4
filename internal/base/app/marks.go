package app

import "bytes"

// Unmarked returns stored JSON without its stamp, and without the spaces and tabs that say what Go type a string came from.
// They are no part of the value, and another release may place them differently. So nothing that
// must be the same for equal JSON, such as a call's key, may see them. The result may be data itself.
func Unmarked(data []byte) []byte {
	data = Unstamped(data)
	if !bytes.Contains(data, []byte(` "`)) && bytes.IndexByte(data, '\t') < 0 {
		return data
	}
	bare := make([]byte, 0, len(data))
	quoted, escaped := false, false
	for _, c := range data {
		switch {
		case escaped:
			escaped = false
		case c == '"':
			quoted = !quoted
		case quoted:
			escaped = c == '\\'
		case c == ' ' || c == '\t':
			continue
		}
		bare = append(bare, c)
	}
	return bare
}

// WithoutMemberMarks returns stored JSON without the tabs that follow the names of members. No string can have a bare tab.
func WithoutMemberMarks(data []byte) []byte {
	for bytes.Contains(data, []byte("\t:")) {
		data = bytes.ReplaceAll(data, []byte("\t:"), []byte(":"))
	}
	return data
}

// Unmark takes marks, by one of the two functions above, from all but the state, which may not be JSON.
func (o *Output) Unmark(strip func([]byte) []byte) {
	o.Reply = strip(o.Reply)
	for i := range o.Sends {
		o.Sends[i].Body = strip(o.Sends[i].Body)
	}
	for i := range o.Rows {
		o.Rows[i].Value = strip(o.Rows[i].Value)
	}
	for i, t := range o.Timers {
		if o.Timers[i].Body = strip(t.Body); t.Call != nil {
			t.Call.Request = strip(t.Call.Request)
		}
	}
}
