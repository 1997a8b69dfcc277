"""Shows that the judge can fail: each corruption of a run's evidence must break the promise it names."""

import copy
import json

import registers
import views
from api import queue_full
from record import SECOND

OF_RECORD, OF_LOG = [], []


def breaks(promise, corruptions):
    return lambda corrupt: corruptions.append((promise, corrupt))


def middle(items):
    items = list(items)
    return items[len(items) // 2]


def acknowledged(history):
    return middle(change for change in history.order["busy0"] if change.acks)


def each_copy(history, group):
    return [entry[-1] for page in history.lines["groups"] for entry in page.groups if entry[0] == group]


def good_read(history):
    return middle(read for read in history.lines["read"] if read.status == 200 and read.register == "busy0")


@breaks("saved", OF_RECORD)
def lose_a_change(history, arrivals):
    change = acknowledged(history)
    for changes in each_copy(history, change.group):
        changes.remove([change.number, change.ops])


@breaks("one-order", OF_RECORD)
def fork_a_group(history, arrivals):
    page = copy.deepcopy(middle(history.lines["groups"]))
    page.groups[0][1] += 1
    history.lines["groups"].append(page)


@breaks("all-or-nothing", OF_RECORD)
def read_half_a_change(history, arrivals):
    read, first = good_read(history), history.order["busy0"][0]
    read.ports[-1] = registers.ports(first.number, read.tenant, first.places[read.tenant])[-1]


@breaks("not-applied", OF_RECORD)
def apply_a_refused_change(history, arrivals):
    for send in acknowledged(history).sends:
        send.status, send.group = 503, None


@breaks("linearizable", OF_RECORD)
def read_one_change_behind(history, arrivals):
    read = good_read(history)
    done = [change for change in history.order["busy0"] if change.acks and change.acks[0].end < read.start]
    read.ports = registers.ports(done[-2].number, read.tenant, done[-2].places[read.tenant])
    read.revisions = [done[-2].acks[0].revision]


@breaks("linearizable", OF_RECORD)
def ignore_if_revision(history, arrivals):
    acknowledged(history).if_revision = history.order["busy0"][0].acks[0].revision


@breaks("idempotent", OF_RECORD)
def commit_twice(history, arrivals):
    change = acknowledged(history)
    for changes in each_copy(history, change.group + 1):
        changes.append([change.number, change.ops])


@breaks("idempotent", OF_RECORD)
def answer_a_retry_otherwise(history, arrivals):
    middle(change for change in history.committed() if len(change.acks) > 1).acks[-1].digest += 1


@breaks("tokens", OF_RECORD)
def accept_a_revoked_token(history, arrivals):
    middle(use for use in history.lines["token"] if use.status == 401).status = 200


def answer_within(history, state):
    window, read = middle(history.windows(state)), good_read(history)
    read.node, read.start, read.end = window.nodes[0], window.start, window.end


@breaks("no-majority", OF_RECORD)
def answer_alone(history, arrivals):
    answer_within(history, "minority")


@breaks("safe-return", OF_RECORD)
def answer_from_an_old_disk(history, arrivals):
    answer_within(history, "unproven")


@breaks("bounded-delay", OF_RECORD)
def arrive_late(history, arrivals):
    excuses = history.windows("outage") + history.windows("stalled")
    in_time = lambda change: change.acks and all(time < change.sends[0].start + 10 * SECOND for time in [
        change.acks[0].end, *(arrivals[switch].get(change.group, float("inf")) for switch in change.affected)])
    change = middle(change for change in history.order["busy0"] if change.style == "insistent" and in_time(change) and not any(
        window.start <= change.sends[0].start + 11 * SECOND and change.sends[0].start < window.end for window in excuses))
    arrivals[min(change.affected)][change.group] = change.sends[0].start + 10 * SECOND + 1


@breaks("load-delay", OF_RECORD)
def never_save_a_change_of_the_load(history, arrivals):
    loads = history.lines["load"]
    loads.append(middle(loads)._replace(group=None))


@breaks("load-delay", OF_RECORD)
def answer_the_load_late(history, arrivals):
    loads = history.lines["load"]
    loads.append(loads[-1]._replace(answered=loads[-1].answered + 11 * SECOND))


@breaks("idempotent", OF_RECORD)
def give_a_revision_for_nothing(history, arrivals):
    history.lines["same"][-1].revision += 1


@breaks("pending", OF_RECORD)
def wait_for_nobody(history, arrivals):
    send = middle(send for send in history.lines["send"] if send.group and send.waited and send.installed)
    send.installed, send.pending = False, []


@breaks("installed", OF_RECORD)
def say_installed_early(history, arrivals):
    change = middle(change for change in history.order["busy0"] if change.acks and change.acks[0].installed)
    arrivals[min(change.affected)][change.group] = change.acks[0].end + 1


@breaks("events", OF_RECORD)
def repeat_an_event(history, arrivals):
    """The very first, since a later one may be from a time in which the manual allows repeats."""
    page = next(page for page in history.lines["events"] if page.events)
    page.events.insert(0, page.events[0])


@breaks("events", OF_RECORD)
def skip_an_event(history, arrivals):
    [page for page in history.lines["events"] if page.events][-1].events.pop()


def view_of(history, how):
    """A switch with nothing of a register looks the same after many changes, so such a view cannot be made stale."""
    return middle(view for view in history.lines["view"] if view.how == how and view.status == 200 and view.change
                  and ("a switch's" not in how or view.switch in registers.span(view.change.places)))


def view_the_past(history, how):
    """Moves a view to after the next two changes to its register."""
    view = view_of(history, how)
    later = [change for change in history.order[view.register] if change.acks and change.sends[0].start > view.end]
    view.start, view.end = later[1].acks[0].end + 1, later[1].acks[0].end + 2


for way in views.WEIGHTS:
    def stale(history, arrivals, how=way):
        view_the_past(history, how)
    stale.__name__ = f"a stale view: {way}"
    breaks("views", OF_RECORD)(stale)


@breaks("linearizable", OF_RECORD)
def say_a_changed_list_is_the_same(history, arrivals):
    read = middle(read for read in history.lines["read"] if read.status == 304 and read.register == "busy0")
    read.start = read.end = history.lines["end"][0].time


def lock_call(history, status, wanted):
    return middle(call for call in history.lines["lock call"] if call.status == status and not call.dry and wanted(call))


def has_one_tag(call):
    return call.header and call.bases != "*" and len(call.bases) == 1 and not call.weak


@breaks("conditions", OF_RECORD)
def let_two_writers_win(history, arrivals):
    winner = lock_call(history, 200, lambda call: call.header == "If-Match" and has_one_tag(call) and call.number)
    second = copy.copy(winner)
    second.number, second.seen = 10**9, None
    history.lines["lock call"].append(second)
    for page in history.lines["groups"]:
        for entry in page.groups:
            if winner.number in entry[-2]:
                entry[-2].append(second.number)


@breaks("conditions", OF_RECORD)
def create_what_exists(history, arrivals):
    winner = lock_call(history, 200, lambda call: call.header == "If-Match" and call.method == "PUT")
    for call in history.lines["lock call"]:
        if call.number == winner.number:
            call.header, call.bases, call.weak = "If-None-Match", "*", False


@breaks("conditions", OF_RECORD)
def refuse_a_write_that_was_applied(history, arrivals):
    lock_call(history, 200, lambda call: call.number).status = 412


@breaks("conditions", OF_RECORD)
def say_an_old_tag_is_current(history, arrivals):
    call = lock_call(history, 304, has_one_tag)
    call.start = call.end = history.lines["end"][0].time


@breaks("conditions", OF_RECORD)
def reuse_a_tag(history, arrivals):
    first = lock_call(history, 200, lambda call: call.seen)
    lock_call(history, 200, lambda call: call.lock == first.lock and call.seen not in (None, first.seen)).tag = first.tag


@breaks("dry-runs", OF_RECORD)
def leave_a_ghost(history, arrivals):
    middle(line for line in history.lines["rehearsal"] if line.ports).ports.append(["ghost-1", "10.0.255.1"])


@breaks("dry-runs", OF_RECORD)
def use_up_an_address(history, arrivals):
    real = [line for line in history.lines["rehearsal"] if line.what == "real" and line.ports]
    real[0].ports[0][1] = real[1].ports[0][1]


@breaks("refusals", OF_RECORD)
def omit_retry_after(history, arrivals):
    middle(send for send in history.lines["send"] if send.status == 429).retry_after = None


@breaks("refusals", OF_RECORD)
def refuse_again_when_told_to_return(history, arrivals):
    returns = [change.sends for change in history.order["limited"] if len(change.sends) == 2]
    for refused, again in [middle(returns), *returns]:
        if queue_full(refused):
            again.status, again.detail, again.retry_after = 429, refused.detail, refused.retry_after


@breaks("refusals", OF_RECORD)
def ask_for_a_wait_past_the_bound(history, arrivals):
    send = copy.copy(history.order["busy0"][0].sends[0])
    send.status, send.group, send.detail, send.retry_after = 429, None, "", "10"
    history.lines["send"].append(send)


@breaks("not-applied", OF_RECORD)
def apply_a_throttled_change(history, arrivals):
    for send in middle(history.order["limited"]).sends:
        send.status, send.group, send.detail, send.retry_after = 429, None, "", "1"


@breaks("installed", OF_RECORD)
def say_a_large_change_is_installed_early(history, arrivals):
    change = middle(change for change in history.order["bulky"] if change.ballast and change.acks)
    change.acks[0].installed = True
    arrivals[min(change.affected)][change.group] = change.acks[0].end + 1


@breaks("installed", OF_RECORD)
def forget_a_wrong_table(history, arrivals):
    window = middle(history.windows("spoilt"))
    middle(ask for ask in history.lines["ask"] if window.start <= ask.start <= ask.end <= window.end and ask.status == 200
           and history.changes[ask.number].register == "roaming").installed = True


def quick_repair(history):
    return [wrong for wrong in history.lines["wrong"] if wrong.how != "restart" and 0 <= wrong.end - wrong.start < SECOND][0]


@breaks("repairs", OF_RECORD)
def repair_late_and_say_nothing(history, arrivals):
    wrong = quick_repair(history)
    wrong.end = wrong.start + 5 * SECOND
    for line in history.lines["status"]:
        line.listed = ""


@breaks("repairs", OF_RECORD)
def never_repair(history, arrivals):
    wrong = copy.copy(quick_repair(history))
    wrong.switch, wrong.end = "another", float("inf")
    history.lines["wrong"].append(wrong)
    for line in history.lines["status"]:
        line.listed = getattr(line, "listed", "") + f"<{wrong.switch}>"


@breaks("status", OF_RECORD)
def call_a_dead_switch_good(history, arrivals):
    window = middle(history.windows("silent"))
    middle(line for line in history.lines["status"]
           if line.status == 200 and window.start + 2 * SECOND < line.start < line.end < window.end).listed = ""


@breaks("status", OF_RECORD)
def call_a_group_installed_early(history, arrivals):
    middle(line for line in history.lines["status"] if line.status == 200).installed = max(history.groups)


@breaks("status", OF_RECORD)
def trace_rules_that_no_switch_has(history, arrivals):
    view = middle(view for view in history.lines["view"] if view.installed and view.change and view.change.ends_group)
    arrivals[view.change.places[view.tenant][0]][view.change.group] = view.end + 1


@breaks("pending", OF_RECORD)
def omit_a_pending_switch(history, arrivals):
    send = middle(send for send in history.lines["send"] if send.group and isinstance(send.pending, list)
                  and history.changes[send.number].affected)
    switch = min(history.changes[send.number].affected)
    send.pending, arrivals[switch][send.group] = [name for name in send.pending if name != switch], send.end + 1


def sure_status(history):
    return middle(line for line in history.lines["status"] if line.status == 200 and not line.at_least)


@breaks("figures", OF_RECORD)
def give_an_old_group_as_the_newest(history, arrivals):
    sure_status(history).committed = 1


@breaks("figures", OF_RECORD)
def count_an_unsent_change_as_saved(history, arrivals):
    sure_status(history).committed = max(history.groups)


@breaks("figures", OF_RECORD)
def leave_a_figure_out_unmarked(history, arrivals):
    sure_status(history).installed = None


@breaks("figures", OF_RECORD)
def claim_an_outage_in_a_calm(history, arrivals):
    [line for line in history.lines["status"] if line.status == 200][0].at_least = True


@breaks("figures", OF_RECORD)
def say_a_switch_is_not_behind(history, arrivals):
    line, switch = sure_status(history), min(history.order["still0"][0].affected)
    line.lags[switch], arrivals[switch] = 0, {}


def bullied(history, register):
    window = middle(history.windows("bullied"))
    return [change for change in history.order[register] if change.acks and window.start < change.sends[0].start < window.end]


@breaks("fair", OF_RECORD)
def hold_up_a_tenant_on_other_switches(history, arrivals):
    change = middle(bullied(history, "apart"))
    arrivals[min(change.affected)][change.group] = change.sends[0].start + SECOND + 1


@breaks("fair", OF_RECORD)
def refuse_a_modest_tenant(history, arrivals):
    send = copy.copy(middle(bullied(history, "beside")).sends[0])
    send.status, send.group, send.detail, send.retry_after = 429, None, "", "1"
    history.lines["send"].append(send)


@breaks("fair", OF_RECORD)
def starve_a_bully(history, arrivals):
    for change in bullied(history, "bully0"):
        change.acks[0].end = history.lines["end"][0].time


def edit_a_bundle(lines, edit):
    index = middle(i for i, line in enumerate(lines) if "eth_dst=0a:00:" in line.partition('"add"')[2]
                   and "eth_dst=0a:00:" in line.partition('"add"')[0])
    bundle = json.loads(lines[index])
    edit(bundle)
    lines[index] = json.dumps(bundle)


@breaks("prefix", OF_LOG)
def drop_one_added_rule(lines):
    edit_a_bundle(lines, lambda bundle: bundle["add"].remove(next(filter(registers.fact, bundle["add"]))))


@breaks("prefix", OF_LOG)
def keep_one_deleted_rule(lines):
    edit_a_bundle(lines, lambda bundle: bundle["del"].remove(next(filter(registers.fact, bundle["del"]))))


@breaks("prefix", OF_LOG)
def write_again_within_a_group(lines):
    index = middle(i for i, line in enumerate(lines) if '"add"' in line)
    bundle = json.loads(lines[index])
    lines.insert(index + 1, json.dumps({**bundle, "from": bundle["to"], "del": [], "add": ["table=9,priority=9 actions=drop"]}))


@breaks("forward-only", OF_LOG)
def go_back(lines):
    edit_a_bundle(lines, lambda bundle: bundle.update(to=bundle["from"] - 1))


@breaks("never-flushed", OF_LOG)
def remove_a_base_rule(lines):
    edit_a_bundle(lines, lambda bundle: bundle["del"].append("table=10,priority=0"))


@breaks("delivered", OF_LOG)
def stop_halfway(lines):
    del lines[len(lines) // 2:]
