# Bulk commands

## The problem

To load a million actors took a program of one's own and 166 s, to read them 88 s, and to send each a fix 142 s. The goal was a command for each, under 20 s, that resumes without repeats.

## How an import resumes

People edit a file between two runs: the first run has just told them which lines are bad.

| An id made of | Fails when |
| --- | --- |
| The file's name and the line's number | A line is added or the sheet is sorted: all later fees are charged again. |
| A hash of the line, and a count of equal ones | An applied amount is corrected: both are charged. Next month's equal fee is dropped. |
| **What the user says names the event** | That field is edited. Chosen. Any other change to an applied line gets `id_reused`. |

So there is no default, unless the message declares its id. For files with no ids, `--id NAME` gives each actor one message. Two equal rows would then pass for a repeat, so the command remembers its keys and calls the second a bad line.

A file of progress, with a hash for each block of lines, was considered. It would skip lines that a forced recovery has lost since. Sending everything again is always right, and a million repeats take 11 to 15 s.
The price is that under a low `--rate` a second run takes as long as the first.

An import is sent `InOrder`, since after an edit the repeats are no replay. That gives one actor 430 to 500 lines a second. With `--any-order` the same 5,000 lines took 0.14 s, and not 10 to 12.

## Export

The feed's copy needs a feed, which most types lack. Its reader on the hosts does not, so `GET /v1/states/TYPE` is a route over that, with the list's cursors.
The shared cursor lets the command list a page that has failed, read its actors one by one, and name the one that cannot be shown.

One reader took 15.3 s for a million, since the command and the host waited for each other. Eight, each on its own range of slices, take 7.8 to 8.7 s. The lines are then in no order.
An export does need a file of progress. That has a checksum of the lines so far, and is not moved past an actor that was left out.

## Figures

`bench/bulk.sh`: a million new actors, random ids, three nodes without TLS and the command all on four cores of a busy machine. Every run checked each actor's state. There was no run on a quiet machine.
The earlier figures were of other programs, on five nodes with TLS and three cores, so they are not like for like.

| | Seconds, in each run | Of CPU in the command |
| --- | --- | --- |
| `import` of CSV | 16.4, 18.9, 19.0, 16.3 | 9 to 13 |
| The same again | 11.0, 12.4, 11.7, 15.3 | 8 to 11 |
| `send-all` | 16.3, 19.5, 13.5, 15.4 | 7 to 9 |
| `export` | 15.3 with one reader; 8.1, 8.7, 7.8 | 5 to 6 |

Four cores for 17 s are 68 µs a message, of which the command has 10. So the rest of the way is the engine's.

## Files as people save them

A cell's type comes from the message's schema, and never from its looks. Of 182 variants of three sample files, none was misread: each gave the same values, was passed on as typed for the node to judge, or got an error.
Three refusals were needless, and are gone: `900.0` for an integer, `1234,5`, and times as databases write them.
Files whose lines end in CR alone are still refused, as are integers with an exponent, behind which a spreadsheet may have dropped digits.

A row with too many cells is bad even if those are empty: `1,234` unquoted, before an empty note, would be a fee of 1 with the note 234.

The first progress bar showed the bytes read, and stood at 100% for seconds, since the client buffers over 100,000 messages. It is now scaled by the share that has been answered.
