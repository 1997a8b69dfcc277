#include "match.h"

#define OXM_MATCH 1

static enum error insert(struct match *match, struct term term)
{
    if (!term.mask) {
        return OK;
    }
    if (match_term(match, term.field).mask) {
        return MATCH_DUPLICATE_FIELD;
    }
    size_t at = match->count++;
    for (; at > 0 && match->terms[at - 1].field > term.field; at--) {
        match->terms[at] = match->terms[at - 1];
    }
    match->terms[at] = term;
    return OK;
}

static enum error add_term(struct match *match, struct term term)
{
    if (term.field < XREG0 || term.field >= CONJ_ID) {
        return insert(match, term);
    }
    enum field_index high = REG0 + 2 * (term.field - XREG0);
    TRY(insert(match, (struct term) {high, term.value >> 32, term.mask >> 32}));
    return insert(match, (struct term) {high + 1, (uint32_t) term.value, (uint32_t) term.mask});
}

enum error match_read(const uint8_t *at, size_t available, struct match *match)
{
    if (available < 8 || get16(at + 2) < 4 || match_bytes(at) > available) {
        return MATCH_BAD_LENGTH;
    }
    if (get16(at) != OXM_MATCH) {
        return MATCH_BAD_TYPE;
    }
    match->count = 0;
    const uint8_t *end = at + get16(at + 2);
    for (at += 4; at < end; at += 4 + at[3]) {
        struct term term;
        TRY(term_read(at, (size_t) (end - at), &term));
        if (!match_satisfies(match, fields[term.field].prerequisite)) {
            return MATCH_BAD_PREREQUISITE;
        }
        TRY(add_term(match, term));
    }
    return OK;
}

void match_write(struct buffer *out, const struct match *match)
{
    size_t start = out->size;
    put_number(out, 4, OXM_MATCH << 16);
    for (size_t i = 0; i < match->count; i++) {
        term_write(out, &match->terms[i]);
    }
    size_t length = out->size - start;
    set_number(out->data + start + 2, 2, length);
    put_zeros(out, padded(length) - length);
}

void match_format(struct buffer *out, const struct match *match)
{
    for (size_t i = 0; i < match->count; i++) {
        put_string(out, ",");
        put_string(out, fields[match->terms[i].field].name);
        put_string(out, "=");
        term_format(out, &match->terms[i]);
    }
}

struct term match_term(const struct match *match, enum field_index field)
{
    for (size_t i = 0; i < match->count; i++) {
        if (match->terms[i].field == field) {
            return match->terms[i];
        }
    }
    return (struct term) {field, 0, 0};
}

/* Some flag that only a valid connection has is set, or the match is +trk-inv. */
static bool is_tracked(struct term state)
{
    return state.value & 0xcf || ((state.mask & 0x30) == 0x30 && (state.value & 0x30) == 0x20);
}

/* A neighbour solicitation or advertisement. */
static bool is_discovery(const struct match *match)
{
    field_bits type = match_term(match, ICMPV6_TYPE).value;
    return (type == 135 || type == 136) && !match_term(match, ICMPV6_CODE).value;
}

bool match_satisfies(const struct match *match, enum prerequisite prerequisite)
{
    if (prerequisite == NONE) {
        return true;
    }
    uint64_t type = match_term(match, ETH_TYPE).value;
    uint64_t protocol = match_term(match, IP_PROTO).value;
    bool has_ports = !(match_term(match, IP_FRAG).value & 2);
    switch (prerequisite) {
    case IS_IPV4: return type == 0x0800;
    case IS_IPV6: return type == 0x86dd;
    case IS_IP: return type == 0x0800 || type == 0x86dd;
    case IS_TCP: return protocol == 6 && has_ports;
    case IS_UDP: return protocol == 17 && has_ports;
    case IS_ICMP: return type == 0x0800 && protocol == 1;
    case IS_ICMPV6: return type == 0x86dd && protocol == 58;
    case IS_DISCOVERY: return match_satisfies(match, IS_ICMPV6) && is_discovery(match);
    case IS_ARP: return type == 0x0806 || type == 0x8035;
    default: return is_tracked(match_term(match, CT_STATE));
    }
}

bool match_overlaps(const struct match *one, const struct match *other)
{
    for (size_t i = 0; i < one->count; i++) {
        struct term a = one->terms[i], b = match_term(other, a.field);
        if ((a.value ^ b.value) & a.mask & b.mask) {
            return false;
        }
    }
    return true;
}

bool match_covers(const struct match *wide, const struct match *narrow)
{
    for (size_t i = 0; i < wide->count; i++) {
        struct term a = wide->terms[i], b = match_term(narrow, a.field);
        if (a.mask & ~b.mask || (a.value ^ b.value) & a.mask) {
            return false;
        }
    }
    return true;
}
