#include "actions.h"

enum { GOTO_TABLE = 1, APPLY_ACTIONS = 4 };
enum {
    OUTPUT = 0, PUSH_MPLS = 19, POP_MPLS = 20, DEC_TTL = 24, SET_FIELD = 25, COPY_FIELD = 28,
    METER = 29, EXTENSION = 0xffff
};
enum {
    NOTE = 8, MULTIPATH = 10, RESUBMIT = 14, OUTPUT_FIELD = 15, PUSH = 27, POP = 28,
    CONJUNCTION = 34, CT = 35, NAT = 36, CONTROLLER = 37, CLONE = 42, CT_CLEAR = 43,
    CHECK_LENGTH = 49
};
enum { CT_COMMIT = 1, CT_FORCE = 2 };
enum access { READ, WRITE };

#define FIRST_RESERVED_PORT 0xfffffff8u
#define MAX_DEPTH 16

struct context {
    struct buffer *out;
    const struct match *match;
    unsigned depth;
};

static enum error format_list(struct context, const uint8_t *at, size_t length);

static void put_labelled(struct buffer *out, const char *label, uint64_t number)
{
    put_string(out, label);
    put_decimal(out, number);
}

static enum error format_field(struct context context, enum field_index field, enum access access)
{
    if (!match_satisfies(context.match, fields[field].prerequisite)) {
        return ACTION_INCONSISTENT;
    }
    if (access == WRITE && !(fields[field].flags & WRITABLE)) {
        return ACTION_BAD_SET_ARGUMENT;
    }
    put_string(context.out, field == IN_PORT ? "in_port_oxm" : fields[field].name);
    return OK;
}

static enum error format_slice(struct context context, const uint8_t *header, unsigned offset,
                               unsigned bits, enum access access)
{
    enum field_index field = field_find(get32(header));
    if (field == FIELD_COUNT) {
        return MATCH_BAD_FIELD;
    }
    if (bits == 0 || offset + bits > fields[field].bits) {
        return ACTION_BAD_SET_LENGTH;
    }
    TRY(format_field(context, field, access));
    put_string(context.out, "[");
    if (bits != fields[field].bits) {
        put_decimal(context.out, offset);
        put_labelled(context.out, "..", offset + bits - 1);
    }
    put_string(context.out, "]");
    return OK;
}

/* A slice whose offset and width share 16 bits. */
static enum error format_packed(struct context context, const uint8_t *header, unsigned packed)
{
    return format_slice(context, header, packed >> 6, (packed & 63) + 1, READ);
}

static enum error format_output(struct buffer *out, uint32_t port)
{
    static const char *const reserved[] = {
        "in_port", "table", "normal", "flood", "all", "controller", "local"
    };
    if (port < 0xff00) {
        put_labelled(out, "output:", port);
    } else if (port >= FIRST_RESERVED_PORT && port != ANY) {
        put_string(out, reserved[port - FIRST_RESERVED_PORT]);
    } else {
        return ACTION_BAD_PORT;
    }
    return OK;
}

static enum error format_set_field(struct context context, const uint8_t *at, size_t length)
{
    struct term term;
    if (term_read(at + 4, length - 4, &term) != OK || !term.mask) {
        return ACTION_BAD_SET_TYPE;
    }
    if (term.field == IN_PORT) {
        return ACTION_BAD_SET_ARGUMENT;
    }
    put_string(context.out, "set_field:");
    term_format(context.out, &term);
    put_string(context.out, "->");
    return format_field(context, term.field, WRITE);
}

static enum error format_ct(struct context context, const uint8_t *at, size_t length)
{
    unsigned flags = get16(at + 10);
    if (flags == CT_FORCE || flags > (CT_COMMIT | CT_FORCE) || get16(at + 22)) {
        return ACTION_BAD_ARGUMENT;
    }
    if (!match_satisfies(context.match, IS_IP)) {
        return ACTION_INCONSISTENT;
    }
    put_string(context.out, flags & CT_FORCE ? "ct(commit,force," : flags ? "ct(commit," : "ct(");
    if (at[18] != ALL_TABLES) {
        put_labelled(context.out, "table=", at[18]);
        put_string(context.out, ",");
    }
    put_string(context.out, "zone=");
    if (get32(at + 12)) {
        TRY(format_packed(context, at + 12, get16(at + 16)));
    } else {
        put_decimal(context.out, get16(at + 16));
    }
    if (length > 24) {
        put_string(context.out, ",exec(");
        TRY(format_list(context, at + 24, length - 24));
        put_string(context.out, ")");
    }
    put_string(context.out, ")");
    return OK;
}

