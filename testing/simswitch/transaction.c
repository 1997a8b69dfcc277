#include "transaction.h"

#include <stdlib.h>

#include "actions.h"
#include "log.h"
#include "monitor.h"

#define FLOW_MOD_BYTES 48
#define MAX_STEPS (4 * 1000 * 1000)

/* Leaves room for the headers of a dump. */
#define MAX_FLOW_MOD_BYTES (MAX_MESSAGE_BYTES - 256)

enum command { ADD = 0, MODIFY = 1, MODIFY_STRICT = 2, DELETE = 3, DELETE_STRICT = 4 };
enum { CHECK_OVERLAP = 2 };

/* An add with this cookie takes that of the rule it replaces. */
#define NO_COOKIE UINT64_MAX

struct step {
    struct rule *rule; /* Owned by the step until a commit hands it to the table. */
    uint64_t cookie_mask;
    size_t text_start;
    size_t text_length;
    uint32_t xid;
    enum command command;
    bool check_overlap;
    bool names_group; /* No group exists, which Open vSwitch finds only at the commit. */
};

/* One rule put in the table or taken out. A modification puts in a rule that no step owns. */
struct edit {
    struct rule *rule;
    struct step *step;
    enum event event;
    bool replaced;
    size_t text_start;
    size_t text_length;
};

volatile sig_atomic_t refusing_rules;

/* The edits of the commit under way. */
static struct buffer edits;

#define COUNT(buffer, type) ((buffer).size / sizeof(type))
#define ITEM(buffer, type, i) ((type *) (buffer).data + (i))

static enum error check_header(const uint8_t *message)
{
    unsigned table = message[24], command = message[25];
    if (command > DELETE_STRICT) {
        return FLOW_BAD_COMMAND;
    }
    if (table == ALL_TABLES && command != DELETE) {
        return FLOW_BAD_TABLE;
    }
    if (table > LAST_TABLE && command == ADD) {
        return REQUEST_FORBIDDEN;
    }
    if (get32(message + 26) && command == ADD) {
        return FLOW_BAD_TIMEOUT;
    }
    if (command != ADD && (get32(message + 36) != ANY || get32(message + 40) != ANY)) {
        return REQUEST_BAD_PORT;
    }
    return OK;
}

/* Whether the instructions are just one group action. */
static bool names_group(const uint8_t *instructions, size_t length)
{
    return length == 16 && get32(instructions) == 0x00040010
        && get32(instructions + 8) == 0x00160008;
}

/* Appends the rule's entry in the log, and checks its actions. */
static enum error format_rule(struct buffer *texts, const struct rule *rule,
                              const struct match *match)
{
    if (rule->table != VERSION_TABLE) {
        log_format_key(texts, rule, match);
        put_string(texts, " actions=");
    }
    return actions_format(texts, rule->bytes + rule->match_length,
                          (size_t) (rule->length - rule->match_length), rule->table, match);
}

enum error transaction_add(struct transaction *transaction, const uint8_t *message)
{
    size_t length = get16(message + 2);
    if (length < FLOW_MOD_BYTES + 8 || length > MAX_FLOW_MOD_BYTES) {
        return REQUEST_BAD_LENGTH;
    }
    if (COUNT(transaction->steps, struct step) == MAX_STEPS) {
        return BUNDLE_TOO_MANY_MESSAGES;
    }
    struct match match;
    TRY(match_read(message + FLOW_MOD_BYTES, length - FLOW_MOD_BYTES, &match));
    TRY(check_header(message));

    struct buffer *texts = &transaction->texts;
    struct step step = {
        .cookie_mask = get_number(message + 16, 8),
        .text_start = texts->size,
        .xid = get32(message + 4),
        .command = message[25],
        .check_overlap = get16(message + 44) & CHECK_OVERLAP,
    };
    const uint8_t *instructions = message + FLOW_MOD_BYTES + match_bytes(message + FLOW_MOD_BYTES);
    length = step.command < DELETE ? (size_t) (message + length - instructions) : 0;
    step.rule = rule_create(message[24], get16(message + 30), get_number(message + 8, 8), &match,
                            instructions, length);
    step.names_group = names_group(instructions, length);
    if (step.command < DELETE && !step.names_group) {
        enum error error = format_rule(texts, step.rule, &match);
        if (error != OK) {
            texts->size = step.text_start;
            free(step.rule);
            return error;
        }
        step.text_length = texts->size - step.text_start;
    }
    put_bytes(&transaction->steps, &step, sizeof step);
    return OK;
}

static void remove_rule(struct step *step, struct rule *rule, bool replaced)
{
    table_remove(rule);
    struct edit edit = {.rule = rule, .step = step, .event = REMOVED, .replaced = replaced};
    put_bytes(&edits, &edit, sizeof edit);
}

static void insert_rule(struct edit edit, struct rule *old)
{
    if (old) {
        edit.rule->logged = old->logged;
        remove_rule(edit.step, old, true);
    }
    table_insert(edit.rule);
    put_bytes(&edits, &edit, sizeof edit);
}

static bool overlaps_another(const struct rule *rule)
{
    struct filter same_table = {.table = rule->table};
    struct match match, other_match;
    rule_match(rule, &match);
    for (struct rule *other = NULL; (other = table_next(other, &same_table));) {
        if (other->priority == rule->priority) {
            rule_match(other, &other_match);
            if (match_overlaps(&match, &other_match)) {
                return true;
            }
        }
    }
    return false;
}

