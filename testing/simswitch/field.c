#include "field.h"

#define LEGACY(n) (n)
#define NICIRA(n) (0x0001u << 7 | (n))
#define BASIC(n) (0x8000u << 7 | (n))
#define PACKET(n) (0x8001u << 7 | (n))
#define REG(n) {"reg" #n, NICIRA(n), NICIRA(n), 32, HEX, NONE, MASKABLE | WRITABLE}
#define XREG(n) {"xreg" #n, PACKET(n), PACKET(n), 64, HEX, NONE, MASKABLE | WRITABLE}

#define HAS_MASK 0x100u

const struct field fields[FIELD_COUNT] = {
    {"in_port", BASIC(0), BASIC(0), 32, DECIMAL, NONE, WRITABLE},
    {"metadata", BASIC(2), BASIC(2), 64, HEX, NONE, MASKABLE | WRITABLE},
    {"tun_id", BASIC(38), NICIRA(16), 64, HEX, NONE, MASKABLE | WRITABLE},
    {"tun_src", NICIRA(31), NICIRA(31), 32, IPV4, NONE, MASKABLE | WRITABLE},
    {"tun_dst", NICIRA(32), NICIRA(32), 32, IPV4, NONE, MASKABLE | WRITABLE},
    REG(0), REG(1), REG(2), REG(3), REG(4), REG(5), REG(6), REG(7),
    REG(8), REG(9), REG(10), REG(11), REG(12), REG(13), REG(14), REG(15),
    XREG(0), XREG(1), XREG(2), XREG(3), XREG(4), XREG(5), XREG(6), XREG(7),
    {"conj_id", NICIRA(37), NICIRA(37), 32, DECIMAL, NONE, 0},
    {"ct_state", NICIRA(105), NICIRA(105), 32, CT_FLAGS, NONE, MASKABLE},
    {"ct_zone", NICIRA(106), NICIRA(106), 16, DECIMAL, NONE, 0},
    {"ct_mark", NICIRA(107), NICIRA(107), 32, HEX, NONE, MASKABLE | WRITABLE},
    {"ct_label", NICIRA(108), NICIRA(108), 128, HEX, NONE, MASKABLE | WRITABLE},
    {"eth_src", BASIC(4), LEGACY(2), 48, MAC, NONE, MASKABLE | WRITABLE},
    {"eth_dst", BASIC(3), LEGACY(1), 48, MAC, NONE, MASKABLE | WRITABLE},
    {"eth_type", BASIC(5), LEGACY(3), 16, HEX, NONE, 0},
    {"vlan_vid", BASIC(6), BASIC(6), 13, HEX, NONE, MASKABLE | WRITABLE},
    {"ip_src", BASIC(11), LEGACY(7), 32, IPV4, IS_IPV4, MASKABLE | WRITABLE},
    {"ip_dst", BASIC(12), LEGACY(8), 32, IPV4, IS_IPV4, MASKABLE | WRITABLE},
    {"ipv6_src", BASIC(26), NICIRA(19), 128, IPV6, IS_IPV6, MASKABLE | WRITABLE},
    {"ipv6_dst", BASIC(27), NICIRA(20), 128, IPV6, IS_IPV6, MASKABLE | WRITABLE},
    {"ip_proto", BASIC(10), LEGACY(6), 8, DECIMAL, IS_IP, 0},
    {"nw_ttl", NICIRA(29), NICIRA(29), 8, DECIMAL, IS_IP, WRITABLE},
    {"ip_frag", NICIRA(26), NICIRA(26), 2, FRAGMENT, IS_IP, MASKABLE},
    {"tcp_src", BASIC(13), LEGACY(9), 16, DECIMAL, IS_TCP, MASKABLE | WRITABLE},
    {"tcp_dst", BASIC(14), LEGACY(10), 16, DECIMAL, IS_TCP, MASKABLE | WRITABLE},
    {"tcp_flags", BASIC(42), NICIRA(34), 12, HEX, IS_TCP, MASKABLE},
    {"udp_src", BASIC(15), LEGACY(11), 16, DECIMAL, IS_UDP, MASKABLE | WRITABLE},
    {"udp_dst", BASIC(16), LEGACY(12), 16, DECIMAL, IS_UDP, MASKABLE | WRITABLE},
    {"icmp_type", BASIC(19), LEGACY(13), 8, DECIMAL, IS_ICMP, WRITABLE},
    {"icmp_code", BASIC(20), LEGACY(14), 8, DECIMAL, IS_ICMP, WRITABLE},
    {"icmpv6_type", BASIC(29), NICIRA(21), 8, DECIMAL, IS_ICMPV6, WRITABLE},
    {"icmpv6_code", BASIC(30), NICIRA(22), 8, DECIMAL, IS_ICMPV6, WRITABLE},
    {"nd_target", BASIC(31), NICIRA(23), 128, IPV6, IS_DISCOVERY, MASKABLE | WRITABLE},
    {"nd_sll", BASIC(32), NICIRA(24), 48, MAC, IS_DISCOVERY, MASKABLE | WRITABLE},
    {"nd_tll", BASIC(33), NICIRA(25), 48, MAC, IS_DISCOVERY, MASKABLE | WRITABLE},
    {"arp_op", BASIC(21), LEGACY(15), 16, DECIMAL, IS_ARP, WRITABLE},
    {"arp_spa", BASIC(22), LEGACY(16), 32, IPV4, IS_ARP, MASKABLE | WRITABLE},
    {"arp_tpa", BASIC(23), LEGACY(17), 32, IPV4, IS_ARP, MASKABLE | WRITABLE},
    {"arp_sha", BASIC(24), NICIRA(17), 48, MAC, IS_ARP, MASKABLE | WRITABLE},
    {"arp_tha", BASIC(25), NICIRA(18), 48, MAC, IS_ARP, MASKABLE | WRITABLE},
    {"ct_nw_src", NICIRA(120), NICIRA(120), 32, IPV4, IS_TRACKED, MASKABLE},
    {"ct_nw_dst", NICIRA(121), NICIRA(121), 32, IPV4, IS_TRACKED, MASKABLE},
    {"ct_ipv6_src", NICIRA(122), NICIRA(122), 128, IPV6, IS_TRACKED, MASKABLE},
    {"ct_ipv6_dst", NICIRA(123), NICIRA(123), 128, IPV6, IS_TRACKED, MASKABLE},
    {"ct_nw_proto", NICIRA(119), NICIRA(119), 8, DECIMAL, IS_TRACKED, 0},
    {"ct_tp_src", NICIRA(124), NICIRA(124), 16, DECIMAL, IS_TRACKED, MASKABLE},
    {"ct_tp_dst", NICIRA(125), NICIRA(125), 16, DECIMAL, IS_TRACKED, MASKABLE},
};

