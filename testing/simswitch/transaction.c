#include "transaction.h"

#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#else
#define malloc_trim(pad) (void) 0
#endif

#include "actions.h"
#include "holding.h"
#include "log.h"
#include "monitor.h"
#include "pool.h"

#define FLOW_MOD_BYTES 48
#define FETCHED_AHEAD 12
#define MANY_STEPS 4096
#define MAX_STEPS (4 * 1000 * 1000)

/* Leaves room for the headers of a dump. */
#define MAX_FLOW_MOD_BYTES (MAX_MESSAGE_BYTES - 256)

enum command { ADD = 0, MODIFY = 1, MODIFY_STRICT = 2, DELETE = 3, DELETE_STRICT = 4 };
enum { CHECK_OVERLAP = 2 };

/* An add with this cookie takes that of the rule it replaces. */
#define NO_COOKIE UINT64_MAX

/* Steps and edits are small, since hundreds of switches may each be taking 200,000 of them. */
struct step {
    struct rule *rule; /* Unless shared, owned by the step until a commit hands it to the table. */
    uint32_t xid;
    uint8_t command;
    bool check_overlap;
    bool names_group; /* No group exists, which Open vSwitch finds only at the commit. */
};

/* One rule put in the table or taken out. A modification puts in a rule that no step owns. */
struct edit {
    union {
        struct rule *rule;
        uint64_t bits;
    };
    uint32_t number; /* If the rule is shared. It spares the log a visit to the pool. */
    unsigned step : 24;
    unsigned event : 6;
    bool replaced : 1;
    bool several : 1; /* Shared rules were removed: the bits of the word that is in "number". */
};

volatile sig_atomic_t refusing_rules;

/* The edits of the commit under way, and the step that it has reached. */
static struct buffer edits;
static uint32_t current_step;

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
static enum error format_rule(struct buffer *texts, struct rule *rule, const struct match *match)
{
    rule->text_start = (uint32_t) texts->size;
    if (rule->table != VERSION_TABLE) {
        log_format_key(texts, rule, match);
        put_string(texts, " actions=");
    }
    TRY(actions_format(texts, rule->bytes + rule->match_length,
                       (size_t) (rule->length - rule->match_length), rule->table, match));
    rule->text_length = (uint32_t) texts->size - rule->text_start;
    return texts->size <= UINT32_MAX ? OK : BUNDLE_TOO_MANY_MESSAGES;
}

static void free_rule(struct rule *rule)
{
    if (!pool_has(rule)) {
        free(rule);
    }
}

/* Checks the actions of an add or a modification. An add's rule goes to the pool, if it can. */
static enum error check_actions(struct step *step, const struct match *match, struct buffer *texts)
{
    struct rule *rule = step->rule, *shared = NULL;
    bool sharable = step->command == ADD && rule->table < VERSION_TABLE && rule->cookie != NO_COOKIE;
    if (sharable) {
        shared = pool_find(rule->table, rule->priority, rule->cookie, rule->bytes, rule->length);
    }
    if (!shared) {
        TRY(format_rule(texts, rule, match));
        shared = sharable ? pool_add(rule, texts->data + rule->text_start, rule->text_length) : NULL;
        texts->size = shared ? rule->text_start : texts->size;
    }
    if (shared) {
        free(rule);
        step->rule = shared;
    }
    return OK;
}

static enum error read_rule(struct step *step, const uint8_t *message, struct buffer *texts)
{
    size_t length = get16(message + 2), kept = texts->size;
    struct match match;
    TRY(match_read(message + FLOW_MOD_BYTES, length - FLOW_MOD_BYTES, &match));
    TRY(check_header(message));

    const uint8_t *instructions = message + FLOW_MOD_BYTES + match_bytes(message + FLOW_MOD_BYTES);
    length = step->command < DELETE ? (size_t) (message + length - instructions) : 0;
    step->rule = rule_create(message[24], get16(message + 30), get64(message + 8), &match,
                             instructions, length);
    step->names_group = names_group(instructions, length);
    enum error error =
        step->command < DELETE && !step->names_group ? check_actions(step, &match, texts) : OK;
    if (error != OK) {
        texts->size = kept;
        free(step->rule);
    } else if (step->command != ADD) {
        step->rule->cookie_mask = get64(message + 16);
    }
    return error;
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
    struct step step = {
        .xid = get32(message + 4),
        .command = message[25],
        .check_overlap = get16(message + 44) & CHECK_OVERLAP,
    };
    /* If the pool has these very bytes, some switch has checked them. */
    if (step.command == ADD && check_header(message) == OK) {
        step.rule = pool_find(message[24], get16(message + 30), get64(message + 8),
                              message + FLOW_MOD_BYTES, length - FLOW_MOD_BYTES);
    }
    if (!step.rule) {
        TRY(read_rule(&step, message, &transaction->texts));
    }
    put_bytes(&transaction->steps, &step, sizeof step);
    return OK;
}

void transaction_expect(const uint8_t *message, size_t length)
{
    if (length > FLOW_MOD_BYTES && message[25] == ADD) {
        pool_expect(message[24], get16(message + 30), get64(message + 8), message + FLOW_MOD_BYTES,
                    length - FLOW_MOD_BYTES);
    }
}

static void note_removed(struct numbers gone)
{
    struct edit edit = {{.bits = gone.bits}, gone.word, current_step, REMOVED, false, true};
    put_bytes(&edits, &edit, sizeof edit);
}

/* The shared rules of an edit, if any. */
static struct numbers shared_in(const struct edit *edit)
{
    return edit->several ? (struct numbers) {edit->number, edit->bits}
        : edit->number ? numbers_of(edit->number) : (struct numbers) {0, 0};
}

