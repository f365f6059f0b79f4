package worker

import (
	"bytes"
	"errors"
	"strconv"
)

// labelBytes begin a query and its result: the numbers of the frame, of the step in that, and of the query.
const labelBytes = 12

var errOutOfStep = errors.New("it answered or asked for another turn than it was given")

// takeSteps sends a frame of steps, has read answer their queries, and returns the answers to the first few.
//
// All that comes back names its frame and its step. Order alone proves nothing: an exception can leave a frame in
// the pipe, and each actor would then save the state of the one before it.
func (c *Conn) takeSteps(lines [][]byte, read func(step int, query []byte) []byte) ([][]byte, error) {
	c.frames++
	err := c.Send(KindSteps, append([][]byte{numberBytes(c.frames)}, lines...)...)
	for err == nil {
		var kind Kind
		var content []byte
		kind, content, err = c.Receive()
		frame, rest, numbered := cutNumber(content)
		switch {
		case err != nil:
		case numbered && frame != c.frames:
			err = errOutOfStep
		case kind == KindSteps && numbered:
			return cutAnswers(rest)
		case kind == KindRead && len(content) >= labelBytes:
			step, _, _ := cutNumber(rest)
			err = c.Send(KindRead, content[:labelBytes], read(int(step), content[labelBytes:]))
		default:
			err = errGarbled
		}
	}
	return nil, err
}

// cutAnswers wants at least one line, and each to begin with its step's number.
func cutAnswers(text []byte) ([][]byte, error) {
	answers, rest := cutLines(text, bytes.Count(text, []byte{'\n'}))
	if len(answers) == 0 || len(rest) > 0 {
		return nil, errGarbled
	}
	var buffer [20]byte
	for i, line := range answers {
		step, answer, _ := bytes.Cut(line, []byte{'\t'})
		if !bytes.Equal(step, strconv.AppendInt(buffer[:0], int64(i+1), 10)) {
			return nil, errOutOfStep
		}
		answers[i] = answer
	}
	return answers, nil
}