static enum error format_nat(struct buffer *out, const uint8_t *at, size_t length)
{
    unsigned flags = get16(at + 12);
    put_string(out, "nat");
    if (!flags && !get16(at + 14)) {
        return OK;
    }
    if (length != 24 || (flags != 1 && flags != 2) || get16(at + 14) != 1) {
        return ACTION_BAD_ARGUMENT;
    }
    put_string(out, flags == 1 ? "(src=" : "(dst=");
    term_format(out, &(struct term) {IP_SRC, get32(at + 16), UINT32_MAX});
    put_string(out, ")");
    return OK;
}

/* It must hash the source MAC, modulo the links. */
static enum error format_multipath(struct context context, const uint8_t *at)
{
    unsigned packed = get16(at + 26);
    if (get16(at + 10) || get16(at + 16) || get32(at + 20)) {
        return ACTION_BAD_ARGUMENT;
    }
    put_labelled(context.out, "multipath(eth_src,", get16(at + 12));
    put_labelled(context.out, ",modulo_n,", get16(at + 18) + 1u);
    put_string(context.out, ",0,");
    TRY(format_slice(context, at + 28, packed >> 6, (packed & 63) + 1, WRITE));
    put_string(context.out, ")");
    return OK;
}

static void put_dotted(struct buffer *out, const uint8_t *at, size_t length)
{
    static const char hex[] = "0123456789abcdef";
    for (size_t i = 0; i < length; i++) {
        put_string(out, (char[]) {hex[at[i] >> 4], hex[at[i] & 15], i + 1 < length ? '.' : 0, 0});
    }
}

/* It must have an id and then a note, and nothing else. */
static enum error format_controller(struct buffer *out, const uint8_t *at, size_t length)
{
    if (length < 32 || get32(at + 16) != 0x10008 || get16(at + 24) != 3 || get16(at + 26) < 5
        || length - 24 - get16(at + 26) >= 8) {
        return ACTION_BAD_ARGUMENT;
    }
    put_labelled(out, "controller(id=", get16(at + 20));
    put_string(out, ",userdata=");
    put_dotted(out, at + 28, get16(at + 26) - 4u);
    put_string(out, ")");
    return OK;
}

static enum error format_extension(struct context context, const uint8_t *at, size_t length)
{
    struct buffer *out = context.out;
    if (length < 16) {
        return ACTION_BAD_LENGTH;
    }
    if (get32(at + 4) != NICIRA_VENDOR) {
        return ACTION_BAD_VENDOR;
    }
    switch (get16(at + 8)) {
    case RESUBMIT:
        put_labelled(out, "resubmit(,", at[12]);
        put_string(out, ")");
        return get16(at + 10) == (FIRST_RESERVED_PORT & 0xffff) ? OK : ACTION_BAD_ARGUMENT;
    case OUTPUT_FIELD:
        put_string(out, "output:");
        return format_packed(context, at + 12, get16(at + 10));
    case PUSH:
    case POP: {
        bool pop = get16(at + 8) == POP;
        put_string(out, pop ? "pop:" : "push:");
        return length < 24 ? ACTION_BAD_LENGTH
            : format_slice(context, at + 12, get16(at + 10), get16(at + 16), pop ? WRITE : READ);
    }
    case CONJUNCTION:
        put_labelled(out, "conjunction(", get32(at + 12));
        put_labelled(out, ",", at[10] + 1u);
        put_labelled(out, "/", at[11]);
        put_string(out, ")");
        return OK;
    case CT:
        return length < 24 ? ACTION_BAD_LENGTH : format_ct(context, at, length);
    case NAT:
        return format_nat(out, at, length);
    case MULTIPATH:
        return length < 32 ? ACTION_BAD_LENGTH : format_multipath(context, at);
    case CONTROLLER:
        return format_controller(out, at, length);
    case CHECK_LENGTH:
        put_labelled(out, "check_pkt_larger(", get16(at + 10));
        put_string(out, ")->");
        return length < 24 ? ACTION_BAD_LENGTH
                           : format_slice(context, at + 14, get16(at + 12), 1, WRITE);
    case CLONE:
        put_string(out, "clone(");
        TRY(format_list(context, at + 16, length - 16));
        put_string(out, ")");
        return OK;
    case NOTE:
        put_string(out, "note:");
        put_dotted(out, at + 10, length - 10);
        return OK;
    case CT_CLEAR:
        put_string(out, "ct_clear");
        return OK;
    default:
        return ACTION_BAD_TYPE;
    }
}