static void note_edit(struct rule *rule, enum event event, bool replaced)
{
    uint32_t number = pool_has(rule) ? rule->number : 0;
    struct edit edit = {{rule}, number, current_step, event, replaced, false};
    put_bytes(&edits, &edit, sizeof edit);
}

static void remove_rule(struct rule *rule, bool replaced)
{
    table_remove(rule);
    note_edit(rule, REMOVED, replaced);
}

static void insert_rule(struct rule *rule, enum event event, struct rule *old)
{
    if (old) {
        if (!pool_has(rule)) {
            rule->logged = old->logged;
        }
        remove_rule(old, true);
    }
    table_insert(rule);
    note_edit(rule, event, false);
}

static bool overlaps_another(const struct rule *rule)
{
    struct filter same_table = {.table = rule->table};
    struct buffer others = {0};
    table_select(&same_table, &others);
    struct match match, other_match;
    rule_match(rule, &match);
    bool overlaps = false;
    for (size_t i = 0; !overlaps && i < COUNT(others, struct rule *); i++) {
        const struct rule *other = *ITEM(others, struct rule *, i);
        if (other->priority == rule->priority) {
            rule_match(other, &other_match);
            overlaps = match_overlaps(&match, &other_match);
        }
    }
    buffer_free(&others);
    return overlaps;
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
    insert_rule(step->rule, ADDED, old);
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
    enum error error = format_rule(texts, rule, &match);
    if (same || error != OK) {
        free(rule);
        return error;
    }
    insert_rule(rule, MODIFIED, old);
    return OK;
}

/* Lists the rules that a modification or deletion is about. Shared ones that a mask deletes may be
 * too many to list on a thousand switches at once, and are removed here. */
static void select_rules(const struct step *step, struct buffer *selected)
{
    const struct rule *given = step->rule;
    if (step->command == MODIFY_STRICT || step->command == DELETE_STRICT) {
        struct rule *rule = table_find(given);
        if (rule && !((rule->cookie ^ given->cookie) & given->cookie_mask)) {
            put_bytes(selected, &rule, sizeof rule);
        }
        return;
    }
    struct filter filter = {given->table, given->cookie, given->cookie_mask, {0}};
    rule_match(given, &filter.match);
    if (step->command == DELETE) {
        holding_remove_all(&filter, note_removed);
    }
    table_select(&filter, selected);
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
            remove_rule(rule, false);
        }
    }
    return OK;
}

static void roll_back(void)
{
    for (size_t i = COUNT(edits, struct edit); i-- > 0;) {
        struct edit *edit = ITEM(edits, struct edit, i);
        if (edit->several) {
            for (struct numbers left = shared_in(edit); left.bits;) {
                table_insert(pool_rule(numbers_take(&left)));
            }
            continue;
        }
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
        bool deleted = edit->event == REMOVED && !edit->replaced;
        if (deleted && shared_in(edit).bits) {
            log_deleted_shared(shared_in(edit));
        } else if (deleted && edit->rule->logged) {
            log_deleted(edit->rule);
        }
    }
    for (size_t i = 0; i < COUNT(edits, struct edit); i++) {
        struct edit *edit = ITEM(edits, struct edit, i);
        if (edit->event != REMOVED && holding_has(edit->number)) {
            log_added_shared(shared_in(edit));
        } else if (edit->event != REMOVED && edit->rule->installed) {
            log_added(edit->rule, texts);
        }
    }
    log_write();
}

/* Tells the monitors, hands inserted rules to the table, and frees those that left it. */
static void settle_edits(const struct buffer *steps, const struct buffer *writer)
{
    for (size_t i = 0; i < COUNT(edits, struct edit); i++) {
        struct edit *edit = ITEM(edits, struct edit, i);
        struct step *step = ITEM(*steps, struct step, edit->step);
        if (edit->several) {
            struct numbers left = shared_in(edit);
            while (left.bits
                   && monitor_event(REMOVED, pool_rule(numbers_take(&left)), writer, step->xid)) {
            }
            continue;
        }
        if (!edit->replaced) {
            monitor_event(edit->event, edit->rule, writer, step->xid);
        }
        if (edit->event == ADDED) {
            step->rule = NULL;
        } else if (edit->event == REMOVED) {
            free_rule(edit->rule);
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
        if (i + FETCHED_AHEAD < COUNT(transaction->steps, struct step)) {
            __builtin_prefetch(&step[FETCHED_AHEAD].rule->number);
            __builtin_prefetch(&step[FETCHED_AHEAD].rule->table);
        }
        current_step = (uint32_t) i;
        *failed_xid = step->xid;
        error = apply(step, &transaction->texts);
    }
    if (error == OK) {
        log_edits(&transaction->texts);
        settle_edits(&transaction->steps, writer);
    } else {
        roll_back();
    }
    buffer_consume(&edits, edits.size);
    return error;
}

void transaction_clear(struct transaction *transaction)
{
    size_t steps = COUNT(transaction->steps, struct step);
    for (size_t i = 0; i < steps; i++) {
        free_rule(ITEM(transaction->steps, struct step, i)->rule);
    }
    buffer_consume(&transaction->steps, transaction->steps.size);
    buffer_consume(&transaction->texts, transaction->texts.size);
    if (pool_bytes && steps >= MANY_STEPS) {
        malloc_trim(0); /* Or each switch would keep many times the memory that its table takes. */
    }
}

void transaction_free(struct transaction *transaction)
{
    transaction_clear(transaction);
    buffer_free(&transaction->steps);
    buffer_free(&transaction->texts);
}
