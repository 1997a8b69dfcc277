# The last checks of 0.5.0

The product's code last changed in `5065ba82`, which has had [the full CI](#the-full-ci) and [a timing](figures-0.7.0.md#what-050s-fixes-cost). The other runs are of `e6df9cde`, and were not repeated after the later fixes. Most shared the machine with others.
The [manual's runs](manual-runs.md), the [bound's](bound.md) and the [kernel's](open-faults.md#never-tried) are of earlier commits.

| Check | Result |
| --- | --- |
| `testing/record`, seeds 7411 and 7412 | passed, with 1,643 and 3,253 changes |
| The testers' 142 scripts for the bugs of 0.4.0 | 137 passed and none failed. Five could not set their case up, and gave no verdict |
| 30 of the earlier scripts for the bugs of 0.3.0 | passed. Those for hypervisors, and most that need a machine of their own, were not run |
| Six of `stories.py`'s stories with real packets under faults | passed, and nothing crossed tenants |
| `tools/upgrade-test` from 0.3.0 | passed |
| `tools/upgrade-test` from 0.4.0 | One run ended before the upgrade, as 0.4.0 gave a 429 to a request that the script does not repeat. A second passed |
| `stories.py upgrade` from 0.4.0 | passed, and lost none of 26,898 datagrams |
| `stories.py upgrade` from 0.3.0 | **failed.** It lost none of 27,264 datagrams, but missed one of 6,633 messages on a TCP connection that went on. Most likely [its socket was full](story-losses.md), which the harness ignored |

## The audit at full size

**It failed, in both runs** of `python3 testing/audit --seed 7401`. The first had 24 cores of a busy machine, and the second all 32 of a quiet one. Each reached about 20 of the deck's 33 faults, and caught all 59 corruptions of its evidence.
Every promise about saved data, order, retries, tokens, the switches' tables and `installed` held in both. These did not:

| Promise | On 24 busy cores | On 32 quiet cores |
| --- | --- | --- |
| The audit's own changes take at most 10 s | 5 breaks, up to 11.2 s, after all controllers were killed | held |
| So do the load's 880,354 | 2,341 breaks; 46 were not saved | [47 breaks; 19 were not saved](bugs/changes-miss-the-bound-after-outages.md) |
| An edit by hand is repaired or reported within 2 s | held | [one took 8.7 s](bugs/edit-in-takeover-goes-unreported.md) |
| The status lists every switch that is wrong or behind | 5 omissions, of switches over 3 s behind after all controllers were killed; [a likely cause](bugs/late-news-hides-switches-behind.md) was fixed later | 30 omissions; those that were looked at were of that edit |

0.4.0 was not run with this seed, so it is not known whether these faults are new.

## The full CI

It passed at `5065ba82` in 1,478 s, with 2,084 tests passed and 33 skipped beside `OverloadTest`. Only documents have changed since.
