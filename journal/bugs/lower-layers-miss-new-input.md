# Saved changes were not installed once the logical controllers knew no living input controller

Status: fixed

**Found by** the tester of the known bugs.

**How it showed.** Two input controllers were replaced, the lower layers were not restarted, and the one member that they knew crashed. A change got 200, and never reached its switch.

**Cause.** Chassis controllers learned the voters from the input layer, but logical controllers dialed only those in their cluster file.

**Fix.** Each input controller names the voters on its group streams, and a logical controller also listens to those that its file does not list. The first version dialed every address that was named, and so went past a proxy that the file gave for a known member; `SplitGroupTest` showed that.

**Test.** `ChoosingSendersTest.aSenderThatIsNotInTheFileIsFollowedOnceAnotherHasNamedIt`, which failed without the fix.

**Cost.** One new stream frame, which is sent only to logical controllers that know feature level 6. One that restarts still needs a living member in its file.
