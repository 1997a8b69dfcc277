# A rebooted member that had a saved change, and reached no witness, was outvoted after 10 s

Status: fixed

**Found by** the author of [the fix for rolled-back machines](reachable-member-is-outvoted-by-a-rollback.md).

**How it showed.** a and b saved a change, and b was rolled back with its memory. a rebooted and reached no witness. b and c reached one that lacked the receipt. They waited 10 s for a, elected one of themselves, and the change was gone.

**Cause.** A rebooted member leads nobody until it has heard a witness, and only its own links counted.

**Fix.** While there is no leader, a member that hears a witness passes the receipts on to a peer whose pongs say that it waits for one. It first hears all its witnesses anew, since the first to answer may have lost its folder.
The peer weighs them as if a witness had shown them, and still tries its own witnesses before it stands. 0.7.0 never says that it waits, and so never gets the new frame.

| Option | Outcome |
| --- | --- |
| Wait with no end | Built first. It stopped a sound cluster for good after a loss of power |
| Pass on only the word that a witness has answered | Not built. A receipt can refute the rebooted member's log and not the speaker's |
| **Pass on the receipts** | As strong as hearing that witness. A member that reaches one itself waits for nothing more |

**Tests.** In `WitnessedTest`: `whatTheOthersHearFromAWitnessLetsItLead` and `whatTheyHearCanAlsoRefuteIt`. `tools/mutants 1 relaying-receipts`.
