/* The switch's rules: one hash table, keyed by table number, priority and match. */
#ifndef TABLE_H
#define TABLE_H

#include "match.h"

struct rule {
    struct rule *next; /* In its bucket. */
    uint64_t cookie;
    uint32_t hash;
    uint16_t priority;
    uint16_t match_length;
    uint16_t length;
    uint8_t table;
    bool installed;
    bool logged;     /* A reader of the log believes that the switch has a rule with this key. */
    uint8_t bytes[]; /* The match as match_write() gives it, then the instructions. */
};

/* Which rules a dump or a loose flow-mod is about. */
struct filter {
    unsigned table; /* Or ALL_TABLES. */
    uint64_t cookie;
    uint64_t cookie_mask;
    struct match match;
};

/* Returns a rule that is not installed, for the caller to free(). */
struct rule *rule_create(unsigned table, unsigned priority, uint64_t cookie, const struct match *,
                         const uint8_t *instructions, size_t length);
void rule_match(const struct rule *, struct match *);

/* The installed rule with the same key, or null. */
struct rule *table_find(const struct rule *);

/* No installed rule may have the same key. */
void table_insert(struct rule *);
void table_remove(struct rule *);

/* Of the rules that pass the filter: the first after null, then each of the others, then null. */
struct rule *table_next(const struct rule *, const struct filter *);

#endif
