package api

// EraseMessage erases the actor that it is sent to. Every type has it, and no program can declare it.
// It also names the skipped sequel of a call that was pending at an erasure.
const EraseMessage = "$erase"
