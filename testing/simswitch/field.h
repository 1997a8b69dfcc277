/* The fields that the switch knows, in the order and spelling of dev.tern.openflow.MatchField. */
#ifndef FIELD_H
#define FIELD_H

#include "buffer.h"
#include "openflow.h"

enum field_index {
    IN_PORT, METADATA, TUN_ID, TUN_SRC, TUN_DST,
    REG0, XREG0 = REG0 + 16, CONJ_ID = XREG0 + 8,
    CT_STATE, CT_ZONE, CT_MARK, CT_LABEL,
    ETH_SRC, ETH_DST, ETH_TYPE, VLAN_VID,
    IP_SRC, IP_DST, IPV6_SRC, IPV6_DST, IP_PROTO, NW_TTL, IP_FRAG,
    TCP_SRC, TCP_DST, TCP_FLAGS, UDP_SRC, UDP_DST, ICMP_TYPE, ICMP_CODE,
    ICMPV6_TYPE, ICMPV6_CODE, ND_TARGET, ND_SLL, ND_TLL,
    ARP_OP, ARP_SPA, ARP_TPA, ARP_SHA, ARP_THA,
    CT_NW_SRC, CT_NW_DST, CT_IPV6_SRC, CT_IPV6_DST, CT_NW_PROTO, CT_TP_SRC, CT_TP_DST,
    FIELD_COUNT
};

enum style { DECIMAL, HEX, MAC, IPV4, IPV6, CT_FLAGS, FRAGMENT };

/* What a rule must match before it may use the field. */
enum prerequisite {
    NONE, IS_IPV4, IS_IPV6, IS_IP, IS_TCP, IS_UDP, IS_ICMP, IS_ICMPV6, IS_DISCOVERY, IS_ARP, IS_TRACKED
};

enum { MASKABLE = 1, WRITABLE = 2 };

struct field {
    const char *name;
    uint32_t id; /* An OXM header's class and field number. */
    uint32_t older_id;
    unsigned bits;
    enum style style;
    enum prerequisite prerequisite;
    unsigned flags;
};

extern const struct field fields[FIELD_COUNT];

__extension__ typedef unsigned __int128 field_bits;

/* A field's bits under a mask. */
struct term {
    enum field_index field;
    field_bits value;
    field_bits mask;
};

/* The field that an OXM header names, or FIELD_COUNT. */
enum field_index field_find(uint32_t header);

/* Reads one OXM entry out of so many bytes. It takes up 4 + at[3] of them. */
enum error term_read(const uint8_t *at, size_t available, struct term *);
void term_write(struct buffer *, const struct term *);

/* Spells the value, and the mask unless it covers the whole field. */
void term_format(struct buffer *, const struct term *);

#endif
