/* Rules that all the switches of a machine hold in common, in one mapped file. Each is checked and
 * spelt once, by the first switch that is sent it, and is never changed or freed. The pool says
 * nothing of who has a rule. No lock guards it, so a switch may be paused or killed at any point. */
#ifndef POOL_H
#define POOL_H

#include "rule.h"

#define POOL_RULES (1u << 25)

/* What a scan needs of each rule, in an array by number. */
struct pool_entry {
    uint64_t cookie;
    uint32_t place;
    uint8_t table;
};

/* Null and 0 while there is no pool. Places count words from the start. */
extern const struct pool_entry *pool_entries;
extern uint64_t *pool_words;
extern size_t pool_bytes;

/* Opens or makes the folder's files "shared-rules" and "shared-rules.txt". */
void pool_open(const char *folder);

static inline bool pool_has(const struct rule *rule)
{
    return (uintptr_t) rule - (uintptr_t) pool_words < pool_bytes;
}

static inline struct rule *pool_rule(uint32_t number)
{
    return (struct rule *) (pool_words + pool_entries[number].place);
}

/* The rule with just this match and these instructions, or null. */
struct rule *pool_find(unsigned table, unsigned priority, uint64_t cookie, const uint8_t *bytes,
                       size_t length);

/* A search waits for memory twice. So tell the pool of those to come, and then have it fetch what
 * they need all at once. That changes no result. */
void pool_expect(unsigned table, unsigned priority, uint64_t cookie, const uint8_t *bytes,
                 size_t length);
void pool_fetch(void);

/* The first rule with the same key, or null. */
struct rule *pool_find_key(const struct rule *);

/* Returns a shared copy of a valid rule, or null if there is no pool, or it is full. */
struct rule *pool_add(const struct rule *, const uint8_t *text, size_t length);

#endif
