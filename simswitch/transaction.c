#include "transaction.h"

#include <stdlib.h>

#include "actions.h"
#include "log.h"

#define FLOW_MOD_BYTES 48
#define MAX_STEPS (4 * 1000 * 1000)

/* Leaves room for the headers of a dump. */
#define MAX_FLOW_MOD_BYTES (MAX_MESSAGE_BYTES - 256)

enum command { ADD = 0, DELETE = 3, DELETE_STRICT = 4 };
enum { CHECK_OVERLAP = 2 };

struct step {
    struct rule *rule; /* Owned by the step until a commit hands it to the table. */
    uint64_t cookie_mask;
    size_t text_start;
    size_t text_length;
    uint32_t xid;
    enum command command;
    bool check_overlap;
};

/* One edit of the table: an insertion if there is a step, otherwise a removal. */
struct edit {
    struct rule *rule;
    struct step *step;
    bool replaced;
};

volatile sig_atomic_t refusing_rules;

/* The edits of the commit under way. */
static struct buffer edits;

#define COUNT(buffer, type) ((buffer).size / sizeof(type))
#define ITEM(buffer, type, i) ((type *) (buffer).data + (i))

static enum error check_header(const uint8_t *message)
{
    unsigned table = message[24], command = message[25];
    if (command != ADD && command != DELETE && command != DELETE_STRICT) {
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
    return refusing_rules && table != VERSION_TABLE ? FLOW_FORBIDDEN : OK;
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
    length = step.command == ADD ? (size_t) (message + length - instructions) : 0;
    step.rule = rule_create(message[24], get16(message + 30), get_number(message + 8, 8), &match,
                            instructions, length);
    if (step.command == ADD) {
        if (step.rule->table != VERSION_TABLE) {
            log_format_key(texts, step.rule, &match);
            put_string(texts, " actions=");
        }
        enum error error = actions_format(texts, instructions, length, step.rule->table, &match);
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

static void remove_rule(struct rule *rule, bool replaced)
{
    table_remove(rule);
    put_bytes(&edits, &(struct edit) {.rule = rule, .replaced = replaced}, sizeof(struct edit));
}

static bool overlaps_another(const struct rule *rule)
{
    struct match match, other_match;
    rule_match(rule, &match);
    for (struct rule *other = table_next(NULL); other; other = table_next(other)) {
        if (other->table == rule->table && other->priority == rule->priority) {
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
    struct rule *old = table_find(step->rule);
    if (old) {
        step->rule->logged = old->logged;
        remove_rule(old, true);
    } else if (step->check_overlap && overlaps_another(step->rule)) {
        return FLOW_OVERLAP;
    }
    table_insert(step->rule);
    put_bytes(&edits, &(struct edit) {.rule = step->rule, .step = step}, sizeof(struct edit));
    return OK;
}

static void delete_strict(const struct step *step)
{
    struct rule *old = table_find(step->rule);
    if (old && !((old->cookie ^ step->rule->cookie) & step->cookie_mask)) {
        remove_rule(old, false);
    }
}

static void delete_loose(const struct step *step)
{
    struct filter filter = {step->rule->table, step->rule->cookie, step->cookie_mask, {0}};
    rule_match(step->rule, &filter.match);
    for (struct rule *rule = table_next(NULL), *next; rule; rule = next) {
        next = table_next(rule);
        if (rule_passes(rule, &filter)) {
            remove_rule(rule, false);
        }
    }
}

static void roll_back(void)
{
    for (size_t i = COUNT(edits, struct edit); i-- > 0;) {
        struct edit *edit = ITEM(edits, struct edit, i);
        (edit->step ? table_remove : table_insert)(edit->rule);
    }
}

/* Logs the net effect, so a reader may apply all deletions and then all additions. */
static void log_edits(const struct buffer *texts)
{
    for (size_t i = 0; i < COUNT(edits, struct edit); i++) {
        struct edit *edit = ITEM(edits, struct edit, i);
        if (!edit->step && !edit->replaced && edit->rule->logged) {
            log_deleted(edit->rule);
        }
    }
    for (size_t i = 0; i < COUNT(edits, struct edit); i++) {
        struct edit *edit = ITEM(edits, struct edit, i);
        if (edit->step && edit->rule->installed) {
            log_added(edit->rule, texts->data + edit->step->text_start, edit->step->text_length);
            edit->rule->logged = true;
        }
    }
    log_write();
}

/* Hands inserted rules to the table, and frees those that left it. */
static void settle_edits(void)
{
    for (size_t i = 0; i < COUNT(edits, struct edit); i++) {
        struct edit *edit = ITEM(edits, struct edit, i);
        if (edit->step) {
            edit->step->rule = NULL;
        } else {
            free(edit->rule);
        }
    }
}

enum error transaction_commit(struct transaction *transaction, uint32_t *failed_xid)
{
    enum error error = OK;
    for (size_t i = 0; error == OK && i < COUNT(transaction->steps, struct step); i++) {
        struct step *step = ITEM(transaction->steps, struct step, i);
        *failed_xid = step->xid;
        switch (step->command) {
        case ADD: error = add(step); break;
        case DELETE: delete_loose(step); break;
        case DELETE_STRICT: delete_strict(step); break;
        }
    }
    if (error == OK) {
        log_edits(&transaction->texts);
        settle_edits();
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
