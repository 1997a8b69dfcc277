# The manual's runs for 0.5.0

`testing/manual/run` follows [operations](../docs/operations.md) and [recovery](../docs/recovery.md) from the release archive, with TLS and under load. After each procedure it adds a hypervisor,
binds and revokes a port, and reboots every controller. Each run had three or four cores, which it filled. A cell gives the last commit at which that run passed.

| Procedure | Calm | With `--kill` |
| --- | --- | --- |
| deploy | `c86b7cc2` | never: the script starts its kills afterwards |
| certificates | stopped for time twice, after `sign` (`c86b7cc2`) and after `add` (`f7db756e`) | `c86b7cc2` |
| resize | `c86b7cc2` | `c86b7cc2`, within the upgrade |
| upgrade from 0.4.0, going back once | `fd1d42e1` | `c86b7cc2` |
| upgrade from 0.3.0 | `49c6d7f2` | the upgrade passed at `c86b7cc2`; stopped for time before the checks that follow it |
| replace | `fd1d42e1`, of a leader of 0.4.0 | before `f7db756e` |
| grow | `c86b7cc2` | `fd1d42e1` |
| twin | before `f7db756e` | before `f7db756e` |
| twin_keep_first | `49c6d7f2` | not run |
| trust | before `f7db756e` | before `f7db756e` |
| lose_disks | `f0df1f5b`, in mid-upgrade | before `f7db756e` |
| go_back | `f0df1f5b` | before `f7db756e` |
| put_back | `49c6d7f2` | not run |
| go_on_from_absent | `f0df1f5b` | not run |
| restore | `fd1d42e1`, in mid-upgrade | `c86b7cc2`, in mid-upgrade |
| restore_twice, restore_elsewhere | before `f7db756e` | `c86b7cc2` |

The runs of `c86b7cc2` had that change without a few others that were merged just before it.
The whole table takes about 70 minutes on four cores, and was not run on one commit. Labelling the interfaces of 0.2.0 is in no run.

With real taps and open connections, `stories.py upgrade` and `upgrade_killed` passed from 0.4.0 and from 0.3.0 at `ab40fb96`, and lost none of 166,000 datagrams.

## What failed

| Run | Cause |
| --- | --- |
| `begin_upgrade restore`, from 0.4.0 | [The older tier disowned a new switch](bugs/older-tier-disowns-switch-after-restore.md) |
| `--kill 5 grow` | [`members set` gave up on a member that restarted](bugs/members-set-gives-up-on-restarting-member.md) |
| `go_on_from_absent` | [A rebooted member hid the doubt](bugs/rebooted-member-hides-doubt.md) |
| deploy, from 0.3.0 | The script's `ovsdb-server` lacked the options that `ovs-ctl` gives it, so 0.3.0's listener never opened |
| `begin_upgrade`, from 0.3.0 | A hypervisor that only the new manual had attached never had a port up. The old tier needs 0.3.0's database listener, which the manual now says |

`tern_input_unserved_logical_shards` was suspected of staying at 1 beside a tier of 0.3.0. The run now checks both such gauges after each step, and that passed.
