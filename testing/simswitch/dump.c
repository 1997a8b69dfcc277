#include "dump.h"

#include "monitor.h"
#include "pool.h"
#include "reply.h"
#include "table.h"

#define FLOW_REQUEST_BYTES 48
#define ENTRY_BYTES 24
#define TABLE_FEATURES_BYTES 64

enum { FLOW_DESCRIPTIONS = 1, TABLE_FEATURES = 12, PORT_DESCRIPTIONS = 13 };

/* An ofp_stats that says no age, no packets and no bytes. */
static const uint8_t counters[40] = {
    0, 0, 0, 40, 0x80, 0x02, 0, 8, [16] = 0x80, 0x02, 4 << 1, 8, [28] = 0x80, 0x02, 5 << 1, 8
};

static size_t begin_part(struct buffer *out, const uint8_t *request)
{
    size_t start = reply_begin(out, MULTIPART_REPLY, get32(request + 4));
    put_number(out, 2, get16(request + 8));
    put_zeros(out, 6);
    return start;
}

static size_t entry_bytes(const struct rule *rule)
{
    return ENTRY_BYTES + rule->length + sizeof counters;
}

static void put_entry(struct buffer *out, const struct rule *rule)
{
    put_number(out, 2, entry_bytes(rule));
    put_zeros(out, 2);
    put_number(out, 1, rule->table);
    put_zeros(out, 1);
    put_number(out, 2, rule->priority);
    put_zeros(out, 8); /* Timeouts, flags and importance. */
    put_number(out, 8, rule->cookie);
    put_bytes(out, rule->bytes, rule->match_length);
    put_bytes(out, counters, sizeof counters);
    put_bytes(out, rule->bytes + rule->match_length, rule->length - rule->match_length);
}

static void put_part(struct dump *dump, struct buffer *out)
{
    size_t start = begin_part(out, dump->request);
    for (; dump->done < COUNT(dump->rules, struct rule *); dump->done++) {
        const struct rule *rule = *ITEM(dump->rules, struct rule *, dump->done);
        if (out->size - start + entry_bytes(rule) > MAX_MESSAGE_BYTES) {
            set_number(out->data + start + 10, 2, MORE_FOLLOWS);
            reply_end(out, start);
            return;
        }
        put_entry(out, rule);
    }
    reply_end(out, start);
    buffer_free(&dump->rules);
    dump->done = 0;
}

void dump_continue(struct dump *dump)
{
    if (dump->rules.size && !dump->ahead.size) {
        put_part(dump, &dump->ahead);
    }
}

void dump_free(struct dump *dump)
{
    buffer_free(&dump->rules);
    buffer_free(&dump->ahead);
}

static enum error dump_rules(const uint8_t *request, struct buffer *out, struct dump *dump)
{
    size_t length = get16(request + 2);
    if (length < FLOW_REQUEST_BYTES) {
        return REQUEST_BAD_LENGTH;
    }
    if (get32(request + 20) != ANY || get32(request + 24) != ANY) {
        return REQUEST_BAD_PORT;
    }
    struct filter filter = {
        request[16], get_number(request + 32, 8), get_number(request + 40, 8), {0}
    };
    TRY(match_read(request + FLOW_REQUEST_BYTES, length - FLOW_REQUEST_BYTES, &filter.match));

    memcpy(dump->request, request, sizeof dump->request);
    table_select(&filter, &dump->rules);
    do { /* An own rule may be freed by the next commit. */
        put_part(dump, out);
    } while (dump->rules.size && !pool_has(*ITEM(dump->rules, struct rule *, dump->done)));
    if (dump->rules.size) {
        buffer_free(&dump->ahead);
        dump->ahead = *out;
        *out = (struct buffer) {0};
    }
    return OK;
}

/* ovs-ofctl asks for the tables' names, and takes no empty list: here is table 0, unnamed. */
static void describe_tables(const uint8_t *request, struct buffer *out)
{
    size_t start = begin_part(out, request);
    put_number(out, 2, TABLE_FEATURES_BYTES);
    put_zeros(out, TABLE_FEATURES_BYTES - 2);
    reply_end(out, start);
}

enum error dump_answer(const uint8_t *request, struct buffer *out, struct dump *dump)
{
    if (get16(request + 2) < MULTIPART_BYTES) {
        return REQUEST_BAD_LENGTH;
    }
    switch (get16(request + 8)) {
    case FLOW_DESCRIPTIONS:
        return dump_rules(request, out, dump);
    case FLOW_MONITOR:
        TRY(monitor_request(request, out));
        reply_end(out, begin_part(out, request));
        return OK;
    case TABLE_FEATURES:
        describe_tables(request, out);
        return OK;
    case PORT_DESCRIPTIONS:
        reply_end(out, begin_part(out, request));
        return OK;
    default:
        return REQUEST_BAD_MULTIPART;
    }
}
