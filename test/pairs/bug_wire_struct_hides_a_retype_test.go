package pairs

import "testing"

// A struct with unexported fields is stored by JSON methods, which copy them to and from another struct. The stamp does not
// have that one's names and tags, and yet a field that is retyped must not be misread.
func TestBugWireStructHidesARetype(t *testing.T) {
	replay(t, 259, 2556, 2802, 5234, 20131, 22441, 23001, 25515)
}
