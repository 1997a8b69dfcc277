/* A rule, which is either this switch's own or one of the pool that many switches share. */
#ifndef RULE_H
#define RULE_H

#include "match.h"

struct rule {
    union {
        struct rule *next; /* Own: in its bucket. */
        uint32_t links[2]; /* Shared: in the pool's two indexes. */
    };
    union {
        struct {
            uint32_t text_start; /* Own: its entry for the log, in its transaction's texts. */
            uint32_t text_length;
        };
        struct {
            uint32_t number;     /* Shared: how logs name it. */
            uint32_t key_number; /* That of the pool's first rule with its key. */
        };
        uint64_t cookie_mask; /* Of a flow-mod that is no add. */
    };
    uint64_t cookie;
    uint32_t hash; /* Of its key: table, priority and match. */
    uint16_t priority;
    uint16_t match_length;
    uint16_t length;
    uint8_t table;
    bool installed;  /* Own only. */
    bool logged;     /* A reader of the log may believe that the switch has a rule with this key. */
    _Atomic bool spelt; /* Shared: its text is in the file, so logs may use its number. */
    uint8_t bytes[]; /* The match as match_write() gives it, then the instructions. */
};

/* Some of the 64 shared rules from the number 64 * word on. */
struct numbers {
    uint32_t word;
    uint64_t bits;
};

static inline struct numbers numbers_of(uint32_t number)
{
    return (struct numbers) {number / 64, UINT64_C(1) << number % 64};
}

/* Removes the lowest, and returns it. */
static inline uint32_t numbers_take(struct numbers *numbers)
{
    uint32_t number = numbers->word * 64 + (uint32_t) __builtin_ctzll(numbers->bits);
    numbers->bits &= numbers->bits - 1;
    return number;
}

/* Which rules a dump or a loose flow-mod is about. */
struct filter {
    unsigned table; /* Or ALL_TABLES. */
    uint64_t cookie;
    uint64_t cookie_mask;
    struct match match;
};

/* Returns an own rule that is not installed, for the caller to free(). */
struct rule *rule_create(unsigned table, unsigned priority, uint64_t cookie, const struct match *,
                         const uint8_t *instructions, size_t length);
void rule_match(const struct rule *, struct match *);
bool rule_has_key_of(const struct rule *, const struct rule *);

/* Of the whole words among the bytes. */
uint32_t hash_words(uint64_t seed, const uint8_t *bytes, size_t length);

/* A rule passes a filter if both of these hold. */
static inline bool filter_admits(const struct filter *filter, unsigned table, uint64_t cookie)
{
    unsigned other_table = filter->table == ALL_TABLES ? 0 : filter->table ^ table;
    return !(((cookie ^ filter->cookie) & filter->cookie_mask) | other_table);
}
bool filter_covers(const struct filter *, const struct rule *);

#endif
