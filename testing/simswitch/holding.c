#include "holding.h"

#include <stdlib.h>

#include "pool.h"

static uint64_t held[POOL_RULES / 64];
static uint32_t words_used;
static uint32_t rules_in_table[ALL_TABLES];

/* The rule last held for a key, where that was not the key's first. A hash table that probes. */
static struct variant {
    uint32_t key_number;
    uint32_t number;
} *variants;
static size_t variant_slots; /* A power of two, once there has been one. */
static size_t variant_count;

bool holding_has(uint32_t number)
{
    return held[number / 64] >> number % 64 & 1;
}

/* The key's slot, or else a free one. */
static struct variant *slot_of(uint32_t key_number)
{
    size_t at = key_number * UINT64_C(0x9e3779b97f4a7c15) >> 32;
    for (;; at++) {
        struct variant *slot = &variants[at & (variant_slots - 1)];
        if (!slot->key_number || slot->key_number == key_number) {
            return slot;
        }
    }
}

/* Drops the variants that are no longer held, and leaves over half of the slots free. */
static void make_room(void)
{
    struct variant *old = variants;
    size_t old_slots = variant_slots;
    variant_count = 0;
    for (size_t i = 0; i < old_slots; i++) {
        variant_count += holding_has(old[i].number);
    }
    for (variant_slots = 16; variant_slots <= 2 * variant_count;) {
        variant_slots *= 2;
    }
    size_t bytes = variant_slots * sizeof *variants;
    variants = memset(reallocate(NULL, bytes), 0, bytes);
    for (size_t i = 0; i < old_slots; i++) {
        if (holding_has(old[i].number)) {
            *slot_of(old[i].key_number) = old[i];
        }
    }
    free(old);
}

struct rule *holding_find(const struct rule *key)
{
    const struct rule *shared = pool_has(key) ? key : pool_find_key(key);
    if (!shared) {
        return NULL;
    }
    uint32_t number = shared->key_number;
    if (!holding_has(number) && variants) {
        number = slot_of(number)->number;
    }
    return holding_has(number) ? pool_rule(number) : NULL;
}

void holding_insert(const struct rule *rule)
{
    if (rule->number != rule->key_number) {
        if (4 * variant_count >= 3 * variant_slots) {
            make_room();
        }
        struct variant *slot = slot_of(rule->key_number);
        variant_count += !slot->key_number;
        *slot = (struct variant) {rule->key_number, rule->number};
    }
    uint32_t word = rule->number / 64;
    held[word] |= UINT64_C(1) << rule->number % 64;
    words_used = word < words_used ? words_used : word + 1;
    rules_in_table[rule->table]++;
}

void holding_remove(const struct rule *rule)
{
    held[rule->number / 64] &= ~(UINT64_C(1) << rule->number % 64);
    rules_in_table[rule->table]--;
}

static uint32_t words_to_search(const struct filter *filter)
{
    return filter->table == ALL_TABLES || rules_in_table[filter->table] ? words_used : 0;
}

static struct numbers passing(const struct filter *filter, uint32_t word)
{
    struct numbers passed = {word, 0};
    for (struct numbers left = {word, held[word]}; left.bits;) {
        uint32_t number = numbers_take(&left);
        const struct pool_entry *entry = &pool_entries[number];
        bool passes = filter_admits(filter, entry->table, entry->cookie);
        if (filter->match.count && passes) {
            passes = filter_covers(filter, pool_rule(number));
        }
        passed.bits |= (uint64_t) passes << number % 64;
    }
    return passed;
}

void holding_select(const struct filter *filter, struct buffer *selected)
{
    for (uint32_t word = 0; word < words_to_search(filter); word++) {
        for (struct numbers left = passing(filter, word); left.bits;) {
            struct rule *rule = pool_rule(numbers_take(&left));
            put_bytes(selected, &rule, sizeof rule);
        }
    }
}

void holding_remove_all(const struct filter *filter, void (*removed)(struct numbers))
{
    for (uint32_t word = 0; word < words_to_search(filter); word++) {
        struct numbers gone = passing(filter, word);
        for (struct numbers left = gone; left.bits;) {
            rules_in_table[pool_entries[numbers_take(&left)].table]--;
        }
        if (gone.bits) {
            held[word] &= ~gone.bits;
            removed(gone);
        }
    }
}
