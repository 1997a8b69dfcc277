#include "table.h"

#include <stdlib.h>

static struct rule **buckets;
static size_t bucket_count; /* A power of two, once there has been a rule. */
static size_t rule_count;

/* Every bundle searches the version table and the one after it, where Open vSwitch has an index.
 * So the tables from there on have a bucket of their own. */
static struct rule *versions;

static uint32_t hash_key(const struct rule *rule)
{
    uint64_t hash = (uint64_t) rule->table << 16 | rule->priority;
    for (size_t at = 0; at < rule->match_length; at += 8) {
        uint64_t word;
        memcpy(&word, rule->bytes + at, 8);
        hash = (hash + word) * UINT64_C(0x9e3779b97f4a7c15);
        hash ^= hash >> 29;
    }
    return (uint32_t) (hash * UINT64_C(0x9e3779b97f4a7c15) >> 32);
}

struct rule *rule_create(unsigned table, unsigned priority, uint64_t cookie,
                         const struct match *match, const uint8_t *instructions, size_t length)
{
    static struct buffer key;
    key.size = 0;
    match_write(&key, match);

    struct rule *rule = reallocate(NULL, sizeof *rule + key.size + length);
    *rule = (struct rule) {
        .cookie = cookie,
        .priority = (uint16_t) priority,
        .match_length = (uint16_t) key.size,
        .length = (uint16_t) (key.size + length),
        .table = (uint8_t) table,
    };
    memcpy(rule->bytes, key.data, key.size);
    memcpy(rule->bytes + key.size, instructions, length);
    rule->hash = hash_key(rule);
    return rule;
}

void rule_match(const struct rule *rule, struct match *match)
{
    if (match_read(rule->bytes, rule->match_length, match) != OK) {
        fatal("a stored match does not decode");
    }
}

static bool passes(const struct rule *rule, const struct filter *filter)
{
    if ((filter->table != ALL_TABLES && filter->table != rule->table)
        || (rule->cookie ^ filter->cookie) & filter->cookie_mask) {
        return false;
    }
    if (filter->match.count == 0) {
        return true;
    }
    struct match match;
    rule_match(rule, &match);
    return match_covers(&filter->match, &match);
}

static struct rule **bucket_of(const struct rule *rule)
{
    return rule->table >= VERSION_TABLE ? &versions : &buckets[rule->hash & (bucket_count - 1)];
}

struct rule *table_find(const struct rule *key)
{
    for (struct rule *rule = buckets ? *bucket_of(key) : NULL; rule; rule = rule->next) {
        if (rule->hash == key->hash && rule->table == key->table && rule->priority == key->priority
            && rule->match_length == key->match_length
            && !memcmp(rule->bytes, key->bytes, key->match_length)) {
            return rule;
        }
    }
    return NULL;
}

static void link_rule(struct rule *rule)
{
    rule->next = *bucket_of(rule);
    *bucket_of(rule) = rule;
}

static void grow(void)
{
    struct rule **old = buckets;
    size_t old_count = bucket_count;
    bucket_count = old_count ? 2 * old_count : 256;
    buckets = reallocate(NULL, bucket_count * sizeof *buckets);
    for (size_t i = 0; i < bucket_count; i++) {
        buckets[i] = NULL;
    }
    for (size_t i = 0; i < old_count; i++) {
        for (struct rule *rule = old[i], *next; rule; rule = next) {
            next = rule->next;
            link_rule(rule);
        }
    }
    free(old);
}

void table_insert(struct rule *rule)
{
    if (rule_count++ >= bucket_count / 2) {
        grow();
    }
    link_rule(rule);
    rule->installed = true;
}

void table_remove(struct rule *rule)
{
    struct rule **link = bucket_of(rule);
    while (*link != rule) {
        link = &(*link)->next;
    }
    *link = rule->next;
    rule->installed = false;
    rule_count--;
}

/* The version table comes first. */
static struct rule *next_in(const struct rule *rule, unsigned table)
{
    struct rule *next = rule ? rule->next : versions;
    if (next || (table >= VERSION_TABLE && table != ALL_TABLES)) {
        return next;
    }
    bool begun = rule && rule->table < VERSION_TABLE;
    for (size_t i = begun ? (size_t) (bucket_of(rule) - buckets) + 1 : 0; i < bucket_count; i++) {
        if (buckets[i]) {
            return buckets[i];
        }
    }
    return NULL;
}

struct rule *table_next(const struct rule *rule, const struct filter *filter)
{
    struct rule *next = next_in(rule, filter->table);
    while (next && !passes(next, filter)) {
        next = next_in(next, filter->table);
    }
    return next;
}
