# Import applied the rows of a damaged gzip file

`corrupt_gzip_is_imported`.

**Who found it.** An independent tester.

**How it showed.** One changed bit booked payments with other amounts and keys, and used up their ids. Only then did the command report the checksum.

**The cause.** The text was streamed, and the checksum comes last.

**The fix.** The input is unpacked once before anything is sent. A pipe is kept meanwhile, in memory up to 64 MiB and then in a temporary file. A file that is cut short is refused whole too, since damage can look like that.

**Test.** `TestNothingIsReadOfADamagedGzip`.

**Cost.** It is unpacked twice, and a gzipped pipe sends nothing until it has ended.