static enum error format_action(struct context context, const uint8_t *at, size_t length)
{
    switch (get16(at)) {
    case OUTPUT:
        return length == 16 ? format_output(context.out, get32(at + 4)) : ACTION_BAD_LENGTH;
    case DEC_TTL:
        put_string(context.out, "dec_ttl");
        return match_satisfies(context.match, IS_IP) ? OK : ACTION_INCONSISTENT;
    case PUSH_MPLS:
    case POP_MPLS:
        put_string(context.out, get16(at) == PUSH_MPLS ? "push_mpls:" : "pop_mpls:");
        term_format(context.out, &(struct term) {ETH_TYPE, get16(at + 4), UINT16_MAX});
        return OK;
    case METER:
        put_labelled(context.out, "meter:", get32(at + 4));
        return OK;
    case SET_FIELD:
        return format_set_field(context, at, length);
    case COPY_FIELD:
        if (length < 24) {
            return ACTION_BAD_LENGTH;
        }
        put_string(context.out, "move:");
        TRY(format_slice(context, at + 12, get16(at + 6), get16(at + 4), READ));
        put_string(context.out, "->");
        return format_slice(context, at + 16, get16(at + 8), get16(at + 4), WRITE);
    case EXTENSION:
        return format_extension(context, at, length);
    default:
        return ACTION_BAD_TYPE;
    }
}

/* The length of the action or instruction that starts here, or 0 if it is impossible. */
static size_t item_length(const uint8_t *at, const uint8_t *end)
{
    size_t length = end - at < 8 ? 0 : get16(at + 2);
    return length % 8 == 0 && length <= (size_t) (end - at) ? length : 0;
}

static enum error format_list(struct context context, const uint8_t *start, size_t length)
{
    if (context.depth++ > MAX_DEPTH) {
        return ACTION_BAD_ARGUMENT;
    }
    for (const uint8_t *at = start, *end = start + length; at < end; at += length) {
        length = item_length(at, end);
        if (!length) {
            return ACTION_BAD_LENGTH;
        }
        if (at != start) {
            put_string(context.out, ",");
        }
        TRY(format_action(context, at, length));
    }
    return OK;
}

enum error actions_format(struct buffer *out, const uint8_t *instructions, size_t length,
                          unsigned table, const struct match *match)
{
    size_t start = out->size;
    for (const uint8_t *at = instructions, *end = at + length; at < end; at += length) {
        length = item_length(at, end);
        if (!length) {
            return INSTRUCTION_BAD_LENGTH;
        } else if (get16(at) == APPLY_ACTIONS && at == instructions) {
            TRY(format_list((struct context) {out, match, 0}, at + 8, length - 8));
        } else if (get16(at) != GOTO_TABLE || at + length != end) {
            return INSTRUCTION_UNSUPPORTED;
        } else if (at[4] <= table || at[4] == ALL_TABLES) {
            return INSTRUCTION_BAD_TABLE;
        } else {
            put_labelled(out, out->size == start ? "goto_table:" : ",goto_table:", at[4]);
        }
    }
    if (out->size == start) {
        put_string(out, "drop");
    }
    return OK;
}