static const char hex_digits[] = "0123456789abcdef";

/* By value and mask. */
static const char *const fragment_names[4][4] = {
    [0][3] = "no", [1][1] = "yes", [1][3] = "first", [3][3] = "later", [0][2] = "not_later",
};

static size_t byte_count(const struct field *field)
{
    return (field->bits + 7) / 8;
}

static field_bits full_mask(const struct field *field)
{
    return ~(field_bits) 0 >> (128 - field->bits);
}

static bool is_exact(const struct field *field, field_bits mask)
{
    return mask == full_mask(field);
}

static field_bits get_bits(const uint8_t *at, size_t bytes)
{
    return bytes <= 8 ? get_number(at, bytes) : (field_bits) get_number(at, 8) << 64 | get_number(at + 8, 8);
}

static void put_bits(struct buffer *out, size_t bytes, field_bits value)
{
    if (bytes > 8) {
        put_number(out, 8, (uint64_t) (value >> 64));
    }
    put_number(out, bytes > 8 ? 8 : bytes, (uint64_t) value);
}

/* The four classes differ in their highest and lowest bits, so ids fold into 9 bits. */
static unsigned fold(uint32_t id)
{
    return (id >> 22 & 1) << 8 | (id & 0xff);
}

enum field_index field_find(uint32_t header)
{
    static uint8_t by_id[512];
    if (!by_id[fold(fields[METADATA].id)]) {
        for (uint8_t i = 0; i < FIELD_COUNT; i++) {
            by_id[fold(fields[i].id)] = by_id[fold(fields[i].older_id)] = i;
        }
    }
    uint32_t id = header >> 9;
    const struct field *field = &fields[by_id[fold(id)]];
    bool fits = (header & 0xff) == byte_count(field) * (header & HAS_MASK ? 2 : 1);
    return fits && (field->id == id || field->older_id == id) ? field - fields : FIELD_COUNT;
}

