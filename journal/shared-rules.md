# Instruments for 200 million rules

**Problem.** A simulated switch with 200,000 rules took 30 MB, logged 24 MB for each fill, and 1.3 µs for each rule. A thousand need 30 GB, and 18 cores to take 14 million rules a second.
The checker kept two hashes for each rule on each switch, and compiled a tenant whole after each group: at 4,000 ports, half a minute of load already took minutes to judge.

## The switch

The switches of a machine map one file. The first to be sent a rule checks it, numbers it and writes its text. The others find it by its bytes, compared in full, and set a bit.
The file has no lock, since tests kill and pause switches. It says nothing of who holds what, so a restarted switch is empty, and must be sent every byte again.

`experiments/relays/simulated.py` sends 200,000 of Tern's rules, in another order to each switch. These are CPU times on a busy Xeon.

| | Fill, ms | Deletion by mask, ms | Own memory, MB |
| --- | --- | --- | --- |
| own rules | 264 | 203 | 30 |
| shared | 154 | 19 | 0.2 |
| and fetched ahead, for a whole read at once | 66 | 17 | 0.2 |
| and deleted by the word, and logged as bitmaps | 58 | 4.6 | 0.1 |

On a quiet EPYC the last row was 84 to 89 and 3.9 ms, so 14 million rules a second take 4 to 6 cores. In the whole scenario 1,000 switches have 2.2 to 2.7 GB.

- **Runs of numbers** were the first form of the log. A test with one switch gave 270 bytes for a fill, and the real run 2 to 5 MB a switch: racing switches number their own rules in between. Bitmaps do not depend on the order.
- **Writing a rule's text before publishing it** made switches that got the same bundle queue for the file, and each make a copy. Now whoever finds a rule without its text writes that.
- **Listing what a mask deletes** made a thousand processes touch 7 MB each at the same moment.
- Not built: logging a digest in place of the rules. The checker would then trust the switch's own sums.

It is off by default, since the file never frees a rule and other tools read the logs' text. `tern bench` turns it on for a giant.

## The checker

It rebuilds each table from the log as before, with a bit for each shared rule, and takes keys and hashes from the text alone.

A tenant of up to 6,000 resources is still compiled whole after each group. For a larger one, a group that only changes ports is compiled from an excerpt, before and after, by the same plain compiler.
It shares nothing with the incremental compiler. Before any other group, and every 20,000 records, the excerpts' sum must equal the difference of two whole compiles, on each switch.
An error could hide only if the product made the same one, and it vanished again before that comparison. The full scenario, with 3.7 million bundles, is judged in under a minute.

## Is it still strict?

`SharedRulesCheckTest` repeats every corruption of `CheckTest` on numbered logs, and adds four. `FidelityTest` runs both kinds of switch beside Open vSwitch. `tools/mutants` has four mutants of the checker.
Eight more were made in the switch, and `SharedRulesTest` caught each. They dropped the comparison of bytes, variants of a key, a key's one first rule, a mask's table, its undoing,
the log's net effect, its exact numbers, and the order of a dump. The switch's tests also passed with the address and undefined-behaviour sanitizers.

## Using them

With `--shared-rules`, which `tern up`, `tern bench` and `tern switches` also take, the switches of a folder keep each distinct rule once, and each has a bit for it.
A table of 200,000 rules then takes 0.2 MB in place of 30. `SharedRulesTest` compares the two kinds.

An entry of `del` or `add` may then be `[FIRST,"HEX"]`, in which bit i of digit j stands for the rule with the number FIRST + 4j + i. `shared-rules.txt` has their lines, as `NUMBER "RULE"`, and must stay beside the logs.
Only `tern check` and `tern bench` read such logs. The sparse file `shared-rules` is of use to running switches alone. Both grow with each new rule, by 300 bytes together.
