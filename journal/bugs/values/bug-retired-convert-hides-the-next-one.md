# A retired conversion got the next one refused

**Who found it.** An independent tester, as `retired_convert_hides_the_next_one`.

**How it showed.** Release 3 deleted a retired `Convert`, and had another from release 2's type. The gate refused it, and said to convert.

**The cause.** That of [the conversion back](bug-convert-back-never-runs.md): release 2's own form was taken for the retired one.

**The fix.** The same.

**Test.** `TestFormThatIsJustTheWritersReadsItsValues`.

**Cost.** None.
