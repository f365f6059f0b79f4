# A renamed file was in neither release

`renamed_file_is_in_neither_release`, and `pinned_file_has_the_next_releases_size`, which has its cause.

**Who found it.** An independent tester.

**How it showed.** A deploy renamed a file, and a new worker that listed its folder and asked `is_file` loaded it under neither name.

**The cause.** The listing was the pin's, and the status the disk's.

**The fix.** The pin has the status of each file that was read or listed, and gives it for those that have changed or gone.

**Test.** `TestThePinOfDataLeavesASoundProgramWorking`.

**Cost.** A status for each entry of a listed folder.
