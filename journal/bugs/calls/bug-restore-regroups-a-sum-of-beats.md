# After a restore, a call for a sum of beats charged too little

`restore_regroups_a_sum_of_beats`.

**Who found it.** A review of what the journal had admitted.

**How it showed.** A lost turn had called for one beat. The restored timer called for three under the same name, and the bank repeated its receipt for one.

**The cause.** Nothing shows how lost turns grouped a timer's beats. It was listed as beyond any fix, since parking would also stop the programs that rightly call once for each beat.

**The fix.** While calls are held or unsettled, a turn that has more beats than calls to a service has those calls parked as `sum_of_beats`. A turn with a call for each beat is left alone. A sum that goes by mail to another actor is not seen, and the manual still advises against it.

**Test.** `TestCallForASumOfBeatsIsHeldAfterARestore`.

**Cost.** A timer that calls once however many beats it has needs `calls retry --doubt sum_of_beats` after a loss. It takes cluster version 14.
