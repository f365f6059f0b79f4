package program

// A handler that names a time zone must work on a machine or in an image that has none: its
// error would refuse the message for good. Go prefers the machine's own zones where there are any.
import _ "time/tzdata"
