package keelhaul

// A handler that cannot load a time zone refuses its message for good, so every program
// carries the zones. They are used only where the machine or the image has none.
import _ "time/tzdata"
