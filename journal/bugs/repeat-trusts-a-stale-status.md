# A repeated command could report success by a stale status

Status: fixed

**Found by** the tester of the operator's tools, in the code.

**How it showed.** `tern drain --wait` found its work saved, and exited with 0 while that change was not installed. It took a status from a controller that was behind, which a stand-in for the API gave.

**Cause.** The command read a list, to bring a controller up to date, and then took the newest group from the status. The two requests can go to different controllers, and a status needs no majority.

**Fix.** The group comes from the list's own cursor. A status that has not come so far excuses no switch either.

**Test.** `PartialWorkTest.aRepeatWaitsForWhatIsSavedThoughTheStatusIsStale`, which fails without the fix.
