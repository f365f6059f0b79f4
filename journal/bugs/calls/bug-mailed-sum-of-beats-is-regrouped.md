# After a restore, mail for a sum of beats charged too little

`mailed_sum_of_beats_is_regrouped`.

**Who found it.** A review.

**How it showed.** Two lost beats had been paid. One piece of mail stood for three, and its call had the key of a single beat.

**The cause.** Only a summed turn's own calls were in doubt.

**The fix.** While calls are held or unsettled, such a turn marks the scope of its mail, unless the receiver gets a message for each beat. The mark is handed on, and parks calls as `sum_of_beats`. A sum in a further timer's body is not seen.

**Test.** `TestMailForASumOfBeatsIsHeldAfterARestore`.

**Cost.** More calls need `calls retry --doubt sum_of_beats` after a loss. It takes cluster version 14.