/* As in Open vSwitch, overlap is not checked when a rule with the very same key exists. */
static enum error add(struct step *step)
{
    if (step->names_group) {
        return ACTION_BAD_GROUP;
    }
    struct rule *old = table_find(step->rule);
    if (!old && step->check_overlap && overlaps_another(step->rule)) {
        return FLOW_OVERLAP;
    }
    if (old && step->rule->cookie == NO_COOKIE) {
        step->rule->cookie = old->cookie;
    }
    insert_rule((struct edit) {step->rule, step, ADDED, false, step->text_start, step->text_length},
                old);
    return OK;
}

static enum error modify(struct step *step, struct rule *old, struct buffer *texts)
{
    if (step->names_group) {
        return ACTION_BAD_GROUP;
    }
    struct match match;
    rule_match(old, &match);
    const struct rule *given = step->rule;
    struct rule *rule = rule_create(old->table, old->priority, old->cookie, &match,
                                    given->bytes + given->match_length,
                                    (size_t) (given->length - given->match_length));
    bool same = rule->length == old->length && !memcmp(rule->bytes, old->bytes, old->length);
    size_t start = texts->size;
    enum error error = format_rule(texts, rule, &match);
    if (same || error != OK) {
        free(rule);
        return error;
    }
    insert_rule((struct edit) {rule, step, MODIFIED, false, start, texts->size - start}, old);
    return OK;
}

/* Lists the rules that a modification or deletion is about. */
static void select_rules(const struct step *step, struct buffer *selected)
{
    struct rule *rule = NULL;
    if (step->command == MODIFY_STRICT || step->command == DELETE_STRICT) {
        rule = table_find(step->rule);
        if (rule && !((rule->cookie ^ step->rule->cookie) & step->cookie_mask)) {
            put_bytes(selected, &rule, sizeof rule);
        }
        return;
    }
    struct filter filter = {step->rule->table, step->rule->cookie, step->cookie_mask, {0}};
    rule_match(step->rule, &filter.match);
    while ((rule = table_next(rule, &filter))) {
        put_bytes(selected, &rule, sizeof rule);
    }
}

static enum error apply(struct step *step, struct buffer *texts)
{
    static struct buffer selected;
    /* Like a full table. Open vSwitch never begins to reject a kind of add that it has taken. */
    if (refusing_rules && step->rule->table < VERSION_TABLE) {
        return FLOW_FORBIDDEN;
    }
    if (step->command == ADD) {
        return add(step);
    }
    buffer_consume(&selected, selected.size);
    select_rules(step, &selected);
    for (size_t i = 0; i < COUNT(selected, struct rule *); i++) {
        struct rule *rule = *ITEM(selected, struct rule *, i);
        if (step->command < DELETE) {
            TRY(modify(step, rule, texts));
        } else {
            remove_rule(step, rule, false);
        }
    }
    return OK;
}

static void roll_back(void)
{
    for (size_t i = COUNT(edits, struct edit); i-- > 0;) {
        struct edit *edit = ITEM(edits, struct edit, i);
        (edit->event == REMOVED ? table_insert : table_remove)(edit->rule);
        if (edit->event == MODIFIED) {
            free(edit->rule);
        }
    }
}

/* Logs the net effect, so a reader may apply all deletions and then all additions. */
static void log_edits(const struct buffer *texts)
{
    for (size_t i = 0; i < COUNT(edits, struct edit); i++) {
        struct edit *edit = ITEM(edits, struct edit, i);
        if (edit->event == REMOVED && !edit->replaced && edit->rule->logged) {
            log_deleted(edit->rule);
        }
    }
    for (size_t i = 0; i < COUNT(edits, struct edit); i++) {
        struct edit *edit = ITEM(edits, struct edit, i);
        if (edit->event != REMOVED && edit->rule->installed) {
            log_added(edit->rule, texts->data + edit->text_start, edit->text_length);
            edit->rule->logged = true;
        }
    }
    log_write();
}

/* Tells the monitors, hands inserted rules to the table, and frees those that left it. */
static void settle_edits(const struct buffer *writer)
{
    for (size_t i = 0; i < COUNT(edits, struct edit); i++) {
        struct edit *edit = ITEM(edits, struct edit, i);
        if (!edit->replaced) {
            monitor_event(edit->event, edit->rule, writer, edit->step->xid);
        }
        if (edit->event == ADDED) {
            edit->step->rule = NULL;
        } else if (edit->event == REMOVED) {
            free(edit->rule);
        }
    }
    monitor_flush();
}

enum error transaction_commit(struct transaction *transaction, const struct buffer *writer,
                              uint32_t *failed_xid)
{
    enum error error = OK;
    for (size_t i = 0; error == OK && i < COUNT(transaction->steps, struct step); i++) {
        struct step *step = ITEM(transaction->steps, struct step, i);
        *failed_xid = step->xid;
        error = apply(step, &transaction->texts);
    }
    if (error == OK) {
        log_edits(&transaction->texts);
        settle_edits(writer);
    } else {
        roll_back();
    }
    buffer_consume(&edits, edits.size);
    return error;
}

void transaction_clear(struct transaction *transaction)
{
    for (size_t i = 0; i < COUNT(transaction->steps, struct step); i++) {
        free(ITEM(transaction->steps, struct step, i)->rule);
    }
    buffer_consume(&transaction->steps, transaction->steps.size);
    buffer_consume(&transaction->texts, transaction->texts.size);
}

void transaction_free(struct transaction *transaction)
{
    transaction_clear(transaction);
    buffer_free(&transaction->steps);
    buffer_free(&transaction->texts);
}
