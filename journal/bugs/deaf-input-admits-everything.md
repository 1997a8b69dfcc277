# An input controller that heard no chassis controller admitted changes without limit

Status: fixed

**Found by** the tester of overload.

**How it showed.** It accepted three times what the layers below wrote, and accepted changes took up to 32 s.

**Cause.** Once its links had closed, it took the silence for a chassis layer with nothing loaded, which needs no backlog. That overrode the progress which the other members log in their budgets.

**Fix.** It goes by those budgets. If changes wait and no budget comes, it logs one that says it is deaf, which any member that hears answers. Only if none does for 300 ms is there taken to be nobody below.

**Test.** `SlowdownsTest.aControllerWhoseLinksBelowHaveClosedAdmitsNoMoreThanTheyWrite`, which failed without the fix.

**Cost.** When the whole chassis layer goes away, changes queue for up to a second before they are saved again.