enum error term_read(const uint8_t *at, size_t available, struct term *term)
{
    if (available < 4 || available - 4 < at[3]) {
        return MATCH_BAD_LENGTH;
    }
    uint32_t header = get32(at);
    term->field = field_find(header);
    if (term->field == FIELD_COUNT) {
        return MATCH_BAD_FIELD;
    }
    const struct field *field = &fields[term->field];
    size_t bytes = byte_count(field);
    term->value = get_bits(at + 4, bytes);
    term->mask = header & HAS_MASK ? get_bits(at + 4 + bytes, bytes) : ~(field_bits) 0;
    term->mask &= full_mask(field);
    if (term->value & ~term->mask) {
        return header & HAS_MASK ? MATCH_BAD_WILDCARDS : MATCH_BAD_VALUE;
    }
    if (term->mask && !is_exact(field, term->mask) && !(field->flags & MASKABLE)) {
        return MATCH_BAD_MASK;
    }
    if (field->style == FRAGMENT && term->mask && !fragment_names[term->value][term->mask]) {
        return MATCH_BAD_MASK;
    }
    return field->style == CT_FLAGS && term->mask > 0xff ? MATCH_BAD_MASK : OK;
}

void term_write(struct buffer *out, const struct term *term)
{
    const struct field *field = &fields[term->field];
    size_t bytes = byte_count(field);
    bool exact = is_exact(field, term->mask);
    put_number(out, 4, field->id << 9 | (exact ? bytes : HAS_MASK | 2 * bytes));
    put_bits(out, bytes, term->value);
    if (!exact) {
        put_bits(out, bytes, term->mask);
    }
}

static void put_digits(struct buffer *out, field_bits value)
{
    size_t digits = 1;
    for (field_bits rest = value >> 4; rest; rest >>= 4) {
        digits++;
    }
    for (uint8_t *at = buffer_extend(out, digits); digits > 0; value >>= 4) {
        at[--digits] = (uint8_t) hex_digits[value & 15];
    }
}

static void put_hex(struct buffer *out, field_bits value)
{
    put_string(out, "0x");
    put_digits(out, value);
}

static void put_mac(struct buffer *out, field_bits value)
{
    uint8_t *at = buffer_extend(out, 17);
    for (int shift = 40; shift >= 0; shift -= 8) {
        *at++ = (uint8_t) hex_digits[value >> (shift + 4) & 15];
        *at++ = (uint8_t) hex_digits[value >> shift & 15];
        if (shift) {
            *at++ = ':';
        }
    }
}

static void put_ipv4(struct buffer *out, field_bits value)
{
    for (int shift = 24; shift >= 0; shift -= 8) {
        put_decimal(out, value >> shift & 0xff);
        if (shift) {
            put_string(out, ".");
        }
    }
}

static void put_ipv6(struct buffer *out, field_bits value)
{
    for (int shift = 112; shift >= 0; shift -= 16) {
        put_digits(out, value >> shift & 0xffff);
        if (shift) {
            put_string(out, ":");
        }
    }
}

/* Puts the length of the mask's prefix, if it is one. */
static bool put_prefix(struct buffer *out, field_bits mask, unsigned bits)
{
    unsigned length = 0;
    field_bits rest = mask << (128 - bits);
    for (; rest >> 127; rest <<= 1) {
        length++;
    }
    if (!rest) {
        put_decimal(out, length);
    }
    return !rest;
}

static void put_ct_flags(struct buffer *out, const struct term *term)
{
    static const char *const names[] = {"new", "est", "rel", "rpl", "inv", "trk", "snat", "dnat"};
    for (unsigned bit = 0; bit < 8; bit++) {
        if (term->mask >> bit & 1) {
            put_string(out, term->value >> bit & 1 ? "+" : "-");
            put_string(out, names[bit]);
        }
    }
}

void term_format(struct buffer *out, const struct term *term)
{
    enum style style = fields[term->field].style;
    bool exact = is_exact(&fields[term->field], term->mask);
    if (style == CT_FLAGS) {
        put_ct_flags(out, term);
    } else if (style == FRAGMENT) {
        put_string(out, fragment_names[term->value][term->mask]);
    } else if (style == DECIMAL && exact) {
        put_decimal(out, term->value);
    } else {
        void (*put)(struct buffer *, field_bits) =
            style == MAC ? put_mac : style == IPV4 ? put_ipv4 : style == IPV6 ? put_ipv6 : put_hex;
        put(out, term->value);
        if (!exact) {
            put_string(out, "/");
            bool address = style == IPV4 || style == IPV6;
            if (!address || !put_prefix(out, term->mask, fields[term->field].bits)) {
                put(out, term->mask);
            }
        }
    }
}
