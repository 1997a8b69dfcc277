# Can a newcomer find the way?

A model that had not seen the project started from the README and the architecture page. It read only, and built nothing.

It found where a change is admitted, saved, compiled, written and confirmed. **The pages were not enough to add a field to a port.** It checked its list against two earlier fields, and stumbled here:

| Stumble | Mend |
| --- | --- |
| The architecture sent every field through `Port` and `RewriteEstimate` | It now says that only one with rules goes there |
| Nothing led from `SwitchControl` to `BundleWriter` | The table names `JobRun` |
| The short way, for a field with no rules, came last | It comes first |
| A note with no `.since` passes `SchemaTest` | The page warns of it. The test is unchanged |
| A new note's text would escape the tenant's limit | The page names `Notes.of` and `Notes.weight` |
| The test of exports and the manual were left out | They are listed |
| Ids were said to end at 56, and `locked` has 57 | They end at 62 |
| "Run `tools/make-fixture`" left out its other steps | They are given |
| It could not tell whether the top level was released | The page points to the changelog |

Nobody has tried the mended pages, or really added a field by them.
