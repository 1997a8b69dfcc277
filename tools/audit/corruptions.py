"""Shows that the judge can fail: each corruption of a run's evidence must break the promise it names."""

import copy
import json

import registers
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
    change = history.order["busy0"][0]
    arrivals[min(change.affected)][change.group] = change.sends[0].start + 10 * SECOND + 1


@breaks("installed", OF_RECORD)
def say_installed_early(history, arrivals):
    change = middle(change for change in history.order["busy0"] if change.acks and change.acks[0].installed)
    arrivals[min(change.affected)][change.group] = change.acks[0].end + 1


@breaks("events", OF_RECORD)
def repeat_an_event(history, arrivals):
    page = middle(page for page in history.lines["events"] if page.events)
    page.events.append(page.events[0])


@breaks("events", OF_RECORD)
def skip_an_event(history, arrivals):
    [page for page in history.lines["events"] if page.events][-1].events.pop()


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


@breaks("forward-only", OF_LOG)
def go_back(lines):
    edit_a_bundle(lines, lambda bundle: bundle.update(to=bundle["from"] - 1))


@breaks("never-flushed", OF_LOG)
def remove_a_base_rule(lines):
    edit_a_bundle(lines, lambda bundle: bundle["del"].append("table=30,priority=0"))


@breaks("delivered", OF_LOG)
def stop_halfway(lines):
    del lines[len(lines) // 2:]
