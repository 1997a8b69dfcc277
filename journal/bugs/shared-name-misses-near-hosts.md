# A name of over 256 ports gave another network's addresses in place of the asker's own

Status: fixed

**Found by** a trial of the manual's promises on real Open vSwitch, before any release had names.

**How it showed.** 600 ports of one network and one of another shared a hostname. A guest beside that one got 256 of the others, to which it had no route.

**Cause.** The service kept the first 256 rules that the switch listed, and only then looked for the asker's network among them.

**Fix.** When a list is cut short, `SwitchBook` asks again for the asker's network alone. It does so for reverse names too.

**Test.** `ServicesTest.namesakesOnTheAskersNetworkAreFoundAmongMoreThanAnAnswerHolds`.
